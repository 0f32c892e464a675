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
		{false, 3, 25, 0.25},
		{false, 9, 375, 1}, // lower levels have followed, and no amount of work excuses a deep level 0
		{true, 3, 200, 0},  // the next expects as much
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

func TestAnIndexThatIsDearToRewriteIsFlushedAtEveryOtherVolume(t *testing.T) {
	for rewritten, want := range map[int64]int{0: 10, 100: 10, 101: 5} {
		c, flushes := new(cycle), 0
		c.expected.Store(rewritten)
		for volume := range uint64(10) {
			if c.flushesAt(volume, 100) {
				flushes++
			}
		}
		if flushes != want {
			t.Errorf("with cycles of %d bytes, 10 volumes of 100 bring %d flushes, not %d", rewritten, flushes, want)
		}
	}
}
