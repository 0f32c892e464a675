package treasury_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// awaitReview lets time pass as in an idle group, which runs epochs only when a member's alarm is due. It returns how
// long request 1 stays pending.
func (c *clockwork) awaitReview(t *testing.T) (passed time.Duration) {
	t.Helper()
	for alarms := 0; must(c.Request(1)).Status == request.Pending; alarms++ {
		var spells []time.Duration
		for member := range c.Group.Charter.Size() {
			if at, awaited := c.Alarm(member).Due(c.wall(member), c.uptime(member)); awaited && !slices.Contains(c.down, member) {
				spells = append(spells, max(at.Sub(c.wall(member)), 0))
			}
		}
		if len(spells) == 0 || alarms == 50 || c.Busy() {
			t.Fatalf("after %d alarms, %d members have one, and the group is busy: %t", alarms, len(spells), c.Busy())
		}
		passed += slices.Min(spells)
		c.idle(slices.Min(spells))
		c.run(5)
	}
	return passed
}

// Some clocks are wrong when a request becomes pending, and any of them are set right later.
func TestAReviewTakesItsTimeWhicheverClocksAreMended(t *testing.T) {
	const wait, right = 24 * time.Hour, 500 * 24 * time.Hour
	for seed := range uint64(*seeds * 5) {
		rng := rand.New(rand.NewPCG(seed, 5))
		c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(wait*time.Duration(rng.IntN(2))))}
		wrong, off := rng.Perm(7)[:1+rng.IntN(7)], []time.Duration{time.Hour, 2 * wait, 400 * wait}[rng.IntN(3)]
		if rng.IntN(2) == 0 {
			off = -off
		}
		c.idle(right)
		c.set(right+off, wrong...)
		c.run(3)
		c.down = []int{5, 6}[:rng.IntN(3)]
		c.Withdraw("a", 20_000)
		c.run(70) // after which the absent are silent
		c.down = c.down[:rng.IntN(len(c.down)+1)]
		before, mended := time.Duration(rng.IntN(3))*wait/4, wrong[:rng.IntN(len(wrong)+1)]
		c.set(right, mended...)
		c.idle(before)
		c.run(5)
		if passed := before + c.awaitReview(t); passed < wait-time.Second || passed > wait+time.Second {
			t.Errorf("seed %d: with clocks %v off by %v, %v mended and %v down, the wait takes %v", seed, wrong, off, mended, c.down, passed)
		}
	}
}

// reviewAfterMending returns how long a review of an hour takes, if it begins with clocks that are off by so many hours.
// Those who are away have been so for days. Then all clocks are mended, they return, and others leave.
func reviewAfterMending(t *testing.T, hours [7]int, away, leaving []int) time.Duration {
	t.Helper()
	const right = 100 * time.Hour
	c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))}
	c.run(3)
	c.down = away
	for member, off := range hours {
		c.set(right+time.Duration(off)*time.Hour, member)
	}
	c.run(3)
	c.Withdraw("a", 20_000)
	c.run(5)
	c.set(right, 0, 1, 2, 3, 4, 5, 6)
	c.down = leaving
	c.run(5)
	return c.awaitReview(t).Round(time.Minute)
}

func TestOneRightClockAtItsStartKeepsAReviewWhole(t *testing.T) {
	for name, c := range map[string]struct {
		hours         [7]int
		away, leaving []int
	}{
		"three slow, two away":           {[7]int{-2, -2, -2}, []int{5, 6}, nil},
		"and the right ones leave":       {[7]int{-2, -2, -2}, []int{5, 6}, []int{3, 4}},
		"four slow, one away":            {[7]int{-2, -2, -2, -2}, []int{6}, nil},
		"three slow, two fast":           {[7]int{-2, -2, -2, 5, 5}, nil, nil},
		"three slow, one fast, two away": {[7]int{-2, -2, -2, 5}, []int{5, 6}, nil},
		"two fast ones leave":            {[7]int{5, 9000}, []int{5, 6}, []int{0, 1}},
		"right ones change places":       {[7]int{}, []int{5, 6}, []int{0, 1}},
	} {
		if took := reviewAfterMending(t, c.hours, c.away, c.leaving); took != time.Hour {
			t.Errorf("%s: the wait takes %v", name, took)
		}
	}
}

