package replica

import (
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
)

// A step of a survey reads at most surveyStep treasuries, so that it never holds up a turn.
const (
	surveyStep             = 16
	surveyIdle             = 1024                               // how many a pass reads that no epoch has woken
	surveyGap, surveyPause = 20 * time.Millisecond, time.Second // between steps, and between passes
	surveyAgain            = time.Minute                        // for a lack that lower fees or a requester's window can end, neither of which wakes its treasury
)

// Lack says how many treasuries after the first are stalled for one cause. It is no [Stall] of the group: among
// thousands, some are always empty.
type Lack struct {
	Stall  // that of the lowest
	Lowest uint32
	Count  int
}

// LackCauses lists the causes that a [Lack] can have.
var LackCauses = []Cause{NoCoins, NoFunds, BelowFloor, LineFull}

// survey finds the lacks. It reads each treasury once, and then only when an epoch has woken it or its volume comes free.
type survey struct {
	of     *plan.Runner // a state that replaces it says nothing of which treasuries have changed
	epoch  uint64       // at which the last pass began
	unread []uint32     // in this pass
	swept  uint32       // the treasuries below this number have had their first turn
	stepAt time.Time
	ripens time.Time // when the next finding begins to count or lapses, if any will

	findings map[uint32]finding
	changed  bool // since lacks was made from them
	lacks    []Lack

	holding   map[uint32]bool // the treasuries that have held requests
	firstHeld uint32          // the lowest of those at the end of the last pass, or the only one

	frozen oldestFrozen
}

// A finding counts from a time on, unless its treasury plans another template first.
type finding struct {
	Stall
	from      time.Time
	templates uint64
	lapses    time.Time // when it may cease to be true with no epoch, if ever
}

// Survey takes a step towards [Replica.Lacks] and [Replica.FrozenSince], and returns when to call it again, if ever.
func (r *Replica) Survey(now time.Time) time.Time {
	if r.running == nil || r.Status().Treasuries == 1 && r.Status().Overview.Screened == 0 || !r.Ready(now) {
		return time.Time{}
	}
	m, c := r.running.monitor, r.cfg.Charter
	return m.survey.step(now, r.running.plan, examiner{bitcoin.Dust(c.Wallet().Script()), m.heldLimit(c.OnBitcoin())})
}

func (s *survey) step(now time.Time, runner *plan.Runner, e examiner) time.Time {
	if s.of != runner {
		*s = survey{of: runner}
	}
	next := s.stepInPass(now, e)
	return order.Earliest(next, s.frozen.step(now, runner))
}

func (s *survey) stepInPass(now time.Time, e examiner) time.Time {
	status := s.of.Status()
	epoch := status.First.Summary.Epoch
	switch ripe := !s.ripens.IsZero() && !now.Before(s.ripens); {
	case len(s.unread) == 0 && s.epoch == epoch && !ripe && s.swept == status.Treasuries:
		return s.ripens
	case now.Before(s.stepAt):
		return s.stepAt
	case len(s.unread) == 0:
		s.unread, s.epoch, s.changed = s.due(now), epoch, ripe
	}
	numbers := s.unread[:min(surveyStep, len(s.unread))]
	s.unread, s.stepAt = s.unread[len(numbers):], now.Add(surveyGap)
	if len(s.unread) == 0 {
		s.stepAt = now.Add(surveyPause)
	}
	s.read(now, numbers, e)
	if status.Overview.Screened > 0 {
		s.frozen.read(now, s.of, numbers)
	}
	return s.stepAt
}

// read has some treasuries examined. The last step of a pass counts the findings.
func (s *survey) read(now time.Time, numbers []uint32, e examiner) {
	found, holds, last := make([]finding, len(numbers)), make([]bool, len(numbers)), len(s.unread) == 0
	job := func(v *plan.View) error {
		for i, n := range numbers {
			found[i], holds[i] = e.examine(now, v, n), holdsRequests(v, n)
		}
		return nil
	}
	s.of.Read(now, job, func(now time.Time, closed error) {
		if closed != nil {
			return
		}
		for i, n := range numbers {
			s.note(n, found[i])
			s.noteHolding(n, holds[i])
		}
		if last {
			s.count(now)
			s.findFirstHeld()
		}
	})
}

