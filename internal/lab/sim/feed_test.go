package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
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

// backlog has the ledger confirm more entries than a signer keeps, while only four are up.
func backlog(t *testing.T) *calm {
	c, genesis := foundCalm(t, 1, 1000)
	c.limits.FeedEntries = 4
	for member := range 7 {
		c.addNode(member, genesis.Clone())
	}
	c.pay()
	c.keepDown(4, 5, 6)
	for range 400 {
		c.ledger.deposits = c.mint(1, 1000, 1e6)
		c.ledger.mine()
	}
	c.play(time.Second)
	return c
}

func TestPaymentsDoNotWaitForABacklogOfDeposits(t *testing.T) {
	t.Parallel()
	c := backlog(t)
	c.bringUp(4)
	v := c.newRequest()
	v.amount = 50_000
	for end := c.now + time.Second; c.now < end && !v.paid; c.play(20 * time.Millisecond) {
		c.chase()
	}
	if applied := c.nodes[0].process.replica.Treasury().Position(); !v.paid || applied > 200 {
		t.Errorf("with the order at position %d, paid: %v\n%s", applied, v.paid, c.describe())
	}
	c.play(20 * time.Second)
	if !c.payEverything() || c.Err != nil {
		t.Errorf("it is never confirmed (%v):\n%s", c.Err, c.describe())
	}
}

func TestAnUnknownSpendBehindABacklogOfDepositsHaltsTheSigners(t *testing.T) {
	t.Parallel()
	c := backlog(t)
	c.check.restored = true
	c.keepDown(0, 1, 2, 3)
	foreign := c.ledger.entryAfter(c.ledger.pointAt(uint64(len(c.ledger.feed))), []bitcoin.TxID{{1}}, nil)
	c.ledger.feed = append(c.ledger.feed, foreign)
	c.bringUp(0, 1, 2, 3, 4)
	v := c.newRequest()
	for end := c.now + time.Second; c.now < end; c.play(20 * time.Millisecond) {
		c.chase()
	}
	for i := range 5 {
		if r := c.report(i); r.Phase != "halted" || v.paid {
			t.Errorf("signer %d is %s, and the group has paid: %v", i, r.Phase, v.paid)
		}
	}
}

// A mark that a restarted signer has forgotten matters only for the entries that paid something.
func TestStatusesDoNotWaitForABacklogOfDepositsAfterRestarts(t *testing.T) {
	t.Parallel()
	c := backlog(t)
	c.bringUp(4, 5, 6)
	v := c.newRequest()
	v.amount = 50_000
	for end := c.now + time.Second; c.now < end && !v.paid; c.play(20 * time.Millisecond) {
		c.chase()
	}
	var status request.Status
	c.nodes[0].call(func(p *process, now time.Time) {
		p.replica.Lookup(now, request.Refs(v.requester, v.id), func(records []request.Record, err error) {
			if err == nil {
				status = records[0].Status
			}
		})
	})
	c.playUntil(10*time.Second, func() bool { return status != request.Unknown })
	if position := c.nodes[0].process.replica.Treasury().Position(); status == request.Unknown || position > 200 || c.Err != nil {
		t.Errorf("the status is %v at position %d (%v)", status, position, c.Err)
	}
}

func TestRequestsAreAdmittedWhileAnOutagesDepositsAreApplied(t *testing.T) {
	t.Parallel()
	const entries = 300
	c := newCrowd(t, 1000)
	c.send(quiet, 1, time.Hour, 5000)
	c.play(time.Second)
	for range entries {
		c.ledger.deposits = c.mint(1000, 1000, 1e6)
		c.ledger.mine()
	}
	c.play(10 * time.Millisecond)
	c.send(loud, 20, time.Millisecond, 5000)
	plan := c.nodes[0].process.replica.Treasury()
	for end := c.now + time.Second; c.now < end && plan.Position() < entries*2/3; {
		c.play(time.Millisecond)
	}
	if c.Err != nil || plan.Requests() < 300 || plan.Position() >= entries {
		t.Errorf("%d are admitted with the order at position %d (%v)", plan.Requests(), plan.Position(), c.Err)
	}
}
