package peer

import (
	"testing"
	"time"
)

func TestAFreezeCountsOnceWhoeverWakesFirst(t *testing.T) {
	var p pulse
	now := time.Now()
	for i, step := range []struct {
		gap  time.Duration
		want int
	}{{0, 0}, {tick, 0}, {900 * time.Millisecond, 0}, {time.Second, 1}, {tick, 1}, {time.Hour, 2}} {
		now = now.Add(step.gap)
		before := p.freezes(now)
		if p.beat(now); before != step.want || p.freezes(now) != step.want {
			t.Errorf("step %d: %d before the tick, and %d after", i, before, p.freezes(now))
		}
	}
}
