package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/replica"
)

func (c *calm) keepPaying(d time.Duration) {
	for end := c.now + d; c.now < end; c.play(20 * time.Millisecond) {
		v := c.newRequest()
		v.amount = 50_000
		c.submit([]*version{v}, slices.Values([]int{6}))
	}
}

func TestASignerWhoseFeedTrailsTheOrderBecomesReady(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.ledger.keptBack = 5
	c.keepDown(0)
	c.nodes[0].feedLag = 400 * time.Millisecond
	c.keepPaying(500 * time.Millisecond)
	c.bringUp(0)
	c.keepPaying(3 * time.Second)
	if r := c.report(0); !r.Ready || !r.Signing || c.Err != nil {
		t.Errorf("it is %s (%s), and signs: %v (%v)", r.Phase, r.Detail, r.Signing, c.Err)
	}
}

func TestAFeedThatShowsNoEntriesCountsAsLostUntilItDoes(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.nodes[0].feedStuck = true
	c.pay()
	c.play(5 * time.Second)
	if r := c.report(0); r.LedgerConnected || len(r.Stalls) != 1 || r.Stalls[0].Cause != replica.NoLedgerHere {
		t.Errorf("with a stuck feed it is connected: %v, with the stalls %v", r.LedgerConnected, r.Stalls)
	}
	c.nodes[0].feedStuck = false
	c.play(3 * time.Second) // in which the ledger has no new entry
	if r := c.report(0); !r.LedgerConnected || len(r.Stalls) > 0 || c.Err != nil {
		t.Errorf("afterwards it is connected: %v, with the stalls %v (%v)", r.LedgerConnected, r.Stalls, c.Err)
	}
}
