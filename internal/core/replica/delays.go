package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

// A delay holds up some money while the rest is paid. So it is no stall of the group, and only operators are told.

// The causes of delays.
const (
	Held        Cause = "held"
	Frozen      Cause = "frozen"
	Unconfirmed Cause = "unconfirmed"
)

// DelayCauses lists them all.
var DelayCauses = []Cause{Held, Frozen, Unconfirmed}

// Delays returns those of all treasuries.
func (r *Replica) Delays(now time.Time) (delays []Stall) {
	if r.running == nil {
		return nil
	}
	all, l := r.Status().Overview, r.running.monitor
	if all.Held > 0 && !all.GroupClosed { // a handover passes them on
		reason := fmt.Sprintf("%d admitted requests are held, and the status of each says why", all.Held)
		if all.Treasuries > 1 && len(l.survey.holding) > 0 {
			reason += fmt.Sprint("; the first treasury that has some is ", l.survey.firstHeld)
		}
		delays = append(delays, Stall{Held, reason})
	}
	if all.Frozen > 0 {
		delays = append(delays, Stall{Frozen, fmt.Sprintf("%d deposits are frozen, or have yet to go back", all.Frozen)})
	}
	if l.oldest.exceeds(now, l.confirmLimit) {
		delays = append(delays, Stall{Unconfirmed, "a transaction of the group has been unconfirmed for at least " + now.Sub(l.oldest.since).Round(time.Second).String()})
	}
	return delays
}

// UnconfirmedSince returns since when this signer has seen the same template be the oldest unconfirmed one, or zero.
func (r *Replica) UnconfirmedSince() time.Time { return r.monitor.oldest.since }

func (l *monitor) noteOldest(now time.Time, flights *treasury.Flights) {
	for n := range flights.InFlight() {
		if n != l.oldestFlight {
			l.oldestFlight, l.oldest = n, spell{}
		}
		l.oldest.note(now, true)
		return
	}
	l.oldest = spell{}
}

func holdsRequests(v *plan.View, n uint32) bool {
	if v.Overview().Held == 0 {
		return false
	}
	a, err := v.Account(n)
	return err == nil && a.Summary().HeldRequests > 0 // whoever needs the treasury meets the error too, and deals with it
}

func (s *survey) noteHolding(n uint32, holds bool) {
	switch {
	case !holds:
		delete(s.holding, n)
	case len(s.holding) == 0:
		s.holding, s.firstHeld = map[uint32]bool{n: true}, n
	default:
		s.holding[n] = true
	}
}

func (s *survey) findFirstHeld() {
	if len(s.holding) > 0 {
		s.firstHeld = slices.Min(slices.Collect(maps.Keys(s.holding)))
	}
}
