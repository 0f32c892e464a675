package replica

import (
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
)

// A step of a survey reads at most surveyStep treasuries, so that it never holds up a turn.
const (
	surveyStep             = 16
	surveyGap, surveyPause = 20 * time.Millisecond, time.Second // between steps, and between passes
)

// survey finds the treasuries after the first that lack funds or coins. It reads only those that were used since its
// last look, or had a lack then, so an idle treasury is never loaded for it.
type survey struct {
	epoch  uint64 // at which the last pass began
	next   uint32 // 0 between passes
	stepAt time.Time
	seen   []uint64 // by treasury: the epoch of the last look
	lacks  map[uint32]lack
	stalls []Stall // as of the last whole pass
}

// A lack shows from a time on, unless its treasury plans another template first.
type lack struct {
	Stall
	from      time.Time
	templates uint64
}

// Survey takes a step towards [Replica.OtherStalls], and returns when to call it again, if ever.
func (r *Replica) Survey(now time.Time) (again time.Time) {
	t := r.Treasury()
	if t == nil || t.Treasuries() == 1 || !r.Ready(now) {
		return again
	}
	s, epoch := &r.running.monitor.survey, r.running.monitor.epoch
	if s.next == 0 && s.epoch == epoch {
		return again
	} else if now.Before(s.stepAt) {
		return s.stepAt
	} else if s.next == 0 {
		s.next, s.epoch = 1, epoch
	}
	s.seen = append(s.seen, make([]uint64, max(0, int(t.Treasuries())-len(s.seen)))...)
	for read := 0; s.next < t.Treasuries() && read < surveyStep; s.next++ {
		if used, loaded := t.LastUsed(s.next); loaded && used > s.seen[s.next] || s.lacks[s.next].Cause != "" {
			s.seen[s.next], read = epoch, read+1
			s.note(s.next, r.lackOf(now, s.next))
		}
	}
	if s.stepAt = now.Add(surveyGap); s.next >= t.Treasuries() {
		s.endPass(now)
	}
	return s.stepAt
}

func (r *Replica) lackOf(now time.Time, n uint32) lack {
	a, err := r.Treasury().Account(n)
	if err != nil { // whoever needs the treasury meets that too, and deals with it
		return lack{}
	}
	switch rules, s := a.Rules(), a.Summary(); {
	case r.isEmpty(&rules, &s):
		return lack{Stall: Stall{NoFunds, emptyReason}}
	case a.Holdup() != "" && !rules.Paused && !r.Treasury().Overview().GroupPaused:
		limit := r.running.monitor.heldLimit(r.cfg.Charter.OnBitcoin())
		return lack{Stall{NoCoins, "the next request has to wait: " + a.Holdup()}, now.Add(limit), s.Totals.Templates}
	}
	return lack{}
}

// isEmpty reports whether an open treasury that has been asked before can't pay the smallest amount.
func (r *Replica) isEmpty(rules *treasury.Rules, s *treasury.Summary) bool {
	asked := s.Waiting == 0 && s.Totals.Confirmed+s.Totals.Refused > 0
	return asked && !rules.Closed && s.Spendable < max(bitcoin.Dust(r.cfg.Charter.Wallet().Script()), rules.Policy.MinAmount)
}

func (s *survey) note(n uint32, l lack) {
	switch old := s.lacks[n]; {
	case l.Cause == "":
		delete(s.lacks, n)
	case s.lacks == nil:
		s.lacks = map[uint32]lack{n: l}
	case old.Cause != l.Cause || old.templates != l.templates:
		s.lacks[n] = l
	}
}

func (s *survey) endPass(now time.Time) {
	s.next, s.stepAt, s.stalls = 0, now.Add(surveyPause), nil
	counts, first := map[Cause]int{}, map[Cause]uint32{}
	for n, l := range s.lacks {
		if now.Before(l.from) {
			s.epoch = 0 // so that another pass follows, though the group may be idle
		} else if counts[l.Cause]++; first[l.Cause] == 0 || n < first[l.Cause] {
			first[l.Cause] = n
		}
	}
	for _, cause := range Causes {
		if n := first[cause]; n != 0 {
			where := fmt.Sprint("in treasury ", n)
			if counts[cause] > 1 {
				where += fmt.Sprintf(" (and %d more)", counts[cause]-1)
			}
			s.stalls = append(s.stalls, Stall{cause, where + ", " + s.lacks[n].Reason})
		}
	}
}

// OtherStalls returns at most one stall for each cause, over all treasuries but the first. It is for operators only.
func (r *Replica) OtherStalls(now time.Time) []Stall {
	if !r.Ready(now) {
		return nil
	}
	return r.running.monitor.survey.stalls
}
