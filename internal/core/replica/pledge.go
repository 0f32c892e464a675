package replica

import (
	"bytes"

	"quorate/internal/base/store"
	"quorate/internal/core/order"
)

// A pledge is a point that the ledger must have after a restart: see [follow.Follower.Attestable]. It rides in the
// signer's blocks, each of which repeats it for as long as it counts. So it needs no sync of its own.
//
// Invariant: the pledge of the signer's latest block is on its disk. It is in the log of blocks, or else in factPledge.

const (
	factPledge store.Fact = "replica/pledge"
	maxPledge             = 40 + 16*maxNoticedSpans // bytes
)

// pledged is a signer's latest block.
type pledged struct {
	round  uint64
	pledge []byte
	unsure bool
}

// notePledge also has a signer that never saw a payment halt together with those that pledged it.
func (r *running) notePledge(b *order.Block) {
	latest, c := &r.pledged[b.Author], content(b)
	if b.Round <= latest.round {
		return
	}
	*latest = pledged{b.Round, c.Pledge, c.Unsure}
	switch {
	case b.Author == r.self:
		r.follower.Recall(r.notes.unlessDisowned(c.Pledge))
	case c.Unsure && len(c.Pledge) > 0 && r.pledgers(c.Pledge) >= r.cfg.Charter.WeakQuorum():
		r.follower.Adopt(r.notes.unlessDisowned(c.Pledge))
	}
}

// pledgers counts those that make a pledge after a restart. If the others counted, a liar could repeat each of their
// pledges, and so end every stream of a signer whose feed is a little late.
func (r *running) pledgers(pledge []byte) (n int) {
	for _, p := range r.pledged {
		if p.unsure && bytes.Equal(p.pledge, pledge) {
			n++
		}
	}
	return n
}

// keepPledge stores the pledge once the order has reached its block, which a checkpoint may then drop. That
// happens only to a signer that has stopped making blocks. The checkpoint waits for all facts that were staged before it.
func (r *running) keepPledge(epoch uint64) {
	if p := r.pledged[r.self]; len(p.pledge) > 0 && p.round <= epoch && !bytes.Equal(r.notes.facts.Get(factPledge), p.pledge) {
		r.state.Stage(store.Changes{factPledge: p.pledge})
	}
}
