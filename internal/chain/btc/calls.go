package btc

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
)

// Ordered implements [ledger.Paced].
func (n *Node) Ordered(horizon uint64, ranges func(from int) []ledger.Range) {
	n.mu.Lock()
	order := n.wishes.order
	n.mu.Unlock()
	if fresh := ranges(order.Len() - 1); len(fresh) > 0 || horizon > order.Horizon { // the first is the charter's
		order.Add(fresh...)
		order.Horizon = max(order.Horizon, horizon)
		n.wish(func(w *wishes) { w.order = order })
	}
}

// Compare implements [ledger.Informed].
func (n *Node) Compare(applied []ledger.Summary) {
	n.note(func(w *wishes) { w.applied = append(w.applied, applied...) })
}

// Recognise implements [ledger.Informed].
func (n *Node) Recognise(templates []bitcoin.TxID) {
	n.note(func(w *wishes) { w.templates = append(w.templates, templates...) })
}

// Submit implements [ledger.Ledger]. It sends nothing to a node that has not passed its checks.
func (n *Node) Submit(ctx context.Context, txs [][]byte) ([]ledger.Result, error) {
	if n.latest().err != nil {
		if _, err := n.fresh(ctx, anyView); err != nil {
			return nil, err
		}
	}
	results, accepted, err := n.sender.send(ctx, txs)
	n.wish(func(w *wishes) { w.accepted = append(w.accepted, accepted...) })
	return results, err
}

// Head implements [ledger.Ledger].
func (n *Node) Head(ctx context.Context) (uint64, error) {
	v, err := n.fresh(ctx, anyView)
	return v.head.Position, err
}

// Settle implements [ledger.Ledger].
func (n *Node) Settle(ctx context.Context) (uint64, error) {
	v, err := n.fresh(ctx, isLevel)
	return v.head.Position, err
}

// Reach returns once the block at a height is confirmed at this node. It calls progress whenever the scan has moved.
func (n *Node) Reach(ctx context.Context, height uint64, progress func()) error {
	scanned := n.latest().head.Height
	reached := func(v *view) bool {
		if v.head.Height != scanned {
			progress()
		}
		scanned = v.head.Height
		return scanned >= int64(height)
	}
	if v := n.latest(); v.err == nil && reached(v) {
		return nil
	}
	v, err := n.fresh(ctx, reached)
	if err != nil && v.err == nil {
		return fmt.Errorf("%w: it has confirmed block %d, and the group block %d: %w", ledger.ErrBehind, v.head.Height, height, context.Cause(ctx))
	}
	return err
}

// Watch implements [ledger.Node].
func (n *Node) Watch(...[]byte) ledger.Ledger { return n }

// Coins implements [ledger.Ledger].
func (n *Node) Coins(ctx context.Context, upTo uint64, each func([]bitcoin.Coin) error) error {
	v, err := n.fresh(ctx, func(v *view) bool { return v.head.Position >= upTo })
	if err != nil {
		return err
	}
	return n.mend(v, n.index.Coins(index.Owner{}, upTo, each))
}

// Holder implements [ledger.Node]. Bitcoin has no place for the note, so each charter passes for the holder.
func (n *Node) Holder(context.Context, []byte) ([32]byte, error) {
	return n.cfg.Charter.Fingerprint(), nil
}

// history brings the index up to date, if script is the group's.
func (n *Node) history(ctx context.Context, script []byte) (*view, error) {
	if c := n.cfg.Charter; !bytes.Equal(script, c.Wallet().Script()) {
		return nil, fmt.Errorf("finding the history of %s on Bitcoin takes its charter: list that treasury in the directory", bitcoin.FormatAddress(c.Network, script))
	}
	return n.fresh(ctx, isLevel)
}

// Books implements [ledger.Books].
func (n *Node) Books(ctx context.Context, script []byte, each func(treasury uint32, t ledger.Totals) error) error {
	return n.books(ctx, script, func(treasury uint32, t ledger.Totals) error {
		if treasury == ledger.NoTreasury {
			return nil
		}
		return each(treasury, t)
	})
}

// books is Books, with the spends that belong to no treasury.
func (n *Node) books(ctx context.Context, script []byte, each func(treasury uint32, t ledger.Totals) error) error {
	v, err := n.history(ctx, script)
	if err != nil {
		return err
	}
	waiting := map[uint32]int{}
	for _, s := range v.pending {
		waiting[s.Treasury]++
	}
	books, err := n.index.Books()
	for _, treasury := range slices.Sorted(maps.Keys(books)) {
		if t := books[treasury]; err == nil {
			t.Mempool = waiting[treasury]
			err = each(treasury, t)
		}
	}
	return n.mend(v, err)
}

// Totals implements [ledger.History].
func (n *Node) Totals(ctx context.Context, script []byte) (sum ledger.Totals, err error) {
	err = n.books(ctx, script, func(_ uint32, t ledger.Totals) error {
		sum = ledger.Totals{
			Head: t.Head, Received: sum.Received + t.Received, Unspent: sum.Unspent + t.Unspent, Paid: sum.Paid + t.Paid,
			Fees: sum.Fees + t.Fees, Coins: sum.Coins + t.Coins, Spends: sum.Spends + t.Spends, Mempool: sum.Mempool + t.Mempool,
		}
		return nil
	})
	return sum, err
}

// Transactions implements [ledger.History].
func (n *Node) Transactions(ctx context.Context, script []byte, after, upTo uint64, each func(ledger.Transaction) error) error {
	v, err := n.history(ctx, script)
	if err != nil {
		return err
	}
	return n.mend(v, n.index.Spends(after, upTo, each))
}

// Unconfirmed returns the group's spends that the node has, and that are in no entry.
func (n *Node) Unconfirmed(ctx context.Context) (all []ledger.Transaction, _ error) {
	v, err := n.fresh(ctx, isLevel)
	if err != nil {
		return nil, err
	}
	for _, s := range v.pending {
		all = append(all, s.Transaction(s.tx))
	}
	return all, nil
}

// Transaction implements [ledger.Node].
func (n *Node) Transaction(ctx context.Context, script []byte, id bitcoin.TxID) (ledger.Transaction, error) {
	v, err := n.history(ctx, script)
	if err != nil {
		return ledger.Transaction{}, err
	}
	if s := v.pending[id]; s != nil {
		return s.Transaction(s.tx), nil
	}
	t, found, err := n.index.Spend(id)
	if err == nil && !found {
		err = fmt.Errorf("transaction %s: %w", id, ledger.ErrNotFound)
	}
	return t, n.mend(v, err)
}
