package treasury_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/uptime"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// clockwork is a group whose limit lets one payment through in a second, and whose members' clocks can be wrong.
type clockwork struct {
	*treasurytest.World
	off  [7]time.Duration
	down []int
	lie  func(member int, p *treasury.Payload) // or nil

	idled   time.Duration
	reboots [7]uint32
	booted  [7]time.Duration
}

func newClockwork(edits ...func(*charter.Charter)) *clockwork {
	w := newWorld(append(edits, limitTo(550_000, time.Second))...)
	w.SubmitAfter, w.ConfirmAfter = 3, 4
	return &clockwork{World: w}
}

func (c *clockwork) set(off time.Duration, members ...int) {
	for _, member := range members {
		c.off[member] = off
	}
}

// idle lets time pass on all clocks, with no epoch.
func (c *clockwork) idle(spell time.Duration) {
	for member := range c.off {
		c.off[member] += spell
	}
	c.idled += spell
}

// elapsed returns the true time.
func (c *clockwork) elapsed() time.Duration {
	return time.Duration(c.Epoch*treasurytest.EpochMillis)*time.Millisecond + c.idled
}

func (c *clockwork) reboot(members ...int) {
	for _, member := range members {
		c.reboots[member], c.booted[member] = c.reboots[member]+1, c.elapsed()
	}
}

// leap sets clocks while their hosts reboot, which looks to plan 6 like time passing.
func (c *clockwork) leap(off time.Duration, members ...int) {
	c.set(off, members...)
	c.reboot(members...)
}

// rush puts uptimes ahead, as liars can. So it seems to members whose virtual machines were frozen, too.
func (c *clockwork) rush(by time.Duration, members ...int) {
	for _, member := range members {
		c.booted[member] -= by
	}
}

func (c *clockwork) uptime(member int) uptime.Reading {
	return uptime.Reading{Boot: 1 + c.reboots[member], Millis: (c.elapsed() - c.booted[member]).Milliseconds()}
}

func (c *clockwork) wall(member int) time.Time {
	return time.UnixMilli(int64(c.Epoch * treasurytest.EpochMillis)).Add(24*time.Hour + c.off[member])
}

func (c *clockwork) run(epochs int) (out treasury.Outcome) {
	for range epochs {
		out = must(step(c.World, func(member int, p *treasury.Payload) bool {
			p.Clock, p.Uptime = c.wall(member).UnixMilli(), c.uptime(member)
			if c.lie != nil {
				c.lie(member, p)
			}
			return !slices.Contains(c.down, member)
		}))
		restart(c.World)
	}
	return out
}

// pay sends a new request until it is decided, or for ten epochs.
func (c *clockwork) pay() (a request.Answer) {
	const amount bitcoin.Amount = 500_000
	id := fmt.Sprint(c.Epoch)
	for turn := 0; turn == 0 || undecided(a) && turn < 10; turn++ {
		c.Withdraw(id, amount)
		a = c.run(1).Answers[0][0]
	}
	c.run(10)
	return a
}

func (c *clockwork) want(t *testing.T, when string, want request.Code) {
	t.Helper()
	if got := code(c.pay()); got != want {
		t.Errorf("%s, with clocks off by %v: %q instead of %q", when, c.off, got, want)
	}
}

func TestSteadyErrorsOfAnyClocksChangeNoWindow(t *testing.T) {
	for wrong := 1; wrong < 7; wrong++ {
		for _, off := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
			c := newClockwork()
			c.run(5)
			c.set(off, []int{6, 5, 4, 3, 2, 1}[:wrong]...)
			c.run(5)
			c.want(t, "at first", "")
			c.want(t, "within the window", request.CodeShortOfVolume)
			c.down = []int{1, 6}
			c.run(perSecond)
			c.want(t, "after it", "")
		}
	}
}

func TestMendingASlowClockOpensNoWindow(t *testing.T) {
	c := newClockwork()
	c.set(-10*time.Minute, 4, 5, 6)
	c.run(5)
	c.pay()
	c.set(0, 4)
	c.want(t, "within the window", request.CodeShortOfVolume)
}

func TestMendingThreeSlowClocksOpensNoWindowWithTwoSignersDown(t *testing.T) {
	c := newClockwork()
	c.run(5)
	c.down = []int{5, 6}
	c.set(-10*time.Minute, 0, 1, 2)
	c.run(5)
	c.want(t, "at first", "")
	c.set(0, 0, 1, 2)
	c.want(t, "within the window", request.CodeShortOfVolume)
}

