package signer

import (
	"sync"
	"time"

	"quorate/internal/core/replica"
)

const (
	// busyRounds a second, for each core, call for the longest idle delay. It falls with the square of the
	// rate, so that one group's own burst of rounds delays its events little.
	busyRounds = 320
	// countFor is short, or a process that was idle would be swamped by such rounds when load begins.
	countFor = 100 * time.Millisecond
)

// rounds counts those of all groups in the process.
var rounds roundCount

// roundCount spaces out the rounds that nobody waits for, the more the busier the process is. Hundreds
// of quiet groups would otherwise spend most of a core on them.
type roundCount struct {
	mu        sync.Mutex
	count     int
	since     time.Time
	idleDelay time.Duration
}

// add counts rounds, and returns the idle delay that the latest rate calls for.
func (c *roundCount) add(now time.Time, n, cores int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count += n
	if elapsed := now.Sub(c.since); elapsed >= countFor {
		busy := float64(c.count) / elapsed.Seconds() / float64(cores) / busyRounds
		c.idleDelay = time.Duration(busy * busy * float64(replica.MaxIdleDelay))
		c.count, c.since = 0, now
	}
	return min(max(c.idleDelay, replica.MinIdleDelay), replica.MaxIdleDelay)
}
