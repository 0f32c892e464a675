package salvage

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/succession"
)

// Coins passes each the unspent coins of a group.
type Coins func(ctx context.Context, each func(bitcoin.Coin)) error

// Unspent lists the coins on all the addresses of the group at script, which must have one treasury.
// It fails unless they add up to what the ledger says that the group holds.
func Unspent(node ledger.Node, script []byte) Coins {
	return func(ctx context.Context, each func(bitcoin.Coin)) error {
		l := node.Watch(script)
		if _, err := l.Settle(ctx); err != nil {
			return err
		}
		totals, err := node.Totals(ctx, script)
		if err != nil {
			return err
		}
		if err := succession.CheckOneTreasury(ctx, node, script); err != nil {
			return err
		}
		missing := totals.Unspent
		found := func(c bitcoin.Coin) { missing -= c.Amount; each(c) }
		err = l.Coins(ctx, totals.Head, func(home []bitcoin.Coin) error {
			for _, c := range home {
				found(c)
			}
			return nil
		})
		if err == nil && missing > 0 {
			err = unspentDeposits(ctx, node, script, totals.Head, found)
		}
		if err == nil && missing != 0 {
			return errors.New("some of the group's coins are being spent; stop its signers, wait until its transactions are confirmed, and try again")
		}
		return err
	}
}

// unspentDeposits lists the coins on deposit addresses. No ledger keeps that list. But change goes home, so they are the
// feed's deposits that no transaction has spent. All the group's inputs are in memory meanwhile.
func unspentDeposits(ctx context.Context, node ledger.Node, script []byte, head uint64, each func(bitcoin.Coin)) error {
	spent := map[bitcoin.Outpoint]bool{}
	err := node.Transactions(ctx, script, 0, head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return fmt.Errorf("transaction at position %d: %w", t.Position, err)
		}
		for _, in := range tx.Inputs {
			spent[in.Outpoint] = true
		}
		return nil
	})
	if err != nil {
		return err
	}
	return ledger.EachDeposit(ctx, node.Watch(script), head, func(d ledger.Deposit) {
		for _, c := range d.Coins {
			if c.Address = d.Index; d.Treasury == 0 && d.Index > 0 && !spent[c.Outpoint] {
				each(c)
			}
		}
	})
}
