package group

import (
	"time"

	"quorate/internal/base/rate"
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

// fetcher asks peers for single blocks, and answers them within a budget for each.
type fetcher struct {
	*Outbox
	order     *order.Orderer
	stowed    *stowedBlocks
	throttles []rate.Limiter // by peer; they outlive the state
}

// fetch asks for the blocks that are missing, and passes on those that peers have taken leases for.
func (f *fetcher) fetch(now time.Time) {
	fetches, again := f.order.Missing(now)
	f.Wake(again)
	for _, l := range f.order.Leases() {
		f.send(l.Peer, Lease{l.Author, l.Until})
	}
	for _, ask := range fetches {
		f.send(ask.Peer, Fetch(ask.Refs))
	}
	for _, relay := range f.order.Relays() {
		if f.throttles[relay.Peer].Open(now, fetchCredit) {
			f.send(relay.Peer, relay.Block)
			f.throttles[relay.Peer].Spend(now, fetchCost(relay.Block))
		}
	}
	f.stowed.tidy()
}

func fetchCost(b *order.Block) time.Duration {
	return fetchBlockCost + time.Duration(len(b.Bytes))*fetchByteCost
}

// answer answers a Fetch, a FetchSince or a Lease, if the peer has credit left.
func (f *fetcher) answer(now time.Time, peer int, m Message) {
	if !f.throttles[peer].Open(now, fetchCredit) {
		return
	}
	switch m := m.(type) {
	case Lease:
		f.order.Grant(order.Lease{Peer: peer, Author: m.Author, Until: m.Until})
	case Fetch:
		f.sendNamed(now, peer, m)
	case FetchSince:
		for _, b := range beforeGap(uint64(m), f.order.Since(uint64(m), fetchBytes)) {
			if b, ok := f.stowed.whole(b); ok {
				f.sendBulk(peer, b)
				f.throttles[peer].Spend(now, fetchCost(b))
			}
		}
	}
}

// sendNamed sends the named blocks, and then the trail of the first.
func (f *fetcher) sendNamed(now time.Time, peer int, refs []order.Ref) {
	if len(refs) == 0 {
		return
	}
	var blocks []*order.Block
	for _, ref := range refs {
		if b := f.order.Block(ref); b != nil {
			blocks = append(blocks, b)
		}
	}
	blocks = append(blocks, f.order.Trail(refs[0])...)
	for i, bytes := 0, 0; i < len(blocks) && bytes < fetchBytes; i++ {
		if b, ok := f.stowed.whole(blocks[i]); ok {
			f.send(peer, b)
			f.throttles[peer].Spend(now, fetchCost(b))
			bytes += len(b.Bytes)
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

// showEvidence helps a peer whose next epoch is one that this signer has applied, and that stands alone. No history
// holds it, and nobody else may have got far enough to certify the state.
func (f *fetcher) showEvidence(now time.Time, peer int, next uint64) {
	if next < f.order.Oldest() {
		return
	}
	if throttle := &f.throttles[peer]; throttle.Open(now, fetchCredit) {
		f.sendBulk(peer, Evidence(f.order.Evidence(next)))
		throttle.Spend(now, evidenceCost)
	}
}

func (f *fetcher) followEvidence(now time.Time, peer int, evidence Evidence) {
	if lacking := f.order.Follow(now, peer, evidence); len(lacking) > 0 {
		f.send(peer, Fetch(lacking))
	}
}
