package treasury_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

func TestTheBooksRecoverFromThreeFastClocks(t *testing.T) {
	w := newWorld()
	ahead(w, 24*time.Hour, 3)
	w.Step()
	answer(w, "a", 5000)
	w.Settle(100)
	if r := must(w.Lookup(requester, "a")); r.ReceivedAt > request.TimeOf(w.Time().Add(time.Hour)) {
		t.Errorf("the clocks are mended, and a new request is dated a day ahead: %d", r.ReceivedAt)
	}
}

// After each idle spell, three members report a deposit before any other is heard.
func TestTheBooksGoByMostClocks(t *testing.T) {
	for name, group := range map[string]struct{ fast, slow, down []int }{
		"all are right":              {},
		"the reporters are fast":     {fast: []int{0, 1, 2}},
		"others are fast":            {fast: []int{4, 5, 6}},
		"others are slow":            {slow: []int{4, 5, 6}},
		"two down":                   {down: []int{5, 6}},
		"two down, and two are slow": {slow: []int{3, 4}, down: []int{5, 6}},
		"one down, three are fast":   {fast: []int{0, 1, 2}, down: []int{6}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &clockwork{World: groupUnder(treasury.Version, 1)}
			c.set(10*time.Hour, group.fast...)
			c.set(-10*time.Hour, group.slow...)
			c.run(5)
			for spell := range 3 {
				c.idle(time.Hour)
				c.Deposit(1e6)
				c.Send(request.Withdrawal{ID: fmt.Sprint(spell), Cancel: true})
				c.down = []int{3, 4, 5, 6}
				c.run(1)
				c.down = group.down
				c.run(70)
				now := request.TimeOf(time.UnixMilli(0).Add(time.Duration(25+spell) * time.Hour))
				s := must(c.First().Statement(treasury.Period{To: now + 120, Until: c.Cursor()}, 10))
				require.Len(t, s.Rows, spell+1)
				require.InDelta(t, int(now), int(s.Rows[spell].ConfirmedAt), 5)
				require.InDelta(t, int(now), int(must(c.Lookup(requester, fmt.Sprint(spell))).ReceivedAt), 5)
				require.False(t, s.Final || c.Busy())
			}
		})
	}
}

// wantDated checks that the only deposit was dated when the clocks were right, within a few seconds.
func (c *clockwork) wantDated(t *testing.T) {
	t.Helper()
	rows := must(c.First().Statement(treasury.Period{Until: c.Cursor()}, 10)).Rows
	require.Len(t, rows, 1)
	require.InDelta(t, int(request.TimeOf(time.UnixMilli(0).Add(24*time.Hour+c.elapsed()))), int(rows[0].ConfirmedAt), 5)
	require.False(t, c.Busy() || c.ChecksTime())
}

// reportedByThree has a deposit's reports be the only blocks after an idle spell, in which some clocks have stood still.
func reportedByThree(plan int, stopped ...int) *clockwork {
	c := &clockwork{World: groupUnder(plan, 1)}
	c.run(5)
	c.idle(time.Hour)
	c.set(0, stopped...)
	c.Deposit(1e6)
	c.down = []int{3, 4, 5, 6}
	c.run(1)
	return c
}

func TestSlowReportersDateNoDepositBeforeAnIdleSpell(t *testing.T) {
	for name, group := range map[string]struct{ stopped, down []int }{
		"one":               {stopped: []int{2}},
		"all three":         {stopped: []int{0, 1, 2}},
		"two, with two off": {stopped: []int{1, 2}, down: []int{5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			c := reportedByThree(treasury.Version, group.stopped...)
			require.True(t, c.Busy() && c.ChecksTime())
			c.down = group.down
			c.run(70)
			c.wantDated(t)
		})
	}
}

func TestAnEntryThatAQuorumReportsNeedsNoVotes(t *testing.T) {
	c := &clockwork{World: groupUnder(treasury.Version, 1), down: []int{5, 6}}
	c.run(5)
	before := c.Vote()
	c.Deposit(1e6)
	c.run(1)
	require.Equal(t, before, c.Vote())
	c.wantDated(t)
}