// due returns the treasuries of a new pass.
func (s *survey) due(now time.Time) []uint32 {
	due := s.of.TakeWoken()
	for end := min(s.swept+surveyIdle, s.of.Status().Treasuries); s.swept < end; s.swept++ {
		due = append(due, s.swept)
	}
	for n, f := range s.findings {
		if !f.lapses.IsZero() && !now.Before(f.lapses) {
			due = append(due, n)
		}
	}
	slices.Sort(due)
	return slices.Compact(due)
}

// An examiner judges one treasury at a time.
type examiner struct {
	dust      bitcoin.Amount
	heldLimit time.Duration
}

func (e examiner) examine(now time.Time, v *plan.View, n uint32) finding {
	a, err := v.Account(n)
	if err != nil || n == 0 { // whoever needs the treasury meets the error too, and deals with it
		return finding{}
	}
	rules, s := a.Rules(), a.Summary()
	lack := shortfallOf(now, a, &s, e.dust)
	switch why := lack.explain(); {
	case a.BelowFloor() != "":
		return finding{Stall: Stall{BelowFloor, a.BelowFloor()}}
	case why != "" && !rules.Closed && lack.turnedAway != "" && lack.turnedAway != request.CodeShortOfFunds:
		return finding{Stall: Stall{NoFunds, why}, lapses: order.Earliest(a.VolumeFrees(now), now.Add(surveyAgain))}
	case why != "" && !rules.Closed:
		return finding{Stall: Stall{NoFunds, why}, lapses: a.VolumeFrees(now)}
	case lack.fullLine != "" && !rules.Closed:
		return finding{Stall: Stall{LineFull, lack.fullLine}}
	case a.Holdup() != "" && !rules.Paused && !v.Overview().GroupPaused:
		return finding{Stall: Stall{NoCoins, "the next request has to wait: " + a.Holdup()}, from: now.Add(e.heldLimit), templates: s.Totals.Templates}
	}
	return finding{}
}

func (s *survey) note(n uint32, f finding) {
	if old := s.findings[n]; old == f || old.Cause == NoCoins && f.Cause == NoCoins && old.templates == f.templates {
		return
	}
	if s.changed = true; s.findings == nil {
		s.findings = map[uint32]finding{}
	}
	if s.findings[n] = f; f.Cause == "" {
		delete(s.findings, n)
	}
}

// count brings the lacks up to date. It replaces their list, which others may hold.
func (s *survey) count(now time.Time) {
	if !s.changed {
		return
	}
	s.changed, s.ripens, s.lacks = false, time.Time{}, nil
	for _, cause := range LackCauses {
		var l Lack
		for n, f := range s.findings {
			if f.Cause != cause {
				continue
			}
			if s.ripens = order.Earliest(s.ripens, f.lapses); now.Before(f.from) {
				s.ripens = order.Earliest(s.ripens, f.from)
			} else if l.Count++; l.Count == 1 || n < l.Lowest {
				l.Stall, l.Lowest = f.Stall, n
			}
		}
		if l.Count > 0 {
			s.lacks = append(s.lacks, l)
		}
	}
}

// coinStall returns a treasury's wait for coins, if that has lasted. Its state alone can't show that.
func (s *survey) coinStall(now time.Time, n uint32) []Stall {
	if f := s.findings[n]; f.Cause == NoCoins && !now.Before(f.from) {
		return []Stall{f.Stall}
	}
	return nil
}

// Lacks returns those that the survey has found. It is for operators only.
func (r *Replica) Lacks() []Lack {
	if r.running == nil {
		return nil
	}
	return r.running.monitor.survey.lacks
}

// FirstRetired reports whether [Replica.Stalls] has ceased to speak for treasury 0.
func (r *Replica) FirstRetired() bool { return r.Status() != nil && goesOnWithoutFirst(r.Status()) }

func goesOnWithoutFirst(s *plan.Status) bool {
	return s.Treasuries > 1 && s.First.Rules.Closed && !s.Overview.GroupClosed
}
