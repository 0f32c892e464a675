package signer

import (
	"sync/atomic"
	"time"
)

// A wait for a round is an outage if it is this long, and this many times the usual one.
const (
	leastOutage  = 200 * time.Millisecond
	outageRounds = 6
)

// Outage is a spell in which submissions waited at a signer, and its rounds stood still.
type Outage struct{ Began, Ended time.Time }

// outages finds them. Clients leave them out when they measure how fast the group is.
type outages struct {
	open   int           // submissions
	since  time.Time     // they have waited for a round
	usual  time.Duration // such a wait
	latest *atomic.Pointer[Outage]
}

func (o *outages) begin(now time.Time) {
	if o.open++; o.open == 1 {
		o.since = now
	}
}

// end notes a submission's end. Its answer can be the first sign that an outage is over, since
// the peers' blocks may decide it before the signer makes another.
func (o *outages) end(now time.Time, answered bool) {
	if answered && now.Sub(o.since) >= o.limit() {
		o.round(now)
	}
	o.open--
}

func (o *outages) limit() time.Duration { return max(leastOutage, outageRounds*o.usual) }

// round notes that the signer has made a block.
func (o *outages) round(now time.Time) {
	if o.open == 0 {
		return
	}
	wait, limit := now.Sub(o.since), o.limit()
	if wait >= limit {
		o.latest.Store(&Outage{o.since, now})
	}
	o.since, o.usual = now, o.usual+(min(wait, limit)-o.usual)/16
}

// LatestOutage returns the last one that has ended, or the zero value.
func (s *Signer) LatestOutage() Outage {
	if o := s.outage.Load(); o != nil {
		return *o
	}
	return Outage{}
}
