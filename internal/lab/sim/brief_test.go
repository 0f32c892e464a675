package sim

import (
	"testing"
	"time"

	"quorate/internal/core/replica"
)

func TestLargeEntriesAreReportedWholeOnceAndAlwaysApplied(t *testing.T) {
	const entries = 14
	for name, fault := range map[string]struct {
		begin func(*calm)
		whole int // reports, at most
	}{
		"all up":   {func(*calm) {}, entries},
		"two dead": {func(c *calm) { c.keepDown(5, 6); c.payFor(time.Second) }, entries},
		"two in the order read no ledger": {func(c *calm) {
			c.nodes[5].process.stream.ended, c.nodes[6].process.stream.ended = true, true
		}, 6 * entries},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 1, 1000)
			fault.begin(c)
			c.play(2 * time.Second)
			for range entries {
				c.ledger.deposit(c.mint(500, 1000, 1e6))
				c.play(time.Second)
				if applied := c.nodes[0].process.replica.Treasury().Position(); applied != uint64(len(c.ledger.feed)) || c.Err != nil {
					t.Fatalf("the order has applied %d of %d entries: %v", applied, len(c.ledger.feed), c.Err)
				}
			}
			if whole := c.wholeReports(); whole < entries || whole > fault.whole {
				t.Errorf("%d entries were reported whole %d times", entries, whole)
			}
		})
	}
}

func (c *calm) wholeReports() (n int) {
	for _, round := range c.rounds {
		for _, b := range round {
			for _, r := range b.Content.(*replica.Content).Payload.Reports {
				n += min(r.Deposits.Len(), 1)
			}
		}
	}
	return n
}
