package report

import (
	"fmt"
	"time"
)

// Backlog is the figures of a return from an outage.
type Backlog struct {
	Requests uint64 `json:"requests"` // that waited at the return
	// Cleared is the time from the return until the last of those was paid.
	Cleared Millis `json:"cleared_ms"`
	// Quiet is the waits of the treasuries with no backlog, for what they sent until then.
	Quiet Histogram `json:"quiet_wait"`
}

// BacklogTally computes a [Backlog].
type BacklogTally struct {
	Returned time.Duration

	requests uint64
	cleared  time.Duration
	quiet    [][2]time.Duration // when each was sent, and its wait
}

// Add counts a request, as [Tally.Add] does.
func (t *BacklogTally) Add(quiet bool, at, wait time.Duration) {
	switch {
	case quiet:
		t.quiet = append(t.quiet, [2]time.Duration{at, wait})
	case at < t.Returned && wait == Never:
		t.requests, t.cleared = t.requests+1, Never
	case at < t.Returned && at+wait > t.Returned:
		t.requests, t.cleared = t.requests+1, max(t.cleared, at+wait-t.Returned)
	}
}

// Backlog returns the figures.
func (t *BacklogTally) Backlog() *Backlog {
	b := &Backlog{Requests: t.requests, Cleared: ToMillis(t.cleared)}
	for _, q := range t.quiet {
		if q[0]-t.Returned <= t.cleared {
			b.Quiet.Add(q[1])
		}
	}
	return b
}

func (b *Backlog) line() string {
	if b == nil {
		return ""
	}
	return fmt.Sprintf("backlog: %d requests cleared in %v ms; treasuries with none waited %s ms at p50, %s at p99 and %s at most\n",
		b.Requests, b.Cleared, cell(&b.Quiet, 50), cell(&b.Quiet, 99), cell(&b.Quiet, 100))
}