func TestASlowClockThatMissedAPaymentCountsFromItsReturn(t *testing.T) {
	c := newClockwork()
	c.set(-10*time.Minute, 4)
	c.down = []int{4}
	c.pay()
	c.down = []int{5, 6}
	c.run(perSecond + 5)
	c.want(t, "a window after its return", "")
}

// The window passes in an idle spell. Member 4 has no reading of its own from before that.
func TestASlowClockThatMissedAPaymentLeavesNoRequestUndecided(t *testing.T) {
	c := newClockwork()
	c.set(-10*time.Minute, 4)
	c.down = []int{4}
	c.pay()
	c.idle(time.Minute)
	c.down = []int{5, 6}
	c.want(t, "after the window", "")
}

// jumped has five signers up, of whose clocks three leap a window ahead just after a payment.
func jumped() *clockwork {
	c := newClockwork()
	c.run(1)
	c.down = []int{5, 6}
	c.pay()
	c.rush(time.Hour, 0, 1, 2)
	return c
}

func TestClocksThatAreSetAheadLeaveNoRequestUndecided(t *testing.T) {
	size := func(threshold, members int) func(*charter.Charter) {
		return func(c *charter.Charter) { c.Threshold, c.Members = threshold, c.Members[:members] }
	}
	for ahead := 1; ahead <= 7; ahead++ {
		for name, c := range map[string]*clockwork{
			"5-of-7": newClockwork(), "2-of-3": newClockwork(size(2, 3)), "3-of-5": newClockwork(size(3, 5)), "a requester's limit": quotaClockwork(),
		} {
			c.down = []int{5, 6}
			c.want(t, name+" at first", "")
			c.set(time.Hour, []int{0, 1, 2, 3, 4, 5, 6}[:ahead]...)
			c.want(t, name+" within the window", request.CodeShortOfVolume)
			c.idle(time.Second)
			c.want(t, name+" after it", "")
		}
	}
}

// The same blocks would come if an hour had passed, and members 3 and 4 were liars. A refusal would then be false.
func TestThreeClocksOfFiveThatLeapLeaveNoRequestUndecided(t *testing.T) {
	c := jumped()
	a, m := c.pay(), c.Group.Charter.Members
	sides := fmt.Sprintf("it has for %s, %s, %s, and not for %s, %s", m[0].Name, m[1].Name, m[2].Name, m[3].Name, m[4].Name)
	if code(a) != request.CodeShortOfVolume || a.Err.Final() || !strings.HasSuffix(treasury.TiedClocks([]request.Answer{a}), sides) {
		t.Errorf("the answer is %v", a.Err)
	}
	wantStatus(t, c.World, a.ID, request.Unknown)
}

func quotaClockwork() *clockwork {
	c := &clockwork{World: newWorld(latestPlan, func(c *charter.Charter) {
		c.Policy.Requesters[0].Limits.VolumeLimit, c.Policy.VolumeWindow = 550_000, time.Second
	}), down: []int{5, 6}}
	c.SubmitAfter, c.ConfirmAfter = 3, 4
	return c
}

func TestTiedClocksLeaveNoRequestUndecidedForItsRequestersLimit(t *testing.T) {
	c := quotaClockwork()
	c.pay()
	c.rush(time.Hour, 0, 1, 2)
	c.want(t, "within the window", request.CodeShortOfVolume)
}

// Right clocks are not all read at once, and a client tries again by itself only if it is told to.
func TestABriefTieLeavesARequestUndecided(t *testing.T) {
	c := newClockwork()
	c.down = []int{5, 6}
	c.pay()
	c.rush(2*time.Second, 0, 1, 2)
	c.want(t, "within the window", request.CodeUndecided)
}

func TestTheTieBetweenClocksEnds(t *testing.T) {
	for name, end := range map[string]struct {
		do   func(*clockwork)
		want request.Code
	}{
		"with a sixth signer":   {func(c *clockwork) { c.down = c.down[1:] }, request.CodeShortOfVolume},
		"with the window's end": {func(c *clockwork) { c.run(perSecond) }, ""},
	} {
		c := jumped()
		require.NotEmpty(t, treasury.TiedClocks([]request.Answer{c.pay()}))
		end.do(c)
		a := c.pay()
		require.Equal(t, end.want, code(a), name)
		require.Empty(t, treasury.TiedClocks([]request.Answer{a}), name)
	}
}

// twoJumped is a group of three, all up, of whose clocks two leap a window ahead just after a payment.
func twoJumped() *clockwork {
	c := newClockwork(func(c *charter.Charter) { c.Threshold, c.Members = 2, c.Members[:3] })
	c.pay()
	c.rush(time.Hour, 0, 1)
	return c
}

