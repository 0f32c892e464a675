package succession

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
)

// A salvaged group never voted to close, and its signers are ended only by files, which an older copy lacks. If it ran
// again, it could refuse or pay an id that its successor takes for new. But it takes no request before it has read the
// ledger, and halts on a spend that it didn't plan. So one confirmed move ends it, on any disks that know that coin's wallet.
// older_disks.go is about the others.

// Unmoved is the address of a salvaged group that has no confirmed move.
type Unmoved string

func (u Unmoved) Error() string {
	return fmt.Sprintf("the ledger has no confirmed move from the salvaged group %s, so its signers could run again", string(u))
}

// EndUnknown reports whether a successor's charter is too old to say if its predecessor closed or was salvaged.
// No release that wrote such a charter could salvage several treasuries.
func EndUnknown(c *charter.Charter) bool {
	return c.IsSuccessor() && c.PlanVersion < charter.FirstSalvagePlan && c.Predecessor.Treasuries == 0
}

// Salvaged passes each the successor of every salvaged group that c must see ended, with the homes that its funds may have
// gone to. That is c itself, and any earlier one in an unbroken row of salvages, which may have died before its first vote.
// A group that closed has looked at those before it. One whose end is unknown counts as salvaged.
func Salvaged(c *charter.Charter, listed func(address string) *charter.Charter, each func(heir *charter.Charter, homes []string) error) error {
	heir, homes := c, Homes(c, c.Predecessor.Treasuries)
	for old, err := range Forebears(c, listed) {
		if heir.Predecessor.Salvage == "" && !EndUnknown(heir) {
			break
		}
		if err := each(heir, homes); err != nil || heir.Predecessor.Earlier == "" {
			return err
		}
		if err != nil {
			return err
		}
		heir, homes = old, append(homes, Homes(old, old.Predecessor.Treasuries)...)
	}
	return nil
}

// CheckMoved returns an [Unmoved] unless heir's predecessor has a confirmed move to one of the homes.
func CheckMoved(ctx context.Context, old ledger.History, heir *charter.Charter, homes []string) error {
	moves, err := readMoves(ctx, old, heir, homes)
	if err == nil && len(moves) == 0 {
		return Unmoved(heir.Predecessor.Address)
	}
	return err
}

// IsFinal reports whether the ledger shows that a successor can't be given up for one with another handover: its
// predecessor has moved funds to it, or it has paid a request. A deposit shows nothing, since anyone can send one.
func IsFinal(ctx context.Context, old, own ledger.History, heir *charter.Charter) (bool, error) {
	moves, err := readMoves(ctx, old, heir, Homes(heir, heir.Predecessor.Treasuries))
	if err != nil || len(moves) > 0 {
		return err == nil, err
	}
	totals, err := own.Totals(ctx, heir.Wallet().Script())
	if err != nil || totals.Head == 0 {
		return false, err
	}
	errPaid := errors.New("it has paid")
	err = ledger.OwnTransactions(ctx, own, heir.Wallet().Script(), 0, totals.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err == nil && tag.KindOf(tx) == tag.Payment {
			return errPaid
		}
		return err
	})
	if errors.Is(err, errPaid) {
		return true, nil
	}
	return false, err
}

// readMoves returns the confirmed moves of heir's predecessor to any of the homes. If its end is unknown, a sweep counts
// too, since that shows it to have closed.
func readMoves(ctx context.Context, old ledger.History, heir *charter.Charter, homes []string) (map[bitcoin.TxID]bool, error) {
	script, err := bitcoin.ParseAddress(heir.Network, heir.Predecessor.Address)
	if err != nil {
		return nil, err
	}
	totals, err := old.Totals(ctx, script)
	if err != nil || totals.Head == 0 {
		return nil, err
	}
	moves, isHome := map[bitcoin.TxID]bool{}, setOf(homes)
	return moves, ledger.OwnTransactions(ctx, old, script, 0, totals.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err == nil && (isMove(tx, isHome) || EndUnknown(heir) && tag.KindOf(tx).PaysAway() && isHome[string(tx.Outputs[0].Script)]) {
			moves[tx.TxID] = true
		}
		return err
	})
}

// isMove reports whether a transaction pays a successor's home. The group's own payments, sweeps and returns don't count:
// it doesn't halt on those, and the keys may have been a wallet's then.
func isMove(tx *bitcoin.Tx, isHome map[string]bool) bool {
	if tag.KindOf(tx) != tag.Unmarked {
		return false
	}
	return slices.ContainsFunc(tx.Outputs, func(out bitcoin.Output) bool { return out.Amount > 0 && isHome[string(out.Script)] })
}

func setOf(homes []string) map[string]bool {
	set := map[string]bool{}
	for _, home := range homes {
		set[home] = true
	}
	return set
}

// CheckArrived fails if the predecessor's funds were moved to a successor's keys, and the successor's own ledger lacks them.
// On Bitcoin that is so if wallets moved them before its starting block. Only its first home is known so early.
func CheckArrived(ctx context.Context, old, own OldLedger, successor *charter.Charter) error {
	if !successor.OnBitcoin() {
		return nil
	}
	home := successor.Wallet().Script()
	moves, err := readMoves(ctx, old, successor, []string{string(home)})
	if err != nil || len(moves) == 0 {
		return err
	}
	totals, err := own.Totals(ctx, home)
	if err != nil {
		return err
	}
	err = ledger.EachDeposit(ctx, own.Watch(home), totals.Head, func(d ledger.Deposit) {
		for _, c := range d.Coins {
			delete(moves, c.TxID)
		}
	})
	if err != nil {
		return err
	}
	for id := range moves {
		return fmt.Errorf("the successor doesn't see the funds that transaction %v moved to it. If that was mined before block %d, "+
			"this group never will: close it, found its successor with new keys, and move those coins there with wallets. "+
			"Otherwise wait until it has the successor's depth", id, successor.Chain.StartHeight)
	}
	return nil
}
