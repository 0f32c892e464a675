package sim

import (
	"testing"
	"time"

	"quorate/internal/core/replica"
)

// roundsIn counts the rounds of a second of payments.
func (c *calm) roundsIn() uint64 {
	before := c.report(0).Epoch
	c.payFor(time.Second)
	return c.report(0).Epoch - before
}

func TestSpareCPUShortensRoundsUnlessASignerLags(t *testing.T) {
	c := newCalm(t, 1, 1000)
	usual := c.roundsIn()
	for _, n := range c.nodes {
		n.process.replica.SetLoad(replica.Load{Strain: -1})
		n.process.replica.SetIdleDelay(c.idleDelay)
	}
	if quick := c.roundsIn(); quick < usual*3/2 {
		t.Errorf("%d rounds with CPU to spare, and %d without", quick, usual)
	}
	// At the quickest pace, its blocks would arrive below the order's floor.
	for peer := range c.nodes {
		c.net.links[6][peer].extra, c.net.links[peer][6].extra = 250*time.Millisecond, 250*time.Millisecond
	}
	c.payFor(time.Second)
	if rounds := c.roundsIn(); rounds > usual*5/4 || c.Err != nil {
		t.Errorf("%d rounds beside a slow signer, and %d at the usual pace (%v)", rounds, usual, c.Err)
	}
}

func TestAGroupOnCrowdedHostsPaysInFewRounds(t *testing.T) {
	c := newCalm(t, 1, 1000)
	usual := c.roundsIn()
	for _, pace := range []time.Duration{100 * time.Millisecond, 0} {
		for _, n := range c.nodes {
			n.process.replica.SetLoad(replica.Load{Strain: 1, Crowd: float64(pace / (16 * time.Millisecond))})
			n.process.replica.SetIdleDelay(c.idleDelay)
		}
		if rounds := c.roundsIn(); (rounds < usual/4) != (pace > 0) || c.Err != nil {
			t.Errorf("%d rounds at a crowded pace of %v, and %d before (%v)", rounds, pace, usual, c.Err)
		}
	}
}
