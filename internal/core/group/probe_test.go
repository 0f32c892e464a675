package group

import (
	"testing"
	"time"
)

// An alarm without a monotonic reading would move with the wall clock, and hide the earlier ones that are set after a step.
func TestIdleProbesKeepTheMonotonicClock(t *testing.T) {
	m, now := founded(t), time.Now()
	m.recovery.stage, m.recovery.probedAt, m.state.standing.movedAt = Sound, now, now
	if at := m.state.nextProbe(now); at.String() == at.Round(0).String() || at.Nanosecond() != 0 || at.Sub(now) < time.Second {
		t.Errorf("after %v, the next probe is at %v", now, at)
	}
}
