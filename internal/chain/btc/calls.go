package btc

import (
	"bytes"
	"context"
	"fmt"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
)

// Ordered implements [ledger.Paced].
func (n *Node) Ordered(applied uint64, ranges func(from int) []ledger.Range) {
	n.mu.Lock()
	order := n.wishes.order
	n.mu.Unlock()
	if fresh := ranges(order.Len() - 1); len(fresh) > 0 || applied > order.Applied { // the first is the charter's
		order.Add(fresh...)
		order.Applied = max(order.Applied, applied)
		n.wish(func(w *wishes) { w.order = order })
	}
}

// Submit implements [ledger.Ledger]. It sends nothing to a node that has not passed its checks.
func (n *Node) Submit(ctx context.Context, txs [][]byte) ([]ledger.Result, error) {
	if n.latest().err != nil {
		if _, err := n.fresh(ctx, anyView); err != nil {
			return nil, err
		}
	}
	results, err := n.rpc.Send(ctx, txs)
	var accepted []*wire.MsgTx
	for i, result := range results {
		if tx := new(wire.MsgTx); result.Verdict == ledger.Accepted && tx.Deserialize(bytes.NewReader(txs[i])) == nil {
			accepted = append(accepted, tx)
		}
	}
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

// Watch implements [ledger.Node].
func (n *Node) Watch(...[]byte) ledger.Ledger { return n }

// Coins implements [ledger.Ledger].
func (n *Node) Coins(ctx context.Context, upTo uint64, each func([]bitcoin.Coin) error) error {
	v, err := n.fresh(ctx, func(v *view) bool { return v.head.Position >= upTo })
	if err != nil {
		return err
	}
	return n.mend(v, n.index.Coins(upTo, func(found []index.Coin) error {
		coins := make([]bitcoin.Coin, len(found))
		for i, c := range found {
			coins[i] = bitcoin.Coin{Outpoint: c.Outpoint, Amount: c.Amount}
		}
		return each(coins)
	}))
}

// Holder implements [ledger.Node]. Bitcoin has no place for the note, so each charter passes for the holder.
func (n *Node) Holder(context.Context, []byte) ([32]byte, error) {
	return n.cfg.Charter.Fingerprint(), nil
}

// SwapHolder implements [ledger.Node].
func (n *Node) SwapHolder(ctx context.Context, script []byte, _, _ [32]byte) ([32]byte, error) {
	return n.Holder(ctx, script)
}

// treasuryOf brings the index up to date, and returns the treasury that has a home.
func (n *Node) treasuryOf(ctx context.Context, home []byte) (*view, uint32, error) {
	v, err := n.fresh(ctx, isLevel)
	if err != nil {
		return nil, 0, err
	}
	owner, found, err := n.index.OwnerOf(home)
	if err == nil && (!found || owner.Address != 0) {
		err = fmt.Errorf("finding the history of %s on Bitcoin takes its charter: list that treasury in the directory",
			bitcoin.FormatAddress(n.cfg.Charter.Network, home))
	}
	return v, owner.Treasury, n.mend(v, err)
}

// Totals implements [ledger.History].
func (n *Node) Totals(ctx context.Context, script []byte) (ledger.Totals, error) {
	v, treasury, err := n.treasuryOf(ctx, script)
	if err != nil {
		return ledger.Totals{}, err
	}
	totals, err := n.index.Totals(treasury)
	for _, s := range v.pending {
		if s.inputs[treasury] > 0 {
			totals.Mempool++
		}
	}
	return totals, n.mend(v, err)
}

// Transactions implements [ledger.History].
func (n *Node) Transactions(ctx context.Context, script []byte, after, upTo uint64, each func(ledger.Transaction) error) error {
	v, treasury, err := n.treasuryOf(ctx, script)
	if err != nil {
		return err
	}
	return n.mend(v, n.index.Spends(treasury, after, upTo, each))
}

// Transaction implements [ledger.Node].
func (n *Node) Transaction(ctx context.Context, script []byte, id bitcoin.TxID) (ledger.Transaction, error) {
	v, treasury, err := n.treasuryOf(ctx, script)
	if err != nil {
		return ledger.Transaction{}, err
	}
	if s := v.pending[id]; s != nil && s.inputs[treasury] > 0 {
		return ledger.Transaction{Fee: max(s.inputs[treasury]-index.Paid(s.tx), 0), Raw: index.Serialize(s.tx)}, nil
	}
	t, found, err := n.index.Spend(treasury, id)
	if err == nil && !found {
		err = fmt.Errorf("transaction %s: %w", id, ledger.ErrNotFound)
	}
	return t, n.mend(v, err)
}
