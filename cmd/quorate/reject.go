package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/core/request"
)

var errApproverCancels = errors.New("nothing was cancelled: the policy lists this key as an approver's, and approvers can't cancel. " +
	"To end a pending request, run 'quorate reject ID --reason TEXT'")

func init() {
	cmd := &cobra.Command{
		Use:   "reject ID --reason TEXT",
		Short: "Reject a pending withdrawal",
		Long: `Reject a pending withdrawal, with the key of one of the policy's approvers. It is then refused for good, with the
code "cancelled". The books keep who rejected it and why, and its requester can read both.

If the policy lists no approvers, the operators reject. It then takes enough of them to include an honest one:
three of seven. Until then the request stays pending.

Exit code 1 says that the request has passed its review already, or that nothing was signed.`,
	}
	reason := cmd.Flags().String("reason", "", "why, as one line of `text` of up to 256 bytes")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if bad := request.CheckReason(*reason); bad != nil {
			return usageError("--reason: %s", bad.Message)
		}
		return nil
	}
	send := func(s session, ctx context.Context, requester string, w client.Withdrawal) (client.Result, error) {
		return s.RejectWithdrawal(ctx, requester, w, *reason)
	}
	root.AddCommand(reviewing(cmd, &verdict{verb: "reject", refuses: true, send: send}))
}

// onlyReviews reports whether the key is a listed approver's.
func onlyReviews(ctx context.Context, s session) bool {
	_, now, err := readRules(ctx, s, s.RulesInForce)
	return err == nil && now.Policy != nil && mayReview(s, now.Policy, true)
}
