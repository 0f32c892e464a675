package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/access"
	"quorate/internal/core/replica"
)

// streamed reads a signer's confirmations after a position, for as long as it has more.
func streamed(t *testing.T, r *replica.Replica, after uint64) (payments int, position uint64) {
	for more := true; more; {
		records, next, further, err := r.Confirmations(after, access.Everything)
		require.NoError(t, err)
		payments, after, more = payments+len(records), next, further
	}
	return payments, after
}

// playUntilLent takes steps that are shorter than most loans.
func (c *calm) playUntilLent(r *replica.Replica, lent bool) {
	for end := c.now + time.Second; r.Lent() != lent; c.play(time.Microsecond) {
		require.Less(c.t, c.now, end)
	}
}

func TestAStreamThatLagsWaitsForALoanAndMissesNothing(t *testing.T) {
	c, genesis := foundCalm(t, 1, 100)
	c.Seed = firstLoans
	for member := range 7 {
		c.addNode(member, genesis.Clone())
	}
	c.play(2 * time.Second)
	var r *replica.Replica
	for _, n := range c.nodes {
		if n.process.lendFrom() == 1 {
			r = n.process.replica
		}
	}
	from := r.Status().Position
	for range 3 {
		c.pay()
	}
	c.play(time.Second)
	r.TakeHeldUp()

	c.sendAmounts(50_000)
	c.playUntilLent(r, true)
	payments, position := streamed(t, r, from)
	require.Zero(t, payments, "only the plan has those records")
	require.False(t, r.TakeHeldUp(), "the loan is not over")

	c.playUntilLent(r, false)
	require.True(t, r.TakeHeldUp())
	payments, _ = streamed(t, r, position)
	require.GreaterOrEqual(t, payments, 3)
}
