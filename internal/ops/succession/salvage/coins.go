package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

// Coin is one of a group's, with its treasury.
type Coin struct {
	bitcoin.Coin
	Treasury uint32
}

func (c Coin) place() bitcoin.Place { return bitcoin.Place{Treasury: c.Treasury, Index: c.Address} }

// Coins passes each the unspent coins of a group.
type Coins func(ctx context.Context, each func(Coin)) error

// Unspent lists the coins on all of a group's addresses, in every wallet. It fails unless they add up to what the ledger says that the group holds.
func Unspent(node ledger.Node, members *charter.Committee) Coins {
	script := members.Charter.Wallet().Script()
	return func(ctx context.Context, each func(Coin)) error {
		l := node.Watch(script)
		if _, err := l.Settle(ctx); err != nil {
			return err
		}
		totals, err := node.Totals(ctx, script)
		if err = cmp.Or(err, ledger.CheckWallet(totals.Wallets, members.Wallet())); err != nil {
			return err
		}
		missing := totals.Unspent
		found := func(c Coin) { missing -= c.Amount; each(c) }
		err = l.Coins(ctx, totals.Head, func(home []bitcoin.Coin) error {
			for _, c := range home {
				found(Coin{Coin: c})
			}
			return nil
		})
		if err == nil && missing > 0 {
			err = UnspentElsewhere(ctx, node, members.Wallet(), totals.Head, found)
		}
		if err == nil && missing != 0 {
			return errors.New("some of the group's coins are being spent; stop its signers, wait until its transactions are confirmed, and try again")
		}
		return err
	}
}

// UnspentElsewhere lists the coins that are not on the charter's address. No ledger keeps that list. They are the feed's
// deposits and the change at every other home, less what a transaction has spent. All the group's inputs are in memory meanwhile.
func UnspentElsewhere(ctx context.Context, node ledger.Node, present *bitcoin.Wallet, head uint64, each func(Coin)) error {
	script := present.At(0).Script()
	books, err := succession.ReadBooks(ctx, node, script)
	if err != nil {
		return err
	}
	homes, spent := ledger.HomesOf(present, 0, uint32(len(books))), map[bitcoin.Outpoint]bool{}
	var change []Coin
	err = node.Transactions(ctx, script, 0, head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return fmt.Errorf("transaction at position %d: %w", t.Position, err)
		}
		for _, in := range tx.Inputs {
			spent[in.Outpoint] = true
		}
		for _, c := range succession.ChangeOf(t, tx, homes) {
			if coin := (Coin{c, t.Treasury}); coin.place() != (bitcoin.Place{}) { // or the change of every payment would be kept
				change = append(change, coin)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	offer := func(c Coin) {
		if c.place() != (bitcoin.Place{}) && !spent[c.Outpoint] {
			each(c)
		}
	}
	for _, c := range change {
		offer(c)
	}
	return eachDeposit(ctx, node.Watch(script), head, func(c Coin, _ *ledger.Deposit) { offer(c) })
}

func eachDeposit(ctx context.Context, l ledger.Ledger, head uint64, each func(Coin, *ledger.Deposit)) error {
	return ledger.EachDeposit(ctx, l, head, func(d ledger.Deposit) {
		for _, c := range d.Coins {
			c.Address = d.Index
			each(Coin{c, d.Treasury}, &d)
		}
	})
}
