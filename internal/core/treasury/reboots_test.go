package treasury_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// rest lets time pass as in an idle group, which runs epochs only when a member must have its clocks read. It returns how often.
func (c *clockwork) rest(spell time.Duration) (readings int) {
	for end := c.elapsed() + spell; ; readings++ {
		next := end - c.elapsed()
		for member := range c.Group.Charter.Size() {
			if at, awaited := c.LastReading(member).NextDue(c.wall(member), c.uptime(member)); awaited && !slices.Contains(c.down, member) {
				next = min(next, at.Sub(c.wall(member)))
			}
		}
		if c.idle(next); c.elapsed() >= end {
			return readings
		}
		c.run(1)
	}
}

func (c *clockwork) upgrade() {
	for c.Speaks = treasury.Version; c.Version() < treasury.Version || c.Busy(); {
		c.run(1)
	}
}

// underEitherLimit runs a test with an hour's window, of the policy's limit and of the requester's own.
func underEitherLimit(t *testing.T, plan int, test func(*testing.T, *clockwork)) {
	t.Run("policy", func(t *testing.T) { test(t, limitedForAnHour(plan)) })
	t.Run("requester", func(t *testing.T) {
		test(t, limitedForAnHour(plan, func(c *charter.Charter) { c.Policy.VolumeLimit, c.Policy.Requesters[0].Limits.VolumeLimit = 0, 550_000 }))
	})
}

// bootSlow has three hosts come back with clocks that are behind.
func (c *clockwork) bootSlow() {
	for member, behind := range []time.Duration{time.Hour, 2 * time.Hour, 20 * time.Hour} {
		c.leap(c.idled-behind, member)
	}
	c.run(2)
}

func TestHostsThatBootedWithSlowClocksHoldUpNoPayment(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		c.pay()
		c.rest(90 * time.Minute)
		c.bootSlow()
		c.want(t, "after the window", "")
	})
}

// The hosts were off for longer than the window, and nothing can show that.
func TestHostsThatBootedWithSlowClocksBackNoRefusal(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		c.pay()
		c.idle(90 * time.Minute)
		c.bootSlow()
		a := c.pay()
		require.Equal(t, request.CodeShortOfVolume, code(a))
		wantStatus(t, c.World, a.ID, request.Unknown)
		c.set(c.idled, 0, 1, 2)
		c.want(t, "once they are mended", request.CodeShortOfVolume)
		c.rest(time.Hour)
		c.want(t, "a window after the reboots", "")
		c.want(t, "within the next window", request.CodeShortOfVolume)
	})
}

// Each host comes back with the time at which it stopped, so the new amount seems to be as old as the first.
func TestANewAmountMakesNoneFromBeforeARebootBackARefusal(t *testing.T) {
	c := limitedForAnHour(treasury.Version)
	c.pay()
	c.idle(90 * time.Minute)
	c.leap(0, allSeven...)
	c.run(2)
	c.idle(2100 * time.Millisecond) // past the error of a shared start, and within the same slice of the window
	c.Withdraw("small", 10_000)
	c.run(15)
	wantStatus(t, c.World, "small", request.Confirmed)
	c.want(t, "long after the first payment", request.CodeShortOfVolume)
}

func TestHostsThatAllBootFastEndNoWait(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		c.pay()
		c.leap(2*time.Hour, allSeven...)
		c.want(t, "within the window", request.CodeShortOfVolume)
	})
	c := pendingForAnHour(treasury.Version)
	c.leap(2*time.Hour, allSeven...)
	c.run(5)
	require.Equal(t, time.Hour, c.awaitReview(t).Round(time.Minute))
}

func TestTwoRebootsChangeNoVerdict(t *testing.T) {
	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		c.pay()
		c.idle(59 * time.Minute)
		c.leap(0, 1, 2)
		c.want(t, "within the window", request.CodeShortOfVolume)
		c.idle(time.Minute)
		c.want(t, "after it", "")
	})
}

func TestARebootCostsAWaitItsDowntimeAndAMinuteAtMost(t *testing.T) {
	const downtime = 10 * time.Minute
	reboot := func(c *clockwork) {
		c.rest(40*time.Minute + 30*time.Second)
		c.idle(downtime)
		c.reboot(allSeven...)
		c.run(1)
	}
	c := pendingForAnHour(treasury.Version)
	reboot(c)
	require.Equal(t, 20*time.Minute, c.awaitReview(t).Round(time.Second*10))
	require.Zero(t, c.rest(time.Hour), "no wait is open")

	underEitherLimit(t, treasury.Version, func(t *testing.T, c *clockwork) {
		require.Zero(t, c.rest(time.Hour), "no wait is open")
		c.pay()
		reboot(c)
		require.InDelta(t, 20, c.rest(2*time.Hour), 1, "the readings end with the window")
		c.want(t, "after the window", "")
	})
}

func TestWaitsRunOnFromPlan6(t *testing.T) {
	c := pendingForAnHour(6)
	c.idle(20 * time.Minute)
	c.upgrade()
	require.InDelta(t, 10, c.rest(10*time.Minute), 1)
	require.Equal(t, 30*time.Minute, c.awaitReview(t).Round(time.Minute))

	underEitherLimit(t, 6, func(t *testing.T, c *clockwork) {
		c.pay()
		require.Zero(t, c.rest(20*time.Minute), "plan 6 asks for no readings")
		c.upgrade()
		require.InDelta(t, 39, c.rest(39*time.Minute), 1)
		c.want(t, "within the window", request.CodeShortOfVolume)
		c.idle(time.Minute)
		c.want(t, "after it", "")
	})
}

func TestTheUpgradeFindsTheWindowOfASleepingTreasury(t *testing.T) {
	c := &clockwork{World: groupUnder(6, 600, limitTo(550_000, time.Hour))}
	depositCoins(c.World, 1, 1, 1e6)
	c.Send(request.Withdrawal{Treasury: 1, ID: "a", Script: payout("", 0).Script, Amount: 500_000})
	c.run(30)
	c.upgrade()
	require.InDelta(t, 60, c.rest(2*time.Hour), 1)
}

// Plan 6 would have taken the error off again once the clocks were mended.
func TestTheUpgradeTakesBackWhatRebootsGainedUnderPlan6(t *testing.T) {
	c := pendingForAnHour(6)
	c.leap(50*time.Minute, allSeven...)
	c.run(5)
	c.upgrade()
	c.set(0, allSeven...)
	require.Equal(t, time.Hour, c.awaitReview(t).Round(time.Minute))

	underEitherLimit(t, 6, func(t *testing.T, c *clockwork) {
		c.pay()
		c.idle(90 * time.Minute)
		c.bootSlow()
		c.upgrade()
		c.want(t, "after the window", request.CodeShortOfVolume)
		c.rest(time.Hour)
		c.want(t, "a window after the reboots", "")
	})
}
