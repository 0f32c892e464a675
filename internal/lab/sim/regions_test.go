package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/replica"
)

const farHop = 40 * time.Millisecond

// newRegions puts signers 0 to 2 in one region, and the others in two more, of which one is down.
func newRegions(t *testing.T) *calm {
	c := newCalm(t, 1, 1000)
	region := func(signer int) int { return max(signer-1, 0) / 2 }
	for from := range c.nodes {
		for to := range c.nodes {
			if region(from) != region(to) {
				c.net.links[from][to].delay = farHop
			}
		}
	}
	c.keepDown(5, 6)
	return c
}

func (c *calm) trickle(d time.Duration) {
	for end := c.now + d; c.now < end; c.play(10 * time.Millisecond) {
		v := c.newRequest()
		v.amount = 50_000
		c.submit([]*version{v}, slices.Values([]int{0}))
	}
}

// Left alone, each region would make two blocks at once, and then none for a round trip.
func TestTwoRegionsMakeTheirBlocksEvenly(t *testing.T) {
	c := newRegions(t)
	c.trickle(2 * time.Second)
	var longest time.Duration
	round, at := c.report(0).Latest[0], c.now
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if latest := c.report(0).Latest[0]; from.member == 0 && latest > round {
			round, at, longest = latest, c.now, max(longest, c.now-at)
		}
		return m
	})
	c.trickle(time.Second)
	if longest == 0 || longest > farHop*3/2 {
		t.Errorf("signer 0 made no block for %v", longest)
	}
}

func TestNoticesAloneProveAConfirmationBetweenRegions(t *testing.T) {
	c := newRegions(t)
	c.ledger.interval = time.Hour
	c.trickle(time.Second)
	c.play(2 * time.Second)
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if _, notice := m.(replica.Notice); !notice {
			return nil
		}
		return m
	})
	for _, n := range c.nodes[:5] { // each makes a block, and can make no other
		c.readBalance(n)
	}
	c.play(farHop)
	c.ledger.mine()
	c.play(2 * farHop)
	records, _, _, err := c.nodes[0].process.replica.Confirmations(c.nodes[0].process.replica.Treasury().Position(), access.Everything)
	if err != nil || len(records) == 0 || records[0].Proof.Source == nil {
		t.Errorf("%d confirmations have a proof (%v):\n%s", len(records), err, c.describe())
	}
}
