package replica

import (
	"testing"
	"time"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// An alarm without a monotonic reading would move with the wall clock, and hide the earlier ones that are set after a step.
func TestIdleAlarmsKeepTheMonotonicClock(t *testing.T) {
	r, now := founded(t, chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion = treasury.Version })), time.Now()
	r.recovery.stage, r.recovery.probedAt, r.running.meter.movedAt = sound, now, now
	r.out.Wake = time.Time{}
	r.monitor.announce(now, ledgerless, 0)
	for name, at := range map[string]time.Time{"probe": r.running.nextProbe(now), "announcement": r.out.Wake} {
		if wall := at.Round(0); at.String() == wall.String() || at.Nanosecond() != 0 || at.Sub(now) < time.Second {
			t.Errorf("after %v, the next %s is at %v", now, name, at)
		}
	}
}
