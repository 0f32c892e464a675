package treasury

import (
	"slices"

	"quorate/internal/identity/charter"
)

// The group's time is one member's clock or another's, so it leaps when a wrong one is mended. From plan 6 on, a review's
// wait doesn't go by it. Each member is compared with itself, and the wait is over once a quorum has each seen it pass.
// An alarm only says when to look again, which is within one wait.

// slightError is how far a clock may be off, in milliseconds, and not be worth a reading of its own in each docket.
const slightError = 1000

// A restart is a further start of one member's wait, after its clock was set back. The earlier ones stay, since it may
// return to them. Past maxRestarts of a member, a new one replaces its last.
type restart struct {
	member int
	clock  int64
}

const maxRestarts = 4

// starts returns what each member's clock reads as a wait begins at a time. Only a voter's reading is sure to be fresh, so
// the others count from no earlier than that time. That may be a slow clock's, so the absent count from the latest voter's.
func (g *agreement) starts(since int64) []int64 {
	began, latest := slices.Clone(g.market.clocks), slices.Max(g.clocksOf(g.voted))
	for member := range began {
		if !g.voted(member) {
			began[member] = max(began[member], since)
			if g.market.heard[member] <= g.committed().Epoch {
				began[member] = max(began[member], latest)
			}
		}
	}
	return began
}

// startWait dates a wait. If it is dated again, each member keeps what it has seen of it.
func (g *agreement) startWait(d *docket, since int64) {
	switch {
	case !g.since(6):
	case d.since != 0:
		d.restarts = slices.DeleteFunc(slices.Clone(d.restarts), func(r restart) bool { return g.outgrew(d, r) })
		d.restart(g.starts(since))
	default:
		if began := g.starts(since); slices.Min(began) <= since-slightError || slices.Max(began) >= since+slightError {
			d.began = began
		}
	}
	d.since = since
}

// outgrew reports whether a clock has returned to an earlier start. Its next dip must not count from this one.
func (g *agreement) outgrew(d *docket, r restart) bool {
	start, reached := d.ownStart(r.member, g.market.clocks[r.member])
	return reached && start > r.clock
}

func (d *docket) restart(clocks []int64) {
	if d.began == nil {
		d.began = slices.Repeat([]int64{d.since}, len(clocks))
	}
	for member, clock := range clocks {
		if _, running := d.ownStart(member, clock); running {
			continue
		}
		count, last := 0, 0
		for i, r := range d.restarts {
			if r.member == member {
				count, last = count+1, i
			}
		}
		if count == maxRestarts {
			d.restarts = slices.Delete(d.restarts, last, last+1)
		}
		d.restarts = append(d.restarts, restart{member, clock})
	}
}

func (d *docket) firstStart(member int) int64 {
	if d.began == nil {
		return d.since
	}
	return d.began[member]
}

// ownStart returns the latest of a member's starts that its clock has reached. One that is over halfway to the next
// may have returned from a dip, and takes that.
func (d *docket) ownStart(member int, clock int64) (start int64, reached bool) {
	next := d.firstStart(member)
	if clock >= next {
		return next, true
	}
	for _, r := range d.restarts { // each member's descend
		switch {
		case r.member != member:
		case clock < r.clock:
			next = r.clock
		case uint64(clock-r.clock) > uint64(next-clock):
			return next, true
		default:
			return r.clock, true
		}
	}
	return 0, false
}

// countsFrom returns where a member's wait began, given its present reading. If that is before its first start, it takes
// the latest of anyone's that it has reached. A right clock thus counts from no earlier than any other right one.
func (d *docket) countsFrom(member int, clock int64) int64 {
	start, reached := d.ownStart(member, clock)
	if clock >= d.firstStart(member) {
		return start
	}
	if !reached {
		start = d.since
	}
	for other := range d.began {
		if theirs, reached := d.ownStart(other, clock); reached {
			start = max(start, theirs)
		}
	}
	return start
}

// misdates reports whether a wait must be dated again, since it began in the future of too many clocks for a quorum to end it,
// or more clocks than liars have are back from a dip.
func (g *agreement) misdates(d docket, now int64) bool {
	if !g.since(6) {
		return d.since-misdated > now
	}
	running, returned := 0, 0
	for member, clock := range g.market.clocks {
		if _, reached := d.ownStart(member, clock); !g.market.silent(member, g.epoch) && (reached || clock >= d.since-misdated) {
			running++
		}
		if slices.ContainsFunc(d.restarts, func(r restart) bool { return r.member == member && g.outgrew(&d, r) }) {
			returned++
		}
	}
	return d.since != 0 && running < g.charter.Quorum() || returned > g.charter.Liars()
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
