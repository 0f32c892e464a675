package signer

import (
	"log/slog"
	"slices"
	"time"

	"quorate/internal/replica"
)

const progressInterval = 5 * time.Second

// diary logs each phase and each stall once.
type diary struct {
	log      *slog.Logger
	phase    string
	loggedAt time.Time
	stalls   []replica.Stall
}

// notePhase repeats only the phases that have progress to show.
func (d *diary) notePhase(now time.Time, phase, detail string) {
	progresses := phase == "catching-up" || phase == "snapshot"
	if phase == d.phase && (!progresses || now.Sub(d.loggedAt) < progressInterval) {
		return
	}
	d.phase, d.loggedAt = phase, now
	switch replica.Cause(phase) {
	case replica.Halted:
		d.log.Error(phase, "detail", detail)
	case replica.NoQuorum:
		d.log.Warn(phase, "detail", detail)
	default:
		d.log.Info(phase, "detail", detail)
	}
}

// noteStalls logs the stalls that began and ended. Those of a signer that isn't ready are its phase.
func (d *diary) noteStalls(stalls []replica.Stall) {
	if d.phase != "ready" {
		return
	}
	for _, s := range stalls {
		if !hasCause(d.stalls, s.Cause) {
			d.log.Warn("stalled", "cause", s.Cause, "reason", s.Reason)
		}
	}
	for _, s := range d.stalls {
		if !hasCause(stalls, s.Cause) {
			d.log.Info("no longer stalled", "cause", s.Cause)
		}
	}
	d.stalls = stalls
}

func hasCause(stalls []replica.Stall, cause replica.Cause) bool {
	return slices.ContainsFunc(stalls, func(s replica.Stall) bool { return s.Cause == cause })
}
