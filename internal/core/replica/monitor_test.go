package replica

import (
	"testing"
	"time"
)

// An alarm without a monotonic reading would move with the wall clock, and hide the earlier ones that are set after a step.
func TestAnAnnouncementKeepsTheMonotonicClock(t *testing.T) {
	r, now := founded(t, seven), time.Now()
	r.monitor.announce(now, ledgerless, 0)
	if at := r.monitor.nextAnnouncement(); at.String() == at.Round(0).String() || at.Nanosecond() != 0 || at.Sub(now) < time.Second {
		t.Errorf("after %v, the next announcement is at %v", now, at)
	}
}
