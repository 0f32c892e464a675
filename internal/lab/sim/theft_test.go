package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// More requests are held than signers take in at once.
func TestHeldRequestsKeepNoRoundsRunningAndSlowNobody(t *testing.T) {
	t.Parallel()
	c := crowd{newCalm(t, 1, 500, sharing(500, time.Hour))}
	c.limits.Unsubmitted = 100
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	thief := c.send(loud, 450, time.Hour, 5000)
	for range 3 {
		c.play(time.Second)
		c.followRunbook()
	}
	c.play(time.Second)
	policy := *c.rules().Policy
	policy.ShareUpTo, policy.ShareWait = 0, 0
	c.putToOperators(charter.Change{Action: charter.SetPolicy, Version: c.rules().Version, Policy: &policy})
	c.play(2 * time.Second)
	rounds := len(c.rounds)
	c.play(5 * time.Second)
	if c.Err != nil || c.rules().Paused || thief.count(request.Received) != 450 || len(c.ledger.accepted) > 0 || len(c.rounds) > rounds {
		t.Fatalf("%d rounds while all was held (%v)\n%s", len(c.rounds)-rounds, c.Err, c.describe())
	}
	const honest = 100
	for range honest {
		b := c.signBatch(lateKey, []*version{c.newRequest()})
		c.nodes[0].call(func(p *process, now time.Time) { p.replica.Submit(now, b, func([]request.Answer, error) {}) })
	}
	c.play(150 * time.Millisecond)
	if admitted := c.nodes[0].process.replica.Treasury().Requests() - 450; c.Err != nil || admitted != honest {
		t.Errorf("%d of %d were taken in (%v)", admitted, honest, c.Err)
	}
}

func TestACancelEndsTheWaitsForARequestAtEverySigner(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 500, sharing(500, time.Hour))
	c.Seed = 7 // one whose runbook cancels
	c.play(2 * time.Second)
	c.makeRequests(1)
	c.play(time.Second)
	loot, ended := c.clients.requests[len(c.clients.requests)-1], 0
	for _, n := range c.nodes[:c.size] {
		n.call(func(p *process, now time.Time) {
			p.replica.Await(now, request.Refs(loot.requester, loot.id), request.Confirmed, func(records []request.Record, err error) {
				if err == nil && records[0].Refusal == request.CodeCancelled {
					ended++
				}
			})
		})
	}
	for range 3 {
		c.followRunbook()
		c.play(time.Second)
	}
	for range 100 { // a sample of their proofs is checked
		c.read(c.nodes[0], loot)
	}
	if c.play(time.Second); c.Err != nil || ended != c.size || loot.refusal != request.CodeCancelled {
		t.Errorf("%d waits ended, and the request is %v (%v)", ended, loot.status, c.Err)
	}
}
