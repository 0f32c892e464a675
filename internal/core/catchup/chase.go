package catchup

import "time"

const (
	firstLap = 250 * time.Millisecond
	maxLap   = 10 * time.Minute
)

// Chase judges whether a replay gains on the group: it must close an eighth of the gap in every lap.
// Otherwise it has seconds to go, and a copy is usually quicker. Whole chunks don't show that, since
// they may hold one epoch each, and come no faster than the group makes them.
// The zero value has yet to begin.
type Chase struct {
	lap     time.Duration
	beganAt time.Time // the lap
	gap     uint64    // then
	slow    bool      // the lap before was
	fresh   bool      // it is not the first, which begins with what peers said before a freeze or a copy
}

// Slow takes the epochs that the signer still lacks, and reports whether the last lap fell short.
func (c *Chase) Slow(now time.Time, gap uint64) bool {
	c.lap = max(c.lap, firstLap)
	if c.beganAt.IsZero() {
		c.beganAt, c.gap = now, gap
	} else if now.Sub(c.beganAt) >= c.lap {
		c.beganAt, c.gap, c.slow, c.fresh = now, gap, c.fresh && gap > c.gap-c.gap/8, true
	}
	return c.slow
}

// Copied begins anew with longer laps, after a copy that took the given time. A copy leaves a gap of its
// own, which only a replay can close, and on a slow link that too is slow.
func (c *Chase) Copied(took time.Duration) {
	*c = Chase{lap: min(max(2*c.lap, took/4), maxLap)}
}
