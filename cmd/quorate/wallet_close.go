package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

func init() {
	cmd := &cobra.Command{
		Use: "close WALLET", Short: "Vote to close an old wallet for good, with any before it", Args: cobra.ExactArgs(1),
		Long: `Vote to close an old wallet for good, with any before it. From then on no deposit to its addresses is credited, it needs
no holders, and whoever spends its coins halts nobody. Have your back end show the present addresses long before.

The vote is refused while more is left there, or on its way, than --write-off names. See 'quorate members show' for what is left, and
'quorate wallet move' to move it. A frozen deposit counts too. It keeps the wallet open until it is sent back, or released and written off.
The others run this same command, or approve its digest.`,
		Annotations: map[string]string{wholeGroup: ""},
	}
	walletCmd.AddCommand(approvalCommand(cmd, chooseClosure(cmd)))
}

// chooseClosure gives cmd the flags of a closing.
func chooseClosure(cmd *cobra.Command) chooser {
	writeOff := cmd.Flags().Int64("write-off", 0, "give up at most so many `satoshis` that are left there")
	withNoSeatFlag(withPredecessorFlags(cmd))
	var p charter.Replacement
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		wallet, err := strconv.Atoi(args[0])
		if err != nil || wallet < 0 || wallet >= bitcoin.MaxWallets {
			return usageError("WALLET must be a number from 0 to %d; see 'quorate members show'", bitcoin.MaxWallets-1)
		}
		if *writeOff < 0 || bitcoin.Amount(*writeOff) > bitcoin.MaxAmount {
			return usageError("--write-off must be from 0 to %d satoshis", bitcoin.MaxAmount)
		}
		p = charter.Replacement{Closes: charter.Closure{Below: wallet + 1}, WriteOff: bitcoin.Amount(*writeOff)}
		return nil
	}
	return func(s session, now review.Rules, _ []string) (charter.Change, error) {
		if s.namesOneTreasury() {
			return charter.Change{}, usageError("a wallet closes for all the group's treasuries at once, so name the group, and not %s", s.treasury)
		}
		own := p
		own.Cleared = saysCleared(cmd.Context(), s, now, p)
		return charter.Change{Action: charter.Amend, Version: now.Version, Replaces: &own}, nil
	}
}

// saysCleared reports whether a closing states that the earlier groups' sweeps were checked, as [vote.checkForebears] will see to.
// It doesn't under plan 7, which would ignore such a vote.
func saysCleared(ctx context.Context, s session, now review.Rules, p charter.Replacement) bool {
	if !s.Charter().IsSuccessor() {
		return false
	} else if now.Replaces != nil { // it may be this very change
		return now.Replaces.Cleared
	}
	p.Cleared = true
	_, err := readPreview(ctx, s, charter.Change{Action: charter.Amend, Treasury: charter.Group, Version: now.Version, Replaces: &p})
	return !refusesCleared(err)
}

// refusesCleared tells plan 7's objection to such a closing from all others, which either plan may have.
func refusesCleared(err error) bool {
	no, answered := errors.AsType[*client.Error](err)
	return answered && no.Code == request.CodeInvalidApproval && strings.Contains(no.Message, charter.ErrClosureSaysMore.Error())
}

func fleetWalletClose(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close WALLET --dir DIR --operator NAME",
		Short: "Vote to close an old wallet for good, in each of your groups that has an old wallet",
		Long: `Do what 'quorate wallet close' does, in each of your groups that has an old wallet. Each group may write off the whole sum.
It takes one group at a time, and one that fails holds up no other. But all your groups must answer, since any may sweep to another.
Name the fleet's other groups with --no-seat, once their operators have checked their sweeps. It may be run again.`,
		Args:        cobra.ExactArgs(1),
		Annotations: map[string]string{wholeGroup: ""},
	}
	return votingOnOldWallets(cmd, dir, chooseClosure(cmd))
}

// prepareClosure refuses a vote that could only leave the era waiting: the signers make the same checks of the group's sweeps and deposits.
// Only this can see a predecessor.
func (v *vote) prepareClosure(ctx context.Context, p *charter.Replacement) error {
	if err := v.checkNoSweepBelow(ctx, p.Closes.Below); err != nil || !v.Charter().OnBitcoin() {
		return err
	}
	pending, err := ask(ctx, v.session, v.Unconfirmed)
	if err != nil {
		return err
	}
	count, sum, err := onItsWayBelow(pending, p.Closes.Below)
	if err != nil || count == 0 {
		return err
	}

	// They would not be credited, so the sum must cover them too.
	less, change := *p, v.change
	less.WriteOff, change.Replaces = p.WriteOff-bitcoin.Amount(sum), &less
	if less.WriteOff >= 0 {
		if _, err := readPreview(ctx, v.session, change); err == nil {
			return nil
		}
	}
	return fmt.Errorf("nothing was approved: %d unconfirmed deposits of %d satoshis are on their way to the wallets that would close, and --write-off "+
		"doesn't cover them; wait until they are credited and moved, and see 'quorate unconfirmed'", count, sum)
}

// onItsWayBelow sums up the unconfirmed deposits to the wallets below a number. It fails if the list may lack some.
func onItsWayBelow(pending client.Unconfirmed, wallet int) (count, sum int64, _ error) {
	if pending.OmitsUpTo > 0 {
		return 0, 0, fmt.Errorf("nothing was approved: too many deposits are unconfirmed to list all, so some of up to %d satoshis may be on their way "+
			"to the wallets that would close; vote again once 'quorate unconfirmed' is no longer full", pending.OmitsUpTo)
	}
	for _, d := range pending.Deposits {
		if !d.Dropped && d.Wallet < wallet {
			count, sum = count+1, sum+d.ExpectedAmount
		}
	}
	return count, sum, nil
}
