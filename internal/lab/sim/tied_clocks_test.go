package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

func TestTiedClocksAreNamedInTheAnswerAndInHealth(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100, func(c *charter.Charter) { c.Policy.VolumeLimit, c.Policy.VolumeWindow = 100_000, 2*time.Minute })
	c.Seed = 23 // so that each restart is a reboot
	c.keepDown(5, 6)
	c.sendAmounts(60_000)
	c.play(5 * time.Second)
	c.keepDown(3, 4)
	c.play(2 * time.Minute)
	c.bringUp(3, 4)
	c.play(15 * time.Second) // a briefer tie is left undecided
	v, n := c.newRequest(), c.nodes[4]
	v.amount = 60_000
	send := func() []replica.Stall {
		c.submit([]*version{v}, slices.Values([]int{n.index}))
		c.play(time.Second)
		return n.process.replica.Stalls(n.clock())
	}
	stalls, m := send(), c.group.Charter.Members
	require.Len(t, stalls, 1)
	require.Equal(t, replica.Clocks, stalls[0].Cause)
	require.Contains(t, stalls[0].Reason, "and not for "+m[3].Name+", "+m[4].Name)
	require.Contains(t, v.leftOpen, stalls[0].Reason)

	c.play(2 * time.Minute)
	require.Empty(t, send())
	require.NotContains(t, []request.Status{request.Unknown, request.Refused}, v.status)
	require.NoError(t, c.Err)
}

func TestAnIdleGroupEndsAReviewAfterAllItsClocksAreSetBack(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100, func(c *charter.Charter) {
		c.Policy.Controls = charter.Controls{ReviewAbove: 10_000, Delay: time.Minute}
	})
	c.Seed = 4e6 // so that the checks expect reviews
	require.False(t, c.reboots())
	setClocks := func(skew time.Duration) {
		for _, n := range c.nodes {
			n.setClock(skew)
		}
		c.play(5 * time.Second)
	}
	setClocks(time.Hour)
	c.sendAmounts(60_000)
	c.play(5 * time.Second)
	setClocks(0)
	c.play(45 * time.Second)
	require.Equal(t, 1, c.having(request.Pending))
	c.play(30 * time.Second)
	require.Equal(t, 1, c.having(request.Confirmed), "%v\n%s", c.Err, c.describe())
	require.NoError(t, c.Err)
}

func TestAStoppedSignersLastReadingHoldsUpNoReview(t *testing.T) {
	t.Parallel()
	for slow := 1; slow <= 2; slow++ {
		c := newCalm(t, 1, 100, func(c *charter.Charter) {
			c.Policy.Controls = charter.Controls{ReviewAbove: 10_000, Delay: time.Minute}
		})
		c.Seed = 4e6 // so that the checks expect reviews
		for _, n := range c.nodes[:slow] {
			n.setClock(-time.Hour)
		}
		c.play(5 * time.Second)
		c.sendAmounts(60_000)
		c.play(5 * time.Second)
		for _, n := range c.nodes[4+slow:] {
			n.kill()
		}
		c.play(50 * time.Second)
		require.Equal(t, 1, c.having(request.Pending))
		c.play(20 * time.Second)
		require.Equal(t, 1, c.having(request.Confirmed), "%v\n%s", c.Err, c.describe())
		require.NoError(t, c.Err)
	}
}

// The hosts come back an hour fast. Were its clocks not read while it is idle, the group would also lose the time before.
func TestARebootOfAnIdleGroupProlongsAReviewByLittleMoreThanItsDowntime(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100, func(c *charter.Charter) {
		c.Policy.Controls = charter.Controls{ReviewAbove: 10_000, Delay: 4 * time.Minute}
	})
	c.Seed = 4e6 // so that the checks expect reviews
	c.sendAmounts(60_000)
	c.play(3*time.Minute + 10*time.Second)
	require.Less(t, c.report(0).Epoch, uint64(50))
	for !c.reboots() {
		c.Seed++
	}
	for _, n := range c.nodes {
		n.kill()
		n.skew = time.Hour
	}
	c.play(20 * time.Second)
	for _, n := range c.nodes {
		n.start()
	}
	c.play(55 * time.Second)
	require.Equal(t, 1, c.having(request.Pending))
	c.play(10 * time.Second)
	require.Equal(t, 1, c.having(request.Confirmed), "%v\n%s", c.Err, c.describe())

	c.play(10 * time.Second)
	epoch := c.report(0).Epoch
	c.play(3 * time.Minute)
	require.Equal(t, epoch, c.report(0).Epoch, "no wait is open")
	require.NoError(t, c.Err)
}
