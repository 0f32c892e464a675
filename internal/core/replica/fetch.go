package replica

import (
	"time"

	"quorate/internal/core/order"
)

const (
	// fetchBytes is about the most that one answer to a fetch holds.
	fetchBytes = 3 << 20
	// A peer's fetches and leases are answered at about 32 MiB or 10,000 blocks a second, after half a
	// second's worth at once. The rest are ignored, and an honest peer asks another signer.
	fetchByteCost  = 30 * time.Nanosecond
	fetchBlockCost = 100 * time.Microsecond
	fetchCredit    = 500 * time.Millisecond
	evidenceCost   = 20 * time.Millisecond
)

// fetch asks for the blocks that are missing, and passes on those that peers have taken leases for.
func (r *Replica) fetch(now time.Time) {
	fetches, again := r.order.Missing(now)
	r.wake(again)
	for _, f := range fetches {
		r.send(f.Peer, Fetch(f.Refs))
	}
	for _, relay := range r.order.Relays() {
		if r.fetches[relay.Peer].Open(now, fetchCredit) {
			r.send(relay.Peer, relay.Block)
			r.fetches[relay.Peer].Spend(now, fetchCost(relay.Block))
		}
	}
	r.cosigner.SetCutOff(r.order.CutOff())
	r.tidyCellar()
}

func fetchCost(b *order.Block) time.Duration {
	return fetchBlockCost + time.Duration(len(b.Bytes))*fetchByteCost
}

// answerFetch answers a Fetch or a FetchSince, if the peer has credit left.
func (r *Replica) answerFetch(now time.Time, peer int, m Message) {
	throttle := &r.fetches[peer]
	if !throttle.Open(now, fetchCredit) {
		return
	}
	switch m := m.(type) {
	case Fetch:
		bytes := 0
		answer := func(b *order.Block) {
			if bytes >= fetchBytes {
				return
			}
			if b, ok := r.whole(b); ok {
				r.send(peer, b)
				throttle.Spend(now, fetchCost(b))
				bytes += len(b.Bytes)
			}
		}
		for _, ref := range m {
			r.order.Lease(peer, ref)
			if b := r.order.Block(ref); b != nil {
				answer(b)
			}
		}
		if len(m) > 0 {
			for _, b := range r.order.Trail(m[0]) {
				answer(b)
			}
		}
	case FetchSince:
		for _, b := range beforeGap(uint64(m), r.order.Since(uint64(m), fetchBytes)) {
			if b, ok := r.whole(b); ok {
				r.sendBulk(peer, b)
				throttle.Spend(now, fetchCost(b))
			}
		}
	}
}

// beforeGap returns the blocks that follow on from a round without a break. A peer could use later ones only
// after a replay. Until then it would ask for them again and again, and its history would queue behind them.
func beforeGap(round uint64, blocks []*order.Block) []*order.Block {
	for i, b := range blocks {
		if b.Round > round+1 {
			return blocks[:i]
		}
		round = b.Round
	}
	return blocks
}

// showEvidence helps a peer whose next epoch is one that this signer planned under rules 1. No history
// holds it, and nobody else may have got far enough to certify the state.
func (r *Replica) showEvidence(now time.Time, peer int, next uint64) {
	if r.state == nil || !r.storage.stored.alone() || next > r.storage.stored.Epoch || next < r.order.Oldest() {
		return
	}
	if throttle := &r.fetches[peer]; throttle.Open(now, fetchCredit) {
		r.sendBulk(peer, Evidence(r.order.Evidence(next)))
		throttle.Spend(now, evidenceCost)
	}
}

func (r *Replica) followEvidence(now time.Time, peer int, evidence Evidence) {
	if r.chained() {
		return
	}
	if lacking := r.order.Follow(now, peer, evidence); len(lacking) > 0 {
		r.send(peer, Fetch(lacking))
	}
}
