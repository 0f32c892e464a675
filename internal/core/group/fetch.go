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

// answer answers a Fetch or a FetchSince, if the peer has credit left.
func (f *fetcher) answer(now time.Time, peer int, m Message) {
	throttle := &f.throttles[peer]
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
			if b, ok := f.stowed.whole(b); ok {
				f.send(peer, b)
				throttle.Spend(now, fetchCost(b))
				bytes += len(b.Bytes)
			}
		}
		for _, ref := range m {
			f.order.Lease(peer, ref)
			if b := f.order.Block(ref); b != nil {
				answer(b)
			}
		}
		if len(m) > 0 {
			for _, b := range f.order.Trail(m[0]) {
				answer(b)
			}
		}
	case FetchSince:
		for _, b := range beforeGap(uint64(m), f.order.Since(uint64(m), fetchBytes)) {
			if b, ok := f.stowed.whole(b); ok {
				f.sendBulk(peer, b)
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
