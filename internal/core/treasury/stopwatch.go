package treasury

import (
	"slices"
	"time"

	"quorate/internal/identity/charter"
)

// The group's time is one member's clock or another's, so it leaps when a wrong one is mended. From plan 6 on, a review's
// wait doesn't go by it. Each member is compared with itself, and the wait is over once a quorum has each seen it pass.
// An alarm only says when to look again, which is within one wait.

// slightError is how far a clock may be off, in milliseconds, and not be worth a reading of its own in each docket.
const slightError = 1000

// startsOf returns what each member's clock reads as a wait begins at a time, or nil if all are near that. Only a voter's
// reading is sure to be fresh, so the others count from no earlier than that time. That may be a slow clock's, so the
// absent count from the latest voter's. A wait that is dated again keeps what each has seen of it.
func (g *agreement) startsOf(d docket, since int64) []int64 {
	if !g.since(6) {
		return nil
	}
	began, latest := slices.Clone(g.market.clocks), slices.Max(g.clocksOf(g.voted))
	for member := range began {
		if !g.voted(member) {
			began[member] = max(began[member], since)
			if g.market.heard[member] <= g.committed().Epoch {
				began[member] = max(began[member], latest)
			}
		}
		if d.since != 0 {
			began[member] = min(began[member], d.start(member))
		}
	}
	if slices.Min(began) > since-slightError && slices.Max(began) < since+slightError {
		return nil
	}
	return began
}

func (d docket) start(member int) int64 {
	if d.began == nil {
		return d.since
	}
	return d.began[member]
}

// countsFrom returns where a member's wait began, given its present reading. If that is before its start, the start was a
// fast clock's. It then takes the latest that it has reached, which is no earlier than any right clock's.
func (d docket) countsFrom(member int, clock int64) int64 {
	if start := d.start(member); clock >= start {
		return start
	}
	reached := d.since
	for _, start := range d.began {
		if start <= clock {
			reached = max(reached, start)
		}
	}
	return reached
}

// misdates reports whether a wait must be dated again, since it began in the future of too many clocks for a quorum to end it.
func (g *agreement) misdates(d docket, now int64) bool {
	if !g.since(6) {
		return d.since-misdated > now
	}
	running := 0
	for member, clock := range g.market.clocks {
		if !g.market.silent(member, g.epoch) && (clock >= d.start(member) || clock >= d.since-misdated) {
			running++
		}
	}
	return d.since != 0 && running < g.charter.Quorum()
}

// reviewAlarm returns when to look at a pending request again, by [agreement.alarmClock], or 0 if its wait has yet to
// begin. The wait is over if that clock has reached the result.
func (a *account) reviewAlarm(number uint64) int64 {
	g := a.agreed
	d, _ := a.docket(number)
	if d.since == 0 || !g.since(6) {
		return a.reviewEnds(number)
	}
	now, wait := g.alarmClock(), a.rules.Policy().ReviewWait().Milliseconds()
	seen, left := make([]int64, len(g.market.clocks)), wait
	for member, clock := range g.market.clocks {
		start := d.countsFrom(member, clock)
		if clock < start || g.market.silent(member, g.epoch) {
			continue
		}
		seen[member] = int64(min(uint64(clock-start), uint64(2*wait)))
		// The alarm goes by this clock, and the others may have been read before an idle spell. So it rings when this one
		// has seen the wait, and then ever more seldom.
		if clock == now {
			left = max(wait-seen[member], seen[member]-wait, recheckAfter)
		}
	}
	return max(now+min(left, wait-charter.NthHighest(seen, a.charter.Quorum())), 1)
}

// alarmClock returns what a quorum's clocks have reached. Unlike the group's time, it follows a slow clock that the
// quorum needs, and so keeps running.
func (g *agreement) alarmClock() int64 {
	if clocks := g.market.heardClocks(g.epoch); g.since(6) && len(clocks) >= g.charter.Quorum() {
		return max(charter.NthHighest(clocks, g.charter.Quorum()), 0)
	}
	return g.market.now
}

// AwaitsSetBack reports whether alarms may be set by a reading of a member's clock, which has since been set far back.
func (t *Treasury) AwaitsSetBack(member int, now time.Time) bool {
	g := t.group()
	return len(g.alarms.Peek().list) > 0 && max(now.UnixMilli(), 0)+misdated < g.market.clocks[member]
}
