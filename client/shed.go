package client

import (
	"slices"
	"time"

	"quorate/internal/base/fading"
)

// A batcher is first come, first served. Offered more than the group can pay, its queue would grow until each call
// used up its deadline there, and the group would pay only those whose callers had gone. So while a batcher is
// backed up, a call that would not finish in time is turned away, if possible before it joins. A call with no
// deadline is never turned away. Nor is any for an outage, whose end nobody can foresee: one that comes
// during an overload leaves the rate as it was.
const (
	backedUpAfter = 50 * time.Millisecond  // the wait of a batcher's oldest call, far beyond any linger
	gaugeAfter    = 250 * time.Millisecond // of that, before the rate is believed
	gaugeSpan     = time.Second            // the rate's memory; a spell ends after so long with no sign of it
	gaugeUnit     = 1000                   // calls
)

var errNoTime = &Error{Code: CodeOverloaded, Message: "the group has more work than it can finish before this call's deadline"}

// gauge measures how fast the group takes a batcher's calls while the batcher is backed up.
type gauge struct {
	backedUp        time.Time // the latest sign of that
	since, last     time.Time // the first and the latest answer of this spell
	answers, micros fading.Count
	total           int // answers in this spell

	// Batches answered together make the rate look higher for a moment, and a call that is let in on that
	// is refused only at its turn. So new calls go by the slowest rate of the last span or two.
	slowest   [2]time.Duration // for gaugeUnit calls: in this span, and in the one before
	spanBegan time.Time
}

// answered notes that the group has answered one of l's calls. The caller holds the book's lock.
func (l *batcher) answered(now time.Time) {
	g := &l.gauge
	l.watch(now)
	switch silent := now.Sub(g.last) > gaugeSpan; {
	case silent && !g.known():
		*g = gauge{backedUp: g.backedUp, since: now, last: now}
	case silent: // which says nothing of the rate
		g.last, g.spanBegan = now, now
	default:
		g.total++
		g.answers.Add(now, gaugeSpan, 1)
		g.micros.Add(now, gaugeSpan, int(now.Sub(g.last).Microseconds()))
		g.last = now
		if now.Sub(g.spanBegan) > gaugeSpan {
			g.slowest, g.spanBegan = [2]time.Duration{0, g.slowest[0]}, now
		}
		takes, _ := g.timeFor(gaugeUnit)
		g.slowest[0] = max(g.slowest[0], takes)
	}
}

// skip leaves an outage out of the time since the last answer. A longer silence doesn't count anyway.
func (g *gauge) skip(began, ended time.Time) {
	idle := min(ended.Sub(began), ended.Sub(g.last))
	if idle > 0 && ended.Sub(g.last) <= gaugeSpan {
		g.since, g.last = g.since.Add(idle), g.last.Add(idle)
	}
}

// watch notes whether l is backed up, and forgets an earlier spell.
func (l *batcher) watch(now time.Time) {
	if now.Sub(l.gauge.backedUp) > gaugeSpan {
		l.gauge = gauge{}
	}
	if l.queued() > len(l.queue) || len(l.queue) > 0 && now.Sub(l.queue[0].queuedAt) >= backedUpAfter {
		l.gauge.backedUp = now
	}
}

// known asks for a batch's worth of answers too. A few on each side of a short outage would pass for a very slow group.
func (g *gauge) known() bool { return g.last.Sub(g.since) >= gaugeAfter && g.total >= maxBatch }

// timeFor returns how long the group takes to answer so many calls, and whether that is known.
func (g *gauge) timeFor(calls int) (time.Duration, bool) {
	if !g.known() {
		return 0, false
	}
	return time.Duration(calls*g.micros.Sum()/max(g.answers.Sum(), 1)) * time.Microsecond, true
}

// foresee returns how long a call would take to finish behind so many others, if its batcher is overloaded.
func (b *book) foresee(now time.Time, c *call, ahead int) (wait time.Duration, overloaded bool) {
	if c.deadline.IsZero() || !b.plenty(c.batcher) {
		return 0, false
	}
	wait, overloaded = c.batcher.gauge.timeFor(ahead)
	if c.until == Confirmed {
		wait += b.confirmationTime(now)
	}
	return wait, overloaded
}

// plenty reports whether the group has so much work that it won't run out for a call that is turned away. A
// slow group can have seconds of it in the batches that are out, with none in its queue.
func (b *book) plenty(l *batcher) bool {
	takes, _ := l.gauge.timeFor(l.unanswered)
	return l.queued() >= maxBatch || l.unanswered >= 2*maxBatch && takes >= gaugeSpan
}

// tooLateToJoin reports whether a new call is to be turned away. It must have half its time to spare, since
// the rate wavers, and one that is found late only when its turn comes has waited for nothing.
func (b *book) tooLateToJoin(now time.Time, c *call) bool {
	c.batcher.watch(now)
	wait, overloaded := b.foresee(now, c, c.batcher.unanswered)
	wait = max(wait, slices.Max(c.batcher.gauge.slowest[:])*time.Duration(c.batcher.unanswered)/gaugeUnit)
	if !overloaded || wait <= c.deadline.Sub(now)/2 {
		return false
	}
	c.batcher.gauge.backedUp = now // shedding keeps the queue short, and must not end itself
	return true
}

// worthSending reports whether a call whose turn has come can still finish. If not, the call ends, or the
// reaper is about to end it. So many calls left the queue after it, and don't count as ahead.
func (b *book) worthSending(now time.Time, c *call, after int) bool {
	if c.withdrawn(now) {
		return false
	}
	if wait, overloaded := b.foresee(now, c, max(c.batcher.unanswered-c.batcher.queued()-after, 0)); overloaded && wait > c.deadline.Sub(now) {
		b.abandon(c, errNoTime)
		return false
	}
	return true
}
