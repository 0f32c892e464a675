package replica

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// A step of a survey reads at most surveyStep treasuries, so that it never holds up a turn.
const (
	surveyStep             = 16
	surveyGap, surveyPause = 20 * time.Millisecond, time.Second // between steps, and between passes
)

// Lack says how many treasuries after the first are stalled for one cause. It is no [Stall] of the group: among
// thousands, some are always empty.
type Lack struct {
	Stall  // that of the lowest
	Lowest uint32
	Count  int
}

// LackCauses lists the causes that a [Lack] can have.
var LackCauses = []Cause{NoCoins, NoFunds}

// survey finds the lacks. It reads only treasuries that an epoch has woken, so an idle one costs nothing.
type survey struct {
	of     *treasury.Treasury // a state that replaces it says nothing of which treasuries have changed
	epoch  uint64             // at which the last pass began
	unread []uint32           // in this pass
	stepAt time.Time
	ripens time.Time // when the next finding begins to count, if one has yet to

	findings map[uint32]finding
	changed  bool // since lacks was made from them
	lacks    []Lack
}

// A finding counts from a time on, unless its treasury plans another template first.
type finding struct {
	Stall
	from      time.Time
	templates uint64
}

// Survey takes a step towards [Replica.Lacks], and returns when to call it again, if ever.
func (r *Replica) Survey(now time.Time) time.Time {
	t := r.Treasury()
	if t == nil || t.Treasuries() == 1 || !r.Ready(now) {
		return time.Time{}
	}
	s, epoch := &r.running.monitor.survey, r.running.monitor.epoch
	if s.of != t {
		*s = survey{of: t}
	}
	switch ripe := !s.ripens.IsZero() && !now.Before(s.ripens); {
	case len(s.unread) == 0 && s.epoch == epoch && !ripe:
		return s.ripens
	case now.Before(s.stepAt):
		return s.stepAt
	case len(s.unread) == 0:
		s.unread, s.epoch, s.changed = t.TakeWoken(), epoch, ripe
	}
	step := min(surveyStep, len(s.unread))
	for _, n := range s.unread[:step] {
		s.note(n, r.examine(now, n))
	}
	if s.unread, s.stepAt = s.unread[step:], now.Add(surveyGap); len(s.unread) == 0 {
		s.stepAt = now.Add(surveyPause)
		s.count(now)
	}
	return s.stepAt
}

func (r *Replica) examine(now time.Time, n uint32) finding {
	a, err := r.Treasury().Account(n)
	if err != nil || n == 0 { // whoever needs the treasury meets the error too, and deals with it
		return finding{}
	}
	switch rules, s := a.Rules(), a.Summary(); {
	case r.isEmpty(&rules, &s):
		return finding{Stall: Stall{NoFunds, emptyReason}}
	case a.Holdup() != "" && !rules.Paused && !r.Treasury().Overview().GroupPaused:
		limit := r.running.monitor.heldLimit(r.cfg.Charter.OnBitcoin())
		return finding{Stall{NoCoins, "the next request has to wait: " + a.Holdup()}, now.Add(limit), s.Totals.Templates}
	}
	return finding{}
}

// isEmpty reports whether an open treasury that has been asked before can't pay the smallest amount.
func (r *Replica) isEmpty(rules *treasury.Rules, s *treasury.Summary) bool {
	asked := s.Waiting == 0 && s.Totals.Confirmed+s.Totals.Refused > 0
	return asked && !rules.Closed && s.Spendable < max(bitcoin.Dust(r.cfg.Charter.Wallet().Script()), rules.Policy.MinAmount)
}

func (s *survey) note(n uint32, f finding) {
	if old := s.findings[n]; old.Cause == f.Cause && old.templates == f.templates {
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
			if now.Before(f.from) {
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

// Lacks returns those of the treasuries that were used since the signer took up its state. It is for operators only.
func (r *Replica) Lacks() []Lack {
	if r.running == nil {
		return nil
	}
	return r.running.monitor.survey.lacks
}

// FirstRetired reports whether [Replica.Stalls] has ceased to speak for treasury 0.
func (r *Replica) FirstRetired() bool { return r.Treasury() != nil && goesOnWithoutFirst(r.Treasury()) }

func goesOnWithoutFirst(t *treasury.Treasury) bool {
	return t.Treasuries() > 1 && t.Rules().Closed && !t.Overview().GroupClosed
}
