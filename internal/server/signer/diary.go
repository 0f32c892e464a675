package signer

import (
	"log/slog"
	"slices"
	"time"

	"quorate/internal/core/replica"
	"quorate/internal/identity/charter"
)

const (
	progressInterval = 5 * time.Second
	refusalsInterval = time.Minute
)

// diary logs once each phase, each stall, and each peer that stops doing its part.
type diary struct {
	log      *slog.Logger
	phase    string
	loggedAt time.Time
	stalls   []replica.Stall
	lacks    []replica.Lack
	neglects [charter.MaxSize][]replica.Duty

	refusals   uint64 // the treasury's count, as far as it is logged or was only caught up with
	refusalsAt time.Time
}

// notePhase repeats only the phases that have progress to show.
func (d *diary) notePhase(now time.Time, phase, detail string) {
	progresses := phase == "catching-up" || phase == "snapshot"
	if phase == d.phase && (!progresses || now.Sub(d.loggedAt) < progressInterval) {
		return
	}
	d.phase, d.loggedAt = phase, now
	switch replica.Cause(phase) {
	case replica.Halted, replica.Restored:
		d.log.Error(phase, "detail", detail)
	case replica.NoQuorum, replica.Unresponsive:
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

// noteLacks logs when a cause comes to stall some treasuries, and when it stalls none again. The metrics have the
// counts between.
func (d *diary) noteLacks(lacks []replica.Lack) {
	for _, cause := range replica.LackCauses {
		has := func(l replica.Lack) bool { return l.Cause == cause }
		if i, had := slices.IndexFunc(lacks, has), slices.ContainsFunc(d.lacks, has); i >= 0 && !had {
			d.log.Warn("treasuries are stalled", "cause", cause, "count", lacks[i].Count, "first", lacks[i].Lowest, "reason", lacks[i].Reason)
		} else if i < 0 && had {
			d.log.Info("treasuries are no longer stalled", "cause", cause)
		}
	}
	d.lacks = lacks
}

// noteNeglect logs a change in the duties with which a peer is overdue.
func (d *diary) noteNeglect(peer int, name string, duties []replica.Duty) {
	switch {
	case slices.Equal(duties, d.neglects[peer]):
		return
	case len(duties) > 0:
		d.log.Warn("a peer is not doing its part", "peer", name, "missing", duties)
	default:
		d.log.Info("a peer is no longer overdue", "peer", name)
	}
	d.neglects[peer] = duties
}

// noteRefusals logs the first refusal at once, and further ones as a count. Each has used up an id.
func (d *diary) noteRefusals(now time.Time, total uint64) {
	if d.phase != "ready" {
		d.refusals = total
	} else if total > d.refusals && now.Sub(d.refusalsAt) >= refusalsInterval {
		d.log.Warn("requests were refused for good", "count", total-d.refusals)
		d.refusals, d.refusalsAt = total, now
	}
}

func hasCause(stalls []replica.Stall, cause replica.Cause) bool {
	return slices.ContainsFunc(stalls, func(s replica.Stall) bool { return s.Cause == cause })
}
