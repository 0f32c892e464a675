package sim

import (
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// A liar shows one signer 600 twins of the largest size, each named by a block that will never be
// complete. Whatever is stored comes back at the next start.
func TestBaitedTwinsStayOffTheDisk(t *testing.T) {
	c := newCalm(t, 1, 100)
	const liar, rounds, twins = 6, 12, 50
	c.nodes[liar].keptDown = true
	c.nodes[liar].kill()
	c.pay()
	c.play(time.Second)
	pad, empty, honest := c.padding(), &treasury.Payload{}, []int{0, 1, 2, 3, 4, 5}
	step := func() uint64 {
		r := c.report(0).Round + 1
		c.show(c.seal(liar, r, 0, c.refs(r-1, honest...), empty), honest...)
		c.play(50 * time.Millisecond)
		return r
	}
	for k := range uint64(rounds) {
		r := step()
		for i := range uint64(twins) {
			twin := c.seal(liar, r, i+1, c.refs(r-1, honest...), pad)
			far := r + 40 + k*twins%150 + i
			var parents []order.Ref
			for author := range 5 {
				parents = append(parents, order.Ref{Round: far - 1, Author: author})
			}
			c.show(c.seal(liar, far, 0, append(parents, twin.Ref), empty), 0)
			c.show(twin, 0)
		}
		c.play(time.Millisecond)
		for range 4 {
			step()
		}
		c.play(11 * time.Second) // the baits expire
	}
	stored := 0
	must(c.nodes[0].disk.Blocks.Read(0, func(_ uint64, record []byte) bool {
		stored += len(record)
		return true
	}))
	if !c.report(0).Twins.Has(liar) || stored > order.MaxPayload {
		t.Errorf("the log holds %d KiB; twins seen: %07b", stored>>10, c.report(0).Twins)
	}
	c.nodes[0].kill()
	c.nodes[0].start()
	c.nodes[5].keptDown = true // so the restarted signer is needed
	c.nodes[5].kill()
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid after the restart (%v):\n%s", c.Err, c.describe())
	}
}