// Its quorum is all three, so it has no spare signer to end the tie.
func TestTwoClocksOfThreeThatLeapLeaveNoRequestUndecided(t *testing.T) {
	twoJumped().want(t, "within the window", request.CodeShortOfVolume)
}

// All five are up. It takes four to admit a request, and three to refuse it.
func TestThreeClocksThatLeapInThreeOfFiveLeaveNoRequestUndecided(t *testing.T) {
	c := newClockwork(func(c *charter.Charter) { c.Threshold, c.Members = 3, c.Members[:5] })
	c.pay()
	c.rush(time.Hour, 0, 1, 2)
	c.want(t, "within the window", request.CodeShortOfVolume)
}

func TestTheTieAmongThreeClocksEnds(t *testing.T) {
	c := twoJumped()
	c.run(perSecond)
	c.want(t, "with the window's end", "")
}

func TestUnderPlan6AMendedClockEndsATie(t *testing.T) {
	for _, size := range [][3]int{{5, 7, 3}, {2, 3, 2}} {
		c := limitedForAnHour(6, func(c *charter.Charter) { c.Threshold, c.Members = size[0], c.Members[:size[1]] })
		c.down = []int{5, 6}
		c.pay()
		c.leap(2*time.Hour, allSeven[:size[2]]...)
		c.want(t, "at first", request.CodeShortOfVolume)
		c.set(0, 0)
		c.want(t, "with one clock mended", request.CodeVolumeLimit)
	}
}

// An hour passes in an idle spell, and the wall clocks of members 2 to 4 lose it.
func TestAClockThatWasMendedBacksNoRefusal(t *testing.T) {
	c := newClockwork()
	c.down = []int{5, 6}
	c.pay()
	c.idle(time.Hour)
	c.set(0, 2, 3, 4)
	c.Withdraw("small", 10_000) // so that the clocks come with votes
	c.run(15)
	c.set(time.Hour, 2)
	c.run(5)
	c.want(t, "while two are slow", "")
}

// Never more than one clock is wrong.
func TestLeapsThatWereUndoneOpenNoWindow(t *testing.T) {
	c := newClockwork()
	c.pay()
	for member := range 7 {
		c.set(time.Hour, member)
		c.run(2)
		c.set(0, member)
		c.run(2)
	}
	c.want(t, "within the window", request.CodeShortOfVolume)
}

func TestAClockThatIsSetBackKeepsTheTimeThatHasPassed(t *testing.T) {
	c := newClockwork()
	c.down = []int{5, 6}
	c.pay()
	c.run(perSecond / 2)
	c.set(-time.Hour, 0)
	c.run(perSecond / 2)
	c.want(t, "after the window", "")
}

// The newer amount's date is right, so only the older one shows that member 4 is behind it.
func TestAMemberThatMissedAnAmountDatedByFastClocksCountsFromItsReturn(t *testing.T) {
	c := newClockwork()
	c.down = []int{4}
	for _, off := range []time.Duration{time.Hour, 0} {
		c.set(off, 0, 1, 2, 3, 5, 6)
		c.run(2)
		c.Withdraw(fmt.Sprint(off), 100_000)
		c.run(10)
	}
	c.down = []int{5, 6}
	c.run(perSecond + 5)
	c.want(t, "a window after its return", "")
}

func TestClocksThatDipAndReturnFreeNoVolume(t *testing.T) {
	c := newClockwork()
	c.want(t, "at first", "")
	for _, off := range []time.Duration{-time.Hour, 0} {
		c.set(off, 0, 1, 2, 3, 4, 5, 6)
		c.run(3)
	}
	c.want(t, "after the dip", request.CodeShortOfVolume)
}

func TestAnIdleGroupNoticesThatItsFastClocksWereMended(t *testing.T) {
	c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))}
	c.idle(100 * time.Hour)
	c.Withdraw("a", 20_000)
	c.run(5)
	c.set(0, 0, 1, 2, 3, 4, 5, 6)
	if took := c.awaitReview(t); took > 3*time.Hour {
		t.Errorf("the wait takes %v", took)
	}
}

func TestClocksThatAreSetBackOpenNoWindow(t *testing.T) {
	c := newClockwork()
	c.down = []int{5, 6}
	c.want(t, "at first", "")
	c.set(-time.Hour, allSeven...)
	c.want(t, "within the window", request.CodeShortOfVolume)
}
