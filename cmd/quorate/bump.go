package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/request"
)

func init() {
	cmd := &cobra.Command{
		Use:   "bump ID --fee-rate N",
		Short: "Speed up one payment on Bitcoin",
		Long: `Speed up one of your own payments on Bitcoin, with a requester's key.

The group signs a child: a second transaction that spends the payment's change, and pays so much that the two together
have the fee rate. The payment's txid stays. The treasury pays for the child, within the policy's limits on fees.
If they pay that rate already, nothing happens, so it is safe to run this again.

After not_bumped no child was made, and the error says why. After undecided or a timeout, run this again.`,
		Args: cobra.ExactArgs(1),
	}
	rate := cmd.Flags().Int64("fee-rate", 0, "in `satoshis` a vbyte")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if bad := request.CheckBump(*rate); bad != nil {
			return usageError("--fee-rate: %s", bad.Message)
		}
		return nil
	}
	root.AddCommand(withSession(cmd, asRequester, func(ctx context.Context, s session, args []string) error {
		r, err := ask(ctx, s, func(ctx context.Context) (client.Result, error) { return s.Bump(ctx, args[0], *rate) })
		if no, ok := errors.AsType[*client.Error](err); ok && no.Code == client.CodeNotBumped {
			return no // the payment's own outcome is not in doubt
		} else if err != nil {
			return err
		}
		if err := printResult(s, r); err != nil || s.json {
			return err
		}
		_, err = fmt.Fprintf(stdout, "With its children, it now pays at least %d satoshis a vbyte.\n", *rate)
		return err
	}))
}
