package sim

import (
	"testing"
	"time"

	"quorate/internal/core/group"
)

// Blocks past a gap can't be used before the history that they would delay, so the peer would ask for them again.
func TestAPeerGetsNoBlocksFromBeyondThoseThatWereDropped(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	const away = 6
	c.trickle(100 * time.Millisecond)
	left := c.report(away).Round
	c.nodes[away].keptDown = true
	c.nodes[away].kill()
	for c.report(0).Round < left+150 {
		c.trickle(20 * time.Millisecond)
	}
	p, top := c.nodes[0].process, c.report(0).Round
	answer := func(from uint64) (blocks int) {
		p.replica.Receive(p.clock(), away, group.FetchSince(from))
		out, err := p.replica.Advance(p.clock())
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range out.Send {
			if m.Peer == away && m.Bulk {
				blocks++
			}
		}
		return blocks
	}
	if old, recent := answer(left+10), answer(top-50); old > 0 || recent < 50*5 {
		t.Errorf("it sent %d blocks for rounds that are gone, and %d for the last 50", old, recent)
	}
}
