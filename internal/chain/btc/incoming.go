package btc

import (
	"context"
	"errors"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// A wallet must not close on a deposit that the node knows of. So the arrivals must lack none, and these two kinds need more
// than a poll's reading of new transactions: one to an address that was not watched when it was read, and a coinbase.

// followWatch has what may pay the index's newest addresses read again.
func (u *unburied) followWatch() {
	a, ranges := &u.arrivals, u.index.Head().Ranges()
	if a.ranges == ranges {
		return
	}
	a.ranges, a.listedAt, a.wholeAt, u.blocks = ranges, time.Time{}, time.Time{}, nil
	for id := range a.unwatched {
		if c := u.candidates[id]; c != nil {
			u.sight(c.tx)
		} else {
			delete(u.mempool.has, id)
		}
	}
	clear(a.unwatched)
	u.mempool.doubt()
}

// followCoinbases notes the outputs to watched addresses of those that the index holds until they mature.
func (u *unburied) followCoinbases() error {
	a, head := &u.arrivals, u.index.Head()
	if a.immatureAt == head && a.immatureTip == u.tip.Height {
		return nil
	}
	coinbases, err := u.index.Immature()
	if err != nil {
		return err
	}
	var immature []ledger.Arrival
	for _, c := range coinbases {
		watched, err := u.watchedAmong(outputsOf(bitcoin.TxID(c.Tx.TxHash()), c.Tx))
		if err != nil {
			return err
		}
		for _, out := range watched {
			out.Confirmations = u.tip.Height - c.Height + 1
			immature = append(immature, out)
		}
	}
	a.changed = a.changed || len(a.immature)+len(immature) > 0
	a.immature, a.immatureAt, a.immatureTip = immature, head, u.tip.Height
	return nil
}

var errOmitted = errors.New("too many deposits are unconfirmed to count them all")

// Incoming implements [ledger.Previewing].
func (n *Node) Incoming(ctx context.Context, below int) (ledger.Incoming, error) {
	asked := time.Now()
	v, err := n.fresh(ctx, func(v *view) bool { return v.level && v.preview != nil && v.preview.AsOf.After(asked) })
	if err != nil {
		return ledger.Incoming{}, err
	}
	if v.preview.Omitted > 0 {
		return ledger.Incoming{}, errOmitted
	}
	in := ledger.Incoming{Position: v.preview.Position}
	for _, a := range v.preview.Arrivals {
		if !a.Dropped && a.Place.Wallet() < below {
			in.Amount += a.Amount
		}
	}
	return in, nil
}
