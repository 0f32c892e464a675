package replica

import "time"

const (
	// fetchBytes is about the most that one answer to a fetch holds.
	fetchBytes = 3 << 20
	// A peer's fetches are answered at about 32 MiB or 10,000 blocks a second, after half a second's
	// worth at once. The rest are ignored, and an honest peer asks another signer.
	fetchByteCost  = 30 * time.Nanosecond
	fetchBlockCost = 100 * time.Microsecond
	fetchCredit    = 500 * time.Millisecond
)

// fetch asks for the blocks that are missing.
func (r *Replica) fetch(now time.Time) {
	fetches, again := r.order.Missing(now)
	r.wake(again)
	for _, f := range fetches {
		r.send(f.Peer, Fetch(f.Refs))
	}
}

// answerFetch answers a Fetch or a FetchSince, if the peer has credit left.
func (r *Replica) answerFetch(now time.Time, peer int, m Message) {
	throttle := &r.fetches[peer]
	if !throttle.Open(now, fetchCredit) {
		return
	}
	blocks, bytes := 0, 0
	switch m := m.(type) {
	case Fetch:
		for _, ref := range m {
			if b := r.order.Block(ref); b != nil && bytes < fetchBytes {
				r.send(peer, b)
				blocks, bytes = blocks+1, bytes+len(b.Bytes)
			}
		}
	case FetchSince:
		for _, b := range r.order.Since(uint64(m), fetchBytes) {
			r.sendBulk(peer, b)
			blocks, bytes = blocks+1, bytes+len(b.Bytes)
		}
	}
	throttle.Spend(now, time.Duration(blocks)*fetchBlockCost+time.Duration(bytes)*fetchByteCost)
}
