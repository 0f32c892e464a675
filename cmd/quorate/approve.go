package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/payouts"
)

// A verdict is how a command ends or advances a review.
type verdict struct {
	verb      string
	requester string
	to        string
	amount    string
	dryRun    bool
	refuses   bool // a refusal is what it is after
	send      func(s session, ctx context.Context, requester string, w client.Withdrawal) (client.Result, error)
}

func init() {
	cmd := &cobra.Command{
		Use:   "approve ID",
		Short: "Approve a pending withdrawal",
		Long: `Approve a pending withdrawal, with the key of one of the policy's approvers, or of an operator if it lists none.

The approval is signed for one address and amount. Give those that you expect with --to and --amount.
Without them, it is for those that the group has under the id. 'quorate list --status pending' shows what waits.`,
	}
	root.AddCommand(reviewing(cmd, &verdict{verb: "approve", send: session.ApproveWithdrawal}))
}

// reviewing completes a command that gives a verdict on the request with its one argument as id.
func reviewing(cmd *cobra.Command, f *verdict) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	flags := cmd.Flags()
	flags.StringVar(&f.requester, "requester", "", "whose request, unless the policy has only one `name`")
	flags.StringVar(&f.to, "to", "", f.verb+" only a payment to this `address`")
	flags.StringVar(&f.amount, "amount", "", f.verb+" only a payment of so many `satoshis`")
	flags.BoolVar(&f.dryRun, "dry-run", false, "show the request, but don't "+f.verb+" it")
	cmd.MarkFlagsRequiredTogether("to", "amount")
	return withSession(cmd, asOperator, func(ctx context.Context, s session, args []string) error {
		_, now, err := readRules(ctx, s, s.RulesInForce)
		if err != nil {
			return err
		}
		if f.requester == "" {
			if f.requester, err = onlyRequester(now.Policy); err != nil {
				return err
			}
		}
		if now.Policy != nil && !f.dryRun && !mayReview(s, now.Policy, f.refuses) { // a signed verdict would count if the key were listed later
			return request.Errorf(request.CodeForbidden, "key", "the policy in force doesn't let this key %s, so nothing was signed", f.verb)
		}
		r, err := ask(ctx, s, func(ctx context.Context) (client.Result, error) { return f.give(ctx, s, args[0]) })
		if isUnknown(r) {
			return err
		}
		return errors.Join(err, printResult(s, r))
	})
}

func mayReview(s session, p *charter.Policy, rejects bool) bool {
	_, may := s.Committee().Approver(p, s.PublicKey())
	if rejects {
		return may && p.TakesRejections()
	}
	return may && p.Approvals > 0
}

func (f *verdict) give(ctx context.Context, s session, id string) (_ client.Result, err error) {
	expected := client.Withdrawal{ID: id, Address: f.to}
	if f.to != "" {
		if expected.Amount, err = payouts.ParseAmount(f.amount); err != nil {
			return client.Result{}, usageError("--amount: %v", err)
		}
		if !f.dryRun {
			return f.send(s, ctx, f.requester, expected)
		}
	}
	found, err := s.StatusOf(ctx, f.requester, id)
	if err != nil {
		return client.Result{}, err
	}
	switch r := found[0]; {
	case isUnknown(r):
		return r, fmt.Errorf("%s has no request %q", f.requester, id)
	case r.Status == client.Refused && f.refuses:
		return r, nil
	case r.Error != nil:
		return r, r.Error.Err()
	case f.to != "" && !pays(s.Charter().Network, r, expected):
		return r, request.Refusal(request.CodeConflict)
	case f.dryRun:
		return r, nil
	default:
		return f.send(s, ctx, f.requester, client.Withdrawal{ID: id, Address: r.Address, Amount: r.Amount})
	}
}

func pays(network bitcoin.Network, r client.Result, w client.Withdrawal) bool {
	script, err := bitcoin.ParseAddress(network, w.Address)
	return err == nil && bitcoin.FormatAddress(network, script) == r.Address && w.Amount == r.Amount
}
