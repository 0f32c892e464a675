package group

import (
	"time"

	"quorate/internal/core/order"
)

// answerGap is the least silence that ends an answer.
const answerGap = probeInterval / 4

// backfill decides whom to ask for all blocks since the signer's frontier, and when. Every peer would send
// the same ones, so it asks one at a time.
//
// An answer has no last message. It is over after a silence half as long as it has taken so far, which suits
// any link. A liar can trickle blocks, so a peer's turn ends after [replayAfter] in any case.
type backfill struct {
	unused  order.Set // whose status came after they were last asked
	peer    int       // the last that was asked
	askedAt time.Time
	heardAt time.Time // when the latest block of its answer came; zero before the first
}

func (b *backfill) hear(now time.Time, from int, block *order.Block) {
	if from == b.peer && from != block.Author { // its own come anyway
		b.heardAt = now
	}
}

// next returns the next peer in turn that holds blocks which this signer lacks, and when to ask it.
func (b *backfill) next(o *order.Orderer, self int, peerStatuses []PeerStatus) (peer int, at time.Time, ok bool) {
	own := o.Frontier()
	for peer := range b.unused.All() {
		if s := &peerStatuses[peer]; !own.Lacks(s.Frontier) && s.Yours <= o.Latest(self) {
			b.unused = b.unused.Without(peer)
		}
	}
	if b.unused == 0 {
		return 0, at, false
	}
	return b.unused.After(b.peer), b.askedAt.Add(b.turn() + o.Backlog()), true
}

// turn returns how long the peer that was asked gets, by its answer so far.
func (b *backfill) turn() time.Duration {
	if b.heardAt.IsZero() {
		return probeInterval
	}
	taken := min(b.heardAt.Sub(b.askedAt), replayAfter)
	return min(taken+max(taken/2, answerGap), replayAfter)
}

func (b *backfill) asked(now time.Time, peer int) {
	*b = backfill{unused: b.unused.Without(peer), peer: peer, askedAt: now}
}
