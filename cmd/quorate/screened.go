package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

func init() {
	cmd := &cobra.Command{Use: "frozen", Short: "List, release or send back the deposits that screen_deposits has frozen"}
	cmd.AddCommand(frozenListCommand(), frozenReleaseCommand(), frozenReturnCommand())
	root.AddCommand(cmd)
}

func frozenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the frozen deposits, oldest first", Args: cobra.NoArgs}
	all := cmd.Flags().Bool("all", false, "also list those that were released or returned")
	after := cmd.Flags().Uint64("after", 0, "begin after the one with this `number`")
	settled := func(d client.ScreenedDeposit) bool {
		return !*all && (d.Status == wire.Released || d.Status == wire.Returned)
	}
	list := func(ctx context.Context, s session) error {
		const header = "number\tcoin\tstatus\tamount\taddress\taddress_index\torigin\tfrozen_at\treleased_by\treturn_to\treturn_txid"
		return printPages(ctx, s, header, func(ctx context.Context) ([]client.ScreenedDeposit, bool, error) {
			page, err := s.Screened(ctx, *after, wire.MaxPage)
			*after = max(*after, page.Next)
			return slices.DeleteFunc(page.Screened, settled), page.More, err
		}, func(d client.ScreenedDeposit) string {
			return fmt.Sprintf("%d\t%s\t%s\t%d\t%s\t%d\t%s\t%s\t%s\t%s\t%s", d.Number, d.Coin, d.Status, d.ScreenedAmount, d.Address, d.AddressIndex,
				d.Origin, wire.TimeCell(d.FrozenAt), cmp.Or(d.ReleasedBy, "-"), cmp.Or(d.ReturnTo, "-"), cmp.Or(d.ReturnTxID, "-"))
		})
	}
	return withSession(cmd, asReader, func(ctx context.Context, s session, _ []string) error {
		return s.notingOthers(ctx, func() error { return list(ctx, s) }, s.noteFrozenElsewhere)
	})
}

// oneCoin checks a command's arguments.
func oneCoin(cmd *cobra.Command, args []string) error {
	if err := cobra.ExactArgs(1)(cmd, args); err != nil {
		return err
	}
	if _, bad := request.ParseCoin("coin", args[0]); bad != nil {
		return usageError("%s", bad.Message)
	}
	return nil
}

func frozenReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release TXID:INDEX",
		Short: "Let a frozen deposit into the treasury's funds",
		Long: `Let a frozen deposit into the treasury's funds, with the key of one of the policy's approvers. It can't be undone.

Back ends then get the deposit's event, and payments may spend the coin. It is safe to run this again.`,
		Args: oneCoin,
	}
	sweptTo := cmd.Flags().String("swept-to", "", "the `address` that a retired treasury 0 sweeps to, if a predecessor's coin is meant to go there")
	return withSession(cmd, asOperator, func(ctx context.Context, s session, args []string) error {
		if err := checkReleaseStays(ctx, s, args[0], *sweptTo); err != nil {
			return err
		}
		d, err := ask(ctx, s, func(ctx context.Context) (client.ScreenedDeposit, error) { return s.Release(ctx, args[0]) })
		if err != nil {
			return err
		}
		if s.json {
			return printJSON(d)
		}
		_, err = fmt.Fprintf(stdout, "%s: released by %s, %d satoshis at %s (index %d)\n", d.Coin, d.ReleasedBy, d.ScreenedAmount, d.Address, d.AddressIndex)
		return err
	})
}

// checkReleaseStays fails if a coin may be another treasury's, and would be swept to an address that the approver has not named.
// A salvage's move brings such coins to treasury 0, and can't see whether that is retired, or will be.
func checkReleaseStays(ctx context.Context, s session, coin, sweptTo string) error {
	if s.Number() != 0 || !s.Charter().IsSuccessor() {
		return nil
	}
	d, err := ask(ctx, s, func(ctx context.Context) (client.ScreenedDeposit, error) { return s.ScreenedDeposit(ctx, coin) })
	if err != nil || d.Origin != ledger.Predecessor.String() || d.ReleasedBy != "" || d.ReturnTo != "" {
		return err
	}
	rules, err := ask(ctx, s, s.RulesInForce)
	switch {
	case err != nil || !rules.OneOfSeveral || rules.Successor == "":
		return err
	case rules.Successor == sweptTo && (rules.Paused || rules.GroupPaused):
		return errors.New("nothing was released: treasury 0 is paused, so the coin would wait there, and go to whatever address it has when it is resumed; resume it first")
	case rules.Successor == sweptTo:
		return nil
	}
	return fmt.Errorf("nothing was released: treasury 0 would sweep this coin to %s, and a salvage's move may have brought it from another treasury; "+
		"see that move's list of frozen coins. If it is another's, first have the operators retire treasury 0 to that one's home. "+
		"Then name the address that is to get it with --swept-to", rules.Successor)
}

func frozenReturnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "return TXID:INDEX --to ADDRESS",
		Short: "Vote to send a frozen deposit back",
		Long: `Vote to send a frozen deposit back. It takes a quorum of operators, and can't be undone.

One transaction spends that coin and no other. Its fee comes out of the coin. The address may be any but one of the
group's own, and the policy's lists and limits don't apply.
In a pause, the transaction waits for the resume.`,
		Args: oneCoin,
	}
	to := cmd.Flags().String("to", "", "`address` that gets the coin")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	return approvalCommand(withNeighbourFlags(cmd), func(s session, now review.Rules, args []string) (charter.Change, error) {
		script, err := bitcoin.ParseAddress(s.Charter().Network, *to)
		if err != nil {
			return charter.Change{}, usageError("--to: %v", err)
		}
		coin, _ := request.ParseCoin("coin", args[0]) // see oneCoin
		back := charter.Return{Coin: coin, To: bitcoin.FormatAddress(s.Charter().Network, script)}
		return charter.Change{Action: charter.SendBack, Version: now.Version, Returns: back}, nil
	})
}

// isReturned reports whether the coin of a vote is going to its address, or has gone there.
func (v *vote) isReturned(ctx context.Context) (bool, error) {
	d, err := ask(ctx, v.session, func(ctx context.Context) (client.ScreenedDeposit, error) {
		return v.ScreenedDeposit(ctx, v.change.Returns.Coin.Text())
	})
	v.returned = d
	return d.ReturnTo == v.change.Returns.To, err
}

// checkReturn fails if the group would ignore the vote, or if the coin would come back to the group as a deposit. The plan
// knows only its homes, since it derives no deposit address. So each voter looks among those.
func (v *vote) checkReturn(ctx context.Context) error {
	if _, err := readPreview(ctx, v.session, v.change); err != nil {
		return err
	}
	var watched ledger.Extent
	err := visitTreasuries(ctx, v.session, func(t wire.Treasury) error {
		watched.Cover(t.Treasury, t.Addresses)
		return nil
	})
	if err != nil {
		return err
	}
	script, _ := bitcoin.ParseAddress(v.Charter().Network, v.change.Returns.To) // the change has passed its check
	at, err := review.FindOwn(ctx, v.Committee().Wallet(), watched, script)
	if at != nil {
		return fmt.Errorf("nothing was approved: %s is the group's own address %d of treasury %d, so the coin would not leave; to keep it, release it",
			v.change.Returns.To, at.Child(), at.Treasury)
	}
	return err
}
