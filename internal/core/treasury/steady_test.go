package treasury_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/uptime"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// A tempest is a group in which anything happens to the clocks.
type tempest struct {
	*clockwork
	rng       *rand.Rand
	liars     []int
	mayReboot bool
	heardAt   [7]time.Duration // the true time of the member's last block
	rebooted  [7]bool          // since then
	gaps      []gap
}

// A gap is the time between a member's two blocks around a reboot.
type gap struct {
	member   int
	from, to time.Duration
}

// lateBy is how long after its time a wait may end: nearly equal clocks share a start, and the tests run epochs in fives.
const lateBy = 3 * time.Second

func newTempest(seed uint64, policy func(*charter.Charter)) *tempest {
	rng := rand.New(rand.NewPCG(seed, 7))
	size := [][2]int{{5, 7}, {5, 7}, {4, 7}, {6, 7}, {3, 5}, {2, 3}}[rng.IntN(6)]
	w := newWorld(latestPlan, policy, func(c *charter.Charter) { c.Threshold, c.Members = size[0], c.Members[:size[1]] })
	w.SubmitAfter, w.ConfirmAfter = 3, 4
	s := &tempest{clockwork: &clockwork{World: w}, rng: rng, mayReboot: rng.IntN(2) == 0}
	s.liars = s.others(w.Group.Charter.Liars())
	s.lie = func(member int, p *treasury.Payload) {
		if wild := []int64{0, -1, math.MinInt64, math.MaxInt64, p.Clock, rng.Int64N(1e10)}; slices.Contains(s.liars, member) {
			p.Clock, p.Uptime = wild[rng.IntN(6)], uptime.Reading{Boot: rng.Uint32N(3), Millis: wild[rng.IntN(6)]}
		}
	}
	s.idle(1000 * 24 * time.Hour)
	s.run(3)
	return s
}

// others picks up to so many members, but not member 0, which brings the requests.
func (s *tempest) others(most int) []int {
	return slices.DeleteFunc(s.rng.Perm(s.Group.Charter.Size()), func(member int) bool { return member == 0 })[:s.rng.IntN(most+1)]
}

// disturb sets clocks, reboots hosts, and changes who is away.
func (s *tempest) disturb() {
	c := s.Group.Charter
	step := time.Duration(s.rng.NormFloat64() * float64([]time.Duration{time.Second, time.Hour, 1000 * time.Hour}[s.rng.IntN(3)]))
	reboots := s.mayReboot && s.rng.IntN(3) == 0
	for _, member := range s.rng.Perm(c.Size())[:s.rng.IntN(c.Size()+1)] {
		if reboots {
			s.reboot(member)
			s.rebooted[member] = true
		}
		s.off[member] = s.idled + step
	}
	if s.rng.IntN(2) == 0 {
		s.down = s.others(c.Absentees())
	}
}

// heard follows any epochs.
func (s *tempest) heard() {
	for member := range s.heardAt {
		if slices.Contains(s.down, member) {
			continue
		}
		if s.rebooted[member] {
			s.gaps = append(s.gaps, gap{member, s.heardAt[member], s.elapsed()})
		}
		s.heardAt[member], s.rebooted[member] = s.elapsed(), false
	}
}

func (s *tempest) honest() (up []int) {
	for member := range s.Group.Charter.Size() {
		if !slices.Contains(s.down, member) && !slices.Contains(s.liars, member) {
			up = append(up, member)
		}
	}
	return up
}

// lostSince returns the most that reboots have cost a member since about a moment.
func (s *tempest) lostSince(moment time.Duration) time.Duration {
	var lost [7]time.Duration
	gaps := slices.Clone(s.gaps)
	for member, rebooted := range s.rebooted {
		if rebooted {
			gaps = append(gaps, gap{member, s.heardAt[member], s.elapsed()})
		}
	}
	for _, g := range gaps {
		lost[g.member] += max(g.to-max(g.from, moment-lateBy), 0)
	}
	return slices.Max(lost[:])
}

// longest returns how long a wait of an hour may take.
func (s *tempest) longest(began time.Duration) time.Duration {
	return time.Hour + lateBy + s.lostSince(began)
}

func (s *tempest) quorate() bool { return len(s.honest()) >= s.Group.Charter.Quorum() }

// pass lets some time go by. It often stops just before or after a moment. Epochs then run if an honest member
// asks for them, and otherwise only by chance.
func (s *tempest) pass(moment time.Duration) {
	left := moment - s.elapsed()
	s.idle(max([]time.Duration{left - lateBy, left + lateBy, 0, time.Duration(s.rng.IntN(1200)) * time.Second}[min(s.rng.IntN(8), 3)], 0))
	due := func(member int) bool {
		at, awaited := s.Alarm(member).Due(s.wall(member), s.uptime(member))
		return awaited && !at.After(s.wall(member))
	}
	if slices.ContainsFunc(s.honest(), due) || s.rng.IntN(2) == 0 {
		s.run(5)
		s.heard()
	}
}

