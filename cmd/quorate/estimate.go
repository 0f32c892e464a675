package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/ops/payouts"
)

func init() {
	cmd := &cobra.Command{
		Use:   "estimate --to ADDRESS --amount SATOSHIS",
		Short: "Show what a withdrawal's fee would be now",
		Long:  "Show what a withdrawal's fee would be now, and the bound that it would never pass. It sends nothing.",
		Args:  cobra.NoArgs,
	}
	to := cmd.Flags().String("to", "", "the `address` to pay")
	amountText := cmd.Flags().String("amount", "", "the amount, in whole `satoshis`")
	cmd.MarkFlagsOneRequired("to")
	cmd.MarkFlagsRequiredTogether("to", "amount")
	root.AddCommand(withSession(cmd, asReader, func(ctx context.Context, s session, _ []string) error {
		amount, err := payouts.ParseAmount(*amountText)
		if err != nil {
			return usageError("--amount: %v", err)
		}
		all, err := ask(ctx, s, func(ctx context.Context) ([]client.Estimate, error) {
			return s.Estimate(ctx, []client.Withdrawal{{Address: *to, Amount: amount}})
		})
		if err != nil {
			return err
		}
		e := all[0]
		switch {
		case s.json:
			return printJSON(e)
		case e.Refusal != "":
			fmt.Fprintf(stdout, "The policy would refuse it (%s).\n", e.Refusal)
		case e.Short:
			fmt.Fprintf(stdout, "The funds are too small now. From one large coin, the fee would be about %d satoshis.\n", e.Fee)
		case !e.Allowed:
			fmt.Fprintf(stdout, "The fee would be about %d satoshis. The policy allows %d, so it would not be admitted now.\n", e.Fee, e.Limit)
		default:
			fmt.Fprintf(stdout, "The fee would be about %d satoshis, and at most %d.\n", e.Fee, e.Limit)
		}
		return nil
	}))
}
