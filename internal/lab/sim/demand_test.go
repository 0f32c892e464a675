package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

func newWithLongIdleDelay(t *testing.T, dead int) *calm {
	c := newCalm(t, 1, 100)
	for i, n := range c.nodes {
		n.process.replica.SetIdleDelay(replica.MaxIdleDelay)
		if i >= len(c.nodes)-dead {
			n.keptDown = true
			n.kill()
		}
	}
	c.pay()
	c.play(5 * time.Second)
	return c
}

// Three rounds order and sign a request, one gives its receipt, and one proves its confirmation.
func TestALoneRequestWaitsForFiveRoundsAndTheRestFollowAfterTheIdleDelay(t *testing.T) {
	for _, dead := range []int{0, 2} {
		c := newWithLongIdleDelay(t, dead)
		v, before := c.newRequest(), c.report(0).Round
		v.amount = 50_000
		c.submit([]*version{v}, slices.Values([]int{0}))
		var confirmed bool
		c.play(25 * time.Millisecond)
		c.nodes[0].call(func(p *process, now time.Time) {
			p.replica.Await(now, request.Refs(v.requester, v.id), request.Confirmed, func(r []request.Record, err error) {
				confirmed = err == nil && r[0].Proof.Source != nil
			})
		})
		c.play(replica.MaxIdleDelay / 2)
		if rounds := c.report(0).Round - before; !confirmed || rounds != 5 {
			t.Errorf("%d dead: confirmed %v after %d rounds (%v)", dead, confirmed, rounds, c.Err)
		}
		c.play(3 * replica.MaxIdleDelay)
		if s := c.nodes[0].process.replica.Treasury().Summary(); s.InFlight != 0 || s.Totals.Confirmed != 2 {
			t.Errorf("%d dead: the order never caught up: %+v", dead, s)
		}
	}
}