func TestEveryReviewTakesItsTrueTimeWhateverTheClocksDo(t *testing.T) {
	for seed := range uint64(*seeds * 2) {
		s := newTempest(seed, reviewing(time.Hour))
		var sent []time.Duration
		for over := 0; over < 4; {
			if s.disturb(); len(sent) == over || s.rng.IntN(5) == 0 {
				s.Withdraw(fmt.Sprint(len(sent)), 20_000)
				sent = append(sent, s.elapsed())
				s.run(1)
				s.heard()
				s.disturb()
				s.run(3)
				s.heard()
			}
			for s.pass(sent[over] + time.Hour); over < len(sent); over++ {
				age, pending := s.elapsed()-sent[over], must(s.Request(uint64(over+1))).Status == request.Pending
				if !pending && age < time.Hour || pending && age >= s.longest(sent[over]) && s.quorate() {
					t.Fatalf("seed %d: after %v, request %d is pending: %t", seed, age, over, pending)
				}
				if pending {
					break
				}
			}
			if s.Epoch > 300 { // liars that the quorum needs can hold it up
				break
			}
		}
	}
}

func TestEveryWindowTakesItsTrueTimeWhateverTheClocksDo(t *testing.T) {
	quota := func(c *charter.Charter) {
		c.Policy.Requesters[0].Limits.VolumeLimit, c.Policy.VolumeWindow = 550_000, time.Hour
	}
	for seed := range uint64(*seeds * 2) {
		s := newTempest(seed, []func(*charter.Charter){limitTo(550_000, time.Hour), quota}[seed%2])
		var paid time.Duration
		for range 8 {
			for range s.rng.IntN(4) {
				s.disturb()
				s.pass(paid + time.Hour)
			}
			sent := s.elapsed()
			got := code(s.pay())
			for s.Busy() { // its confirmation may wait for the books to check the time
				s.run(1)
			}
			s.heard()
			early, late := s.elapsed()-paid < time.Hour, sent-paid >= s.longest(paid)
			wrong := got == "" && early || got == request.CodeVolumeLimit
			if wrong || s.quorate() && (early && got != request.CodeShortOfVolume || late && got != "") {
				t.Fatalf("seed %d: %v after a payment, the next gets %q", seed, sent-paid, got)
			}
			if got == "" {
				paid = sent
			}
		}
	}
}

var allSeven = []int{0, 1, 2, 3, 4, 5, 6}

func pendingForAnHour(plan int) *clockwork {
	c := &clockwork{World: groupUnder(plan, 1, reviewing(time.Hour))}
	c.Withdraw("a", 20_000)
	c.run(5)
	return c
}

func limitedForAnHour(plan int, edits ...func(*charter.Charter)) *clockwork {
	c := &clockwork{World: groupUnder(plan, 1, append([]func(*charter.Charter){limitTo(550_000, time.Hour)}, edits...)...)}
	c.SubmitAfter, c.ConfirmAfter = 3, 4
	depositCoins(c.World, 0, 4, 1e6)
	return c
}

// Otherwise the time between the two would count twice.
func TestABlockThatIsOrderedAfterALaterOneMovesNoClock(t *testing.T) {
	c := pendingForAnHour(treasury.Version)
	for round, minutes := range []int64{40, 0, 41} {
		in := c.Next()
		for member := range in {
			p := *in[member].Payload
			p.Clock, p.Uptime = c.wall(member).UnixMilli()+minutes*60_000, c.uptime(member)
			p.Uptime.Millis += minutes * 60_000
			in[member].Payload, in[member].Round = &p, []uint64{2, 1, 3}[round]
		}
		c.Run(in)
		restart(c.World)
	}
	wantStatus(t, c.World, "a", request.Pending)
}

func TestAReviewRunsOnThroughTheUpgrade(t *testing.T) {
	c := pendingForAnHour(5)
	c.idle(20 * time.Minute)
	c.Speaks = treasury.Version
	c.run(5)
	c.set(5*time.Hour, allSeven...)
	c.run(5)
	if took := c.awaitReview(t).Round(time.Minute); took != 40*time.Minute {
		t.Errorf("the rest of the wait takes %v", took)
	}
}

func TestAWindowRunsOnThroughTheUpgrade(t *testing.T) {
	c := limitedForAnHour(5)
	c.set(-3*time.Hour, 0, 1, 2)
	c.want(t, "at first", "")
	c.idle(20 * time.Minute)
	c.Speaks = treasury.Version
	c.run(5)
	c.set(5*time.Hour, allSeven...)
	c.idle(39 * time.Minute)
	c.want(t, "within the window", request.CodeShortOfVolume)
	c.idle(time.Minute)
	c.want(t, "after it", "")
}

