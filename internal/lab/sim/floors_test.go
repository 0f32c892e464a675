package sim

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
)

func TestNodesWithoutAnEstimateSetAFloorAndAreNotBlamed(t *testing.T) {
	c := newCalm(t, 1, 100)
	for _, step := range []struct {
		without               int
		floor, estimate, want bitcoin.Amount
	}{{4, 1, 12, 12}, {7, 1, 3, 12}, {7, 20, 3, 20}, {4, 1, 3, 3}} {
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
