package succession

import (
	"context"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
)

// CheckArrived fails if the predecessor's funds were moved to a successor's keys, and the successor's own ledger lacks them.
// On Bitcoin that is so if wallets moved them before its starting block. Only its first home is known so early.
// The predecessor's own payments and sweeps don't count, since the keys may have been a wallet's then.
func CheckArrived(ctx context.Context, old, own OldLedger, successor *charter.Charter) error {
	script, err := bitcoin.ParseAddress(successor.Network, successor.Predecessor.Address)
	if err != nil || !successor.OnBitcoin() {
		return err
	}
	totals, err := old.Totals(ctx, script)
	if err != nil || totals.Head == 0 {
		return err
	}
	home, moves := successor.Wallet().Script(), map[bitcoin.TxID]bool{}
	err = old.Transactions(ctx, script, 0, totals.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil || tag.IsOn(tx) || ledger.HopsOf(tx.Sequence(0)) > 0 {
			return err
		}
		if slices.ContainsFunc(tx.Outputs, func(out bitcoin.Output) bool { return out.Amount > 0 && out.Pays(home) }) {
			moves[tx.TxID] = true
		}
		return nil
	})
	if err != nil || len(moves) == 0 {
		return err
	}
	if totals, err = own.Totals(ctx, home); err != nil {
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
			"found the successor anew with an earlier --start-block; otherwise wait until it has the successor's depth", id, successor.Chain.StartHeight)
	}
	return nil
}