func TestReadsFollowTheSteadyClocks(t *testing.T) {
	for _, off := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		c := limitedForAnHour(treasury.Version)
		c.pay()
		c.set(off, allSeven...)
		c.run(3)
		a, now := c.First(), c.wall(0)
		frees := a.VolumeFrees(now).Sub(now).Round(time.Minute)
		if frees != time.Hour || !a.LacksVolume(500_000, now.Add(59*time.Minute)) || a.LacksVolume(500_000, now.Add(time.Hour)) {
			t.Errorf("off by %v, the volume seems to come free at another time, and is said to in %v", off, frees)
		}

		c = pendingForAnHour(treasury.Version)
		c.set(off, allSeven...)
		c.run(3)
		want := time.UnixMilli(treasurytest.EpochMillis).Add(25*time.Hour + off).UTC().Format("at 2006-01-02T15:04")
		if why := must(c.Request(1)).Waiting; !strings.Contains(why, want) {
			t.Errorf("%q lacks %q", why, want)
		}
	}
}

func TestPlan5UndoesLeapsAndKeepsTheTimeThatHasPassed(t *testing.T) {
	c := limitedForAnHour(5)
	c.want(t, "at first", "")
	c.idle(30 * time.Minute)
	for member := range 7 {
		for _, step := range []time.Duration{time.Hour, -3 * time.Hour} {
			c.off[member] += step
			c.run(2)
		}
	}
	c.want(t, "within the window", request.CodeVolumeLimit)
	c.idle(30 * time.Minute)
	c.want(t, "after it", "")
}

// bootFastInTurn has each host boot with a fast clock, three times. That is mended as it runs, during another reboot, or after one.
func (c *clockwork) bootFastInTurn() {
	for turn := range 21 {
		member := turn % 7
		c.leap(2*time.Hour, member)
		if c.run(2); turn >= 7 {
			c.reboot(member)
		}
		c.run(turn / 14)
		c.set(0, member)
		c.run(2)
	}
}

func TestHostsThatBootWithFastClocksInTurnShortenNoWait(t *testing.T) {
	c := pendingForAnHour(treasury.Version)
	c.bootFastInTurn()
	if took := c.awaitReview(t).Round(time.Minute); took != time.Hour {
		t.Errorf("the wait takes %v", took)
	}
	c = limitedForAnHour(treasury.Version)
	c.want(t, "at first", "")
	c.bootFastInTurn()
	c.want(t, "within the window", request.CodeShortOfVolume)
	c.idle(time.Hour)
	c.want(t, "after it", "")
}

func TestThreeHostsThatBootFastShortenNoReviewThatTwoSignersMissed(t *testing.T) {
	c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))}
	c.run(3)
	c.down = []int{5, 6}
	c.idle(time.Hour)
	c.Withdraw("a", 20_000)
	c.run(5)
	c.down = nil
	c.leap(2*time.Hour, 0, 1, 2)
	c.run(5)
	if took := c.awaitReview(t).Round(time.Minute); took < time.Hour {
		t.Errorf("the wait takes only %v", took)
	}
}

func TestAClockThatHasLiedCanCountAgain(t *testing.T) {
	c := &clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour)), down: []int{5, 6}}
	c.lie = func(member int, p *treasury.Payload) {
		if member == 1 {
			p.Uptime.Millis = int64(c.Epoch%2) * math.MaxInt64
		}
	}
	c.run(5)
	c.Withdraw("a", 20_000)
	c.run(5)
	c.lie = nil
	c.run(1)
	if took := c.awaitReview(t).Round(time.Minute); took != time.Hour {
		t.Errorf("the wait takes %v", took)
	}
}

func TestASlowClockInABareQuorumMisleadsNoRead(t *testing.T) {
	slowed := func(c *clockwork) *clockwork {
		c.down = []int{5, 6}
		c.run(1)
		c.set(-5*time.Hour, 4)
		c.idle(2 * time.Hour)
		return c
	}
	c := slowed(limitedForAnHour(treasury.Version))
	c.want(t, "at first", "")
	c.run(70) // its confirmation may wait for the absent clocks
	if a, now := c.First(), c.wall(0); !a.LacksVolume(500_000, now.Add(59*time.Minute)) || a.LacksVolume(500_000, now.Add(time.Hour)) {
		t.Error("the volume seems to come free at another time")
	}
	c = slowed(&clockwork{World: groupUnder(treasury.Version, 1, reviewing(time.Hour))})
	c.Withdraw("a", 20_000)
	c.run(5)
	if why, want := must(c.Request(1)).Waiting, c.wall(0).Add(time.Hour).UTC().Format("2006-01-02T15:04"); !strings.Contains(why, want) {
		t.Errorf("%q lacks %q", why, want)
	}
}

func TestAClockThatIsSlowAtTheUpgradeHoldsUpNoReview(t *testing.T) {
	for _, epochs := range []int{1, 70} { // after which the absent are silent
		c := pendingForAnHour(5)
		c.set(-2*time.Hour, 4)
		c.idle(20 * time.Minute)
		c.Speaks = treasury.Version
		c.run(5)
		c.set(c.idled, 4)
		c.down = []int{5, 6}
		c.run(epochs)
		if took := c.awaitReview(t).Round(time.Minute); took != 40*time.Minute {
			t.Errorf("after %d epochs, the rest of the wait takes %v", epochs, took)
		}
	}
}
