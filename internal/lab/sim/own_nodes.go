package sim

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// From this seed up to [firstUpgraded], the ledger has the ways of a real chain, of which each operator runs a node.
const firstOnOwnNodes = 700_000_000_000

func (w *world) hasOwnNodes() bool { return w.Seed >= firstOnOwnNodes && w.Seed < firstUpgraded }

var nodeFaults = []fault{
	{"eviction", (*world).evictSome},
	{"reorganisation", (*world).reorganise},
	{"nodes lag", (*world).lagNodes},
}

func (w *world) evictSome() func() {
	w.ledger.evictFrom(w.rng.IntN(len(w.ledger.mempool) + 1))
	return func() {}
}

// reorganise replaces blocks above the charter's depth. The feed counts their transactions as the mempool's, so
// it shows only that they confirm in another order, that some must be sent again, and that empty blocks come first.
func (w *world) reorganise() func() {
	c := w.ledger
	for range 4 * max(len(c.mempool)-1, 0) {
		pair := c.mempool[w.rng.IntN(len(c.mempool)-1):]
		first := pair[0].ID()
		if !slices.ContainsFunc(pair[1].Inputs, func(in bitcoin.Coin) bool { return in.TxID == first }) {
			pair[0], pair[1] = pair[1], pair[0]
		}
	}
	for range 1 + w.rng.IntN(3) {
		e := c.entryAfter(c.pointAt(uint64(len(c.feed))), nil, nil)
		c.feed = append(c.feed, e)
		c.publish(ledger.Update{Entries: []ledger.Entry{e}})
	}
	return w.evictSome()
}

// lagNodes has as many nodes stand still as the group can do without. With more, it would refuse
// requests for lack of funds that only the other nodes have seen.
func (w *world) lagNodes() func() {
	c := w.ledger
	if c.lagging != nil {
		return func() {}
	}
	c.lagging = map[int]int{}
	for _, member := range w.rng.Perm(w.size)[:w.size-w.quorum] {
		c.lagging[member] = len(c.feed)
	}
	return func() {
		c.lagging = nil
		c.restart(false)
	}
}
