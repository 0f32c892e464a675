package sim

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/replica"
	"quorate/internal/identity/charter"
)

func TestNodesWithoutAnEstimateSetAFloorAndAreNotBlamed(t *testing.T) {
	c := newCalm(t, 1, 100)
	for _, step := range []struct {
		without               int
		floor, estimate, want bitcoin.Amount
	}{{4, 1, 12, 12}, {7, 1, 3, 12}, {7, 20, 3, 20}, {7, 1, 3, 12}, {4, 1, 3, 3}} {
		c.ledger.forgetEstimates(step.without, step.floor)
		c.ledger.advise(step.estimate)
		c.play(5 * time.Second)
		round := c.report(0).Round
		c.play(5 * time.Second)
		if has := c.nodes[0].process.replica.Treasury().Summary().FeeRate; has != step.want || c.report(0).Round != round {
			t.Errorf("%+v: the rate is %d, and %d more rounds ran", step, has, c.report(0).Round-round)
		}
		c.pay()
		c.play(20 * time.Second)
		c.wantWell("beside nodes without an estimate")
	}
}

// Only the floor changes, so that alone must wake the group.
func TestAnIdleGroupPaysOnceTheFloorFalls(t *testing.T) {
	c := newCalm(t, 1, 100, func(c *charter.Charter) { c.Policy.MaxFeeRate = 30 })
	c.ledger.floor = 40
	c.ledger.advise(60)
	c.play(5 * time.Second)
	v := c.newRequest()
	v.amount = 5_000_000
	c.chase()
	c.play(10 * time.Second)
	round := c.report(0).Round
	c.play(2 * time.Minute)
	c.wantCause(replica.BelowFloor)
	if s := c.nodes[0].process.replica.Treasury().Summary(); s.Waiting != 1 || s.Totals.Templates != 0 || c.report(0).Round != round {
		t.Fatalf("%d more rounds ran: %+v", c.report(0).Round-round, s)
	}
	c.ledger.floor = 30
	c.ledger.advise(60)
	c.play(5 * time.Second)
	c.wantWell("after the floor fell")
	if s := c.nodes[0].process.replica.Treasury().Summary(); s.Totals.Confirmed != 1 {
		t.Fatalf("%+v", s)
	}
}