// Plan 6 keeps no reporters' names once it has vouched for an entry.
func TestAnEntryThatWaitedUnderPlan6IsDatedAfterTheUpgrade(t *testing.T) {
	c := reportedByThree(6)
	require.True(t, c.ChecksTime())
	c.Speaks, c.down = treasury.Version, nil
	c.lie = func(member int, p *treasury.Payload) {
		if member > 2 { // its block is from before the idle spell
			p.Vote, p.Clock = treasury.Vote{}, p.Clock-time.Hour.Milliseconds()
		}
	}
	c.run(1)
	c.lie = nil
	require.Empty(t, must(c.First().Statement(treasury.Period{Until: c.Cursor()}, 10)).Rows)
	c.upgrade()
	c.wantDated(t)
}

// heardLate has a request and a deposit come after an idle spell, in which three clocks went wrong. Two of the four
// right ones are heard only after so many epochs. It returns by how many seconds each is misdated.
func heardLate(off time.Duration, epochs int) (requestOff, depositOff int) {
	c := &clockwork{World: groupUnder(treasury.Version, 1)}
	c.run(5)
	c.idle(time.Hour)
	c.set(c.idled+off, 0, 1, 2)
	c.Deposit(1e6)
	c.Send(request.Withdrawal{ID: "a", Cancel: true})
	c.down = []int{5, 6}
	c.run(epochs)
	c.down = nil
	c.run(10)
	now := int(request.TimeOf(time.UnixMilli(0).Add(25 * time.Hour)))
	rows := must(c.First().Statement(treasury.Period{Until: c.Cursor()}, 10)).Rows
	return int(must(c.Lookup(requester, "a")).ReceivedAt) - now, int(rows[0].ConfirmedAt) - now
}

func TestThreeWrongClocksAmongTheFirstFiveMisdateNothing(t *testing.T) {
	for _, off := range []time.Duration{-10 * time.Hour, -time.Hour, -30 * time.Minute, 10 * time.Hour} {
		for _, epochs := range []int{1, 4, 7} {
			requestOff, depositOff := heardLate(off, epochs)
			require.InDelta(t, 0, requestOff, 5, "off by %v, for %d epochs", off, epochs)
			require.InDelta(t, 0, depositOff, 5, "off by %v, for %d epochs", off, epochs)
		}
	}
}

// No wait could do more than move these lines: see journal/three-wrong-clocks-of-five.md.
func TestThreeWrongClocksMisdateOnlyIfTwoRightOnesComeAfterTheWait(t *testing.T) {
	for off, missed := range map[time.Duration]int{-time.Hour: 8, time.Hour: 63} { // they are silent in their 64th epoch
		for late := 1; late <= missed+3; late++ {
			want := 0
			if late > missed {
				want = int(off.Seconds())
			}
			requestOff, depositOff := heardLate(off, late)
			require.Equal(t, []int{want, want}, []int{requestOff, depositOff}, "off by %v, for %d epochs", off, late)
		}
	}
}

// The blocks are those that three slow clocks and two right ones would send, so the wait for the others must end.
func TestTwoFastClocksAndTwoDeathsDelayADateOnlyBriefly(t *testing.T) {
	c := &clockwork{World: groupUnder(treasury.Version, 1)}
	c.run(5)
	c.set(time.Hour, 3, 4)
	c.Deposit(1e6)
	c.down = []int{5, 6}
	c.run(10)
	c.wantDated(t)
}

// slowly runs epochs that take 200 ms each.
func (c *clockwork) slowly(epochs int) {
	for range epochs {
		c.idle(195 * time.Millisecond)
		c.run(1)
	}
}

// Signers 5 and 6 were last heard before an idle spell, and the other five are split, three against two.
func TestACheckOnSlowLinksLastsThreeSeconds(t *testing.T) {
	for name, group := range map[string]struct {
		fast, slow, rushing []int
		back                bool
	}{
		"two are dead, and two are slow":          {slow: []int{3, 4}},
		"two are late, and three are fast":        {fast: []int{0, 1, 2}, back: true},
		"the same, and two lie about the seconds": {fast: []int{0, 1, 2}, rushing: []int{0, 1}, back: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := &clockwork{World: groupUnder(treasury.Version, 1)}
			c.run(5)
			c.idle(time.Hour)
			c.set(10*time.Hour, group.fast...)
			c.set(-10*time.Hour, group.slow...)
			c.Deposit(1e6)
			c.down = []int{5, 6}
			for range 15 {
				c.rush(time.Minute, group.rushing...)
				c.slowly(1)
				require.True(t, c.ChecksTime())
			}
			if group.back {
				c.down = nil
			}
			c.slowly(5)
			c.wantDated(t)
		})
	}
}
