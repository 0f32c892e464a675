package sim

import (
	"testing"
	"time"

	"quorate/internal/server/peer"
)

// stumble keeps the rounds going for two seconds, with reads at these signers, and returns their mean length.
// Every 200 ms two signers hear nothing for a moment, so that they skip rounds.
func (c *calm) stumble(readers ...int) time.Duration {
	round, began := c.report(readers[0]).Round, c.now
	for i := range 100 {
		for deaf := 0; deaf < 2 && i%10 == 0; deaf++ {
			to, until := c.rng.IntN(c.size), c.now+c.between(10*time.Millisecond, 60*time.Millisecond)
			for from := range c.size {
				c.net.links[from][to].busyUntil[peer.Live] = until
			}
		}
		c.readBalance(c.nodes[readers[i%len(readers)]])
		c.play(20 * time.Millisecond)
	}
	return (c.now - began) / time.Duration(max(c.report(readers[0]).Round-round, 1))
}

// Two pairs of signers can come to make only every other round, in turn. Nobody may linger for the blocks that they skip.
func TestTwoSignersWithFewLinksDoNotLengthenTheRounds(t *testing.T) {
	for _, pattern := range []string{"3-0 3-1 3-2 3-5 4-1 4-2 4-3 4-6", "3-1 3-5 3-6 4-0 4-1 4-2 4-3 4-6"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			c, linked := newCalm(t, 1, 2000), []int{0, 1, 2, 5, 6}
			c.net.jitter = 100
			usual := c.stumble(linked...)
			c.sever(pattern)
			for range 6 {
				if took := c.stumble(linked...); took > 3*usual || c.Err != nil {
					t.Fatalf("rounds went from %v to %v of simulated time (%v)", usual, took, c.Err)
				}
			}
		})
	}
}