func TestAReviewThatOnlySlowClocksBeganTakesItsTime(t *testing.T) {
	if took := reviewAfterMending(t, [7]int{-2, -2, -2, -2, -2}, []int{5, 6}, []int{3, 4}); took != time.Hour {
		t.Errorf("the wait takes %v", took)
	}
}

// wantWholeReview begins a review with three slow clocks and some that are slightly fast, and then mends them all.
func wantWholeReview(t *testing.T, fast ...int) {
	t.Helper()
	const right = 100 * time.Hour
	c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))}
	c.set(right, 3, 4, 5, 6)
	c.set(right-2*time.Hour, 0, 1, 2)
	c.set(right+30*time.Second, fast...)
	c.run(3)
	c.Withdraw("a", 20_000)
	c.run(5)
	c.set(right, 0, 1, 2, 3, 4, 5, 6)
	c.run(5)
	if took := c.awaitReview(t).Round(time.Minute); took != time.Hour {
		t.Errorf("the wait takes %v", took)
	}
}

func TestMendingSlowClocksAndSlightlyFastOnesShortensNoReview(t *testing.T) { wantWholeReview(t, 3, 4) }

func TestMendingClocksOfWhichNoneWasRightShortensNoReview(t *testing.T) {
	wantWholeReview(t, 3, 4, 5, 6)
}

func TestClocksThatReturnLessThanHalfwayShortenNoReview(t *testing.T) {
	const right = 100 * time.Hour
	all := []int{0, 1, 2, 3, 4, 5, 6}
	c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))}
	c.set(right, all...)
	c.Withdraw("a", 20_000)
	for _, behind := range []time.Duration{0, 24 * time.Hour, 17 * time.Hour} {
		c.set(right-behind, all...)
		c.run(5)
	}
	if took := c.awaitReview(t).Round(time.Minute); took != time.Hour {
		t.Errorf("the wait takes %v", took)
	}
}

func TestTheUpgradeRestartsAReviewThatFastClocksMisdated(t *testing.T) {
	w := groupUnder(5, 1, reviewing(time.Second))
	depositCoins(w, 0, 1, 1e6)
	w.Withdraw("a", 20_000)
	for range 5 {
		ahead(w, time.Hour, 7)
	}
	runFor(w, 2*perSecond)
	wantStatus(t, w, "a", request.Pending)
	switchPlan(w)
	runFor(w, 2*perSecond)
	wantAllPaid(t, w)
	wantStatus(t, w, "a", request.Confirmed)
}

// The clocks may have been fast at first. They then fall behind and return, some at a time or all together.
func TestClocksThatDipAndReturnShortenNoReview(t *testing.T) {
	const right = 1000 * time.Hour
	all := []int{0, 1, 2, 3, 4, 5, 6}
	for seed := range uint64(*seeds) {
		rng := rand.New(rand.NewPCG(seed, 6))
		c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))}
		c.set(right+time.Duration(rng.IntN(2))*right, all...)
		c.Withdraw("a", 20_000)
		c.run(5)
		for range 8 {
			c.set(right, all...)
			c.run(3)
			for steps, dip := 1+rng.IntN(6), time.Duration(0); steps > 0; steps-- {
				dip += time.Duration(2+rng.IntN(100)) * time.Hour
				c.set(right-dip, rng.Perm(7)[rng.IntN(5):]...)
				c.run(3)
			}
		}
		c.set(right, all...)
		c.run(3)
		if took := c.awaitReview(t).Round(time.Minute); took != time.Hour {
			t.Errorf("seed %d: the wait takes %v", seed, took)
		}
	}
}

func TestClocksThatReturnShortOfTheirStartShortenNoReview(t *testing.T) {
	for _, short := range []time.Duration{20 * time.Second, 50 * time.Minute} {
		c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))}
		c.Withdraw("a", 20_000)
		for _, off := range []time.Duration{0, -2 * time.Hour, -short} {
			c.set(off, 0, 1, 2, 3, 4, 5, 6)
			c.run(5)
		}
		if took := c.awaitReview(t).Round(time.Minute); took != time.Hour {
			t.Errorf("%v short, the wait takes %v", short, took)
		}
	}
}
