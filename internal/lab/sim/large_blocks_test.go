package sim

import (
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/lab/knownbug"
)

// longestReadBesideLateLiars has two liars support as few blocks as they may, on uneven links of up to 80 ms. They
// reach some peers late, and sign no twin. It returns the longest that one honest signer took for an ordered read.
func longestReadBesideLateLiars(t *testing.T, seed uint64, large bool) (longest time.Duration) {
	c := newCalm(t, seed, 100)
	for from := range maxNodes {
		for to := range maxNodes {
			c.net.links[from][to].delay = c.between(4*time.Millisecond, 80*time.Millisecond)
		}
	}
	for _, n := range c.nodes[5:] {
		n.corrupt([]lie{oddParents}, stonewall{})
		for to := range maxNodes {
			c.net.links[n.index][to].delay = pick(c.world, time.Millisecond, 200*time.Millisecond)
		}
	}
	if large {
		c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
			if b, ok := m.(*order.Block); ok && b.Author >= 5 {
				b.Decoded = max(b.Decoded, order.MaxPayload) // it only counts as large
			}
			return m
		})
	}
	since := c.now
	var read func(time.Time)
	read = func(now time.Time) {
		p := c.nodes[0].process
		p.replica.Read(now, func(*plan.View) error { return nil }, func(err error) {
			if longest = max(longest, c.now-since); p.answers(err) {
				since = c.now
			}
			p.after(time.Millisecond, read)
		})
	}
	c.nodes[0].process.after(0, read)
	if c.play(30 * time.Second); c.Err != nil {
		t.Fatal(c.Err)
	}
	return longest
}

// A signer whose quorum brings over an allowance of late blocks waits 500 ms for lighter ones, which only a liar may have.
func TestLargeLateBlocksWithoutTwinsSlowReadsLittle(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "beside large blocks, the slowest reads took")
	const worlds = 8
	var small, large time.Duration
	for seed := range uint64(worlds) {
		small += longestReadBesideLateLiars(t, seed, false) / worlds
		large += longestReadBesideLateLiars(t, seed, true) / worlds
	}
	if large > small*3/2 {
		t.Errorf("beside large blocks, the slowest reads took %v on average, and beside small ones %v", large, small)
	}
}
