package replica

import (
	"fmt"
	"time"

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
		delays = append(delays, Stall{Held, fmt.Sprintf("%d admitted requests are held, and the status of each says why", all.Held)})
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
