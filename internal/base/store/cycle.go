package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// flushesInCompaction is how many tables gather in level 0 of the index before it is compacted.
const flushesInCompaction = 8

// A cycle is a compaction of level 0, and those of lower levels that follow it. It should be over once half of the
// next one's tables have gathered, since every read pays for those.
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
	return float64(c.flushes.Load())/(flushesInCompaction/2) - partOf(c.written.Load(), c.expected.Load())
}

// partOf returns how much of some work is done, from 0 to 1.
func partOf[T int64 | uint64](done, all T) float64 {
	return float64(min(done, all)) / float64(max(all, 1))
}
