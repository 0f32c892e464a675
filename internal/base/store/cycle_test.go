package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestACycleIsLateByItsFlushesLessItsWork(t *testing.T) {
	var c cycle
	level := []pebble.LevelInfo{{Tables: []pebble.TableInfo{{Size: 60}, {Size: 40}}}}
	for i, step := range []struct {
		begins           bool
		flushes, written int64
		want             float64
	}{
		{true, 0, 0, 0},
		{false, 2, 25, 0.25},
		{false, 6, 375, 1}, // lower levels have followed, and no amount of work excuses a deep level 0
		{true, 1, 100, 0},  // the next expects as much
	} {
		if step.begins {
			c.begin(level)
		}
		c.flushes.Add(step.flushes)
		c.written.Add(step.written)
		if got := c.late(); got != step.want {
			t.Errorf("after step %d it is late by %v, not %v", i, got, step.want)
		}
	}
}
