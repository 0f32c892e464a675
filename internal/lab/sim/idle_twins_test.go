package sim

import (
	"testing"
	"time"

	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

func TestALiarCannotKeepAnIdleGroupRunningRounds(t *testing.T) {
	knownbug.Expect(t, `rounds with nothing to do \(<nil>\)`)
	c := newCalm(t, 1, 100)
	const liar = 6
	c.keepDown(liar)
	c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	c.pay()
	c.play(time.Second)
	before := c.report(0).Round
	for range 200 {
		round := c.report(0).Round + 1
		c.show(c.seal(liar, round, 1, c.refs(round-1, 0, 1, 2, 3, 4, 5), &treasury.Payload{}), 0, 1, 2, 3, 4, 5)
		c.play(50 * time.Millisecond)
	}
	if rounds := c.report(0).Round - before; rounds > 50 {
		t.Errorf("the group ran %d rounds with nothing to do (%v)", rounds, c.Err)
	}
}
