package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// flushesInCompaction is how many tables gather in level 0 of the index before it is compacted.
	flushesInCompaction = 8
	// flushesInCycle is a cycle's allowance. It is less, since every read pays for the tables that wait.
	flushesInCycle = 6
)

// A cycle is a compaction of level 0, and those of lower levels that follow it.
type cycle struct {
	flushes           atomic.Int64 // since it began
	written, expected atomic.Int64 // bytes
}

// begin expects as much work as the last cycle had, or as the levels that this one starts with hold.
func (c *cycle) begin(levels []pebble.LevelInfo) {
	var size int64
	for _, level := range levels {
		for _, table := range level.Tables {
			size += int64(table.Size)
		}
	}
	c.expected.Store(max(size, c.written.Swap(0)))
	c.flushes.Store(0)
}

// late is for [background.Pacer.Keep].
func (c *cycle) late() float64 {
	return float64(c.flushes.Load())/flushesInCycle - partOf(c.written.Load(), c.expected.Load())
}

// flushesAt reports whether the index is flushed when a volume is begun. A start replays what came since. But each
// flush brings the next cycle nearer, so while those rewrite more than a volume holds, it is flushed half as often.
func (c *cycle) flushesAt(volume, volumeSize uint64) bool {
	return uint64(c.expected.Load()) <= volumeSize || volume%2 == 0
}

// partOf returns how much of some work is done, from 0 to 1.
func partOf[T int64 | uint64](done, all T) float64 {
	return float64(min(done, all)) / float64(max(all, 1))
}
