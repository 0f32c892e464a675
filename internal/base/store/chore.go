package store

import "sync"

// chore is background work, on a goroutine that exists only while there is some.
type chore struct {
	running sync.WaitGroup

	mu           sync.Mutex
	awake, asked bool
}

// soon has work run at least once from now on. It must be the same work at each call.
func (c *chore) soon(work func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked = true; c.awake {
		return
	}
	c.awake = true
	c.running.Go(func() {
		for c.wanted() {
			work()
		}
	})
}

// Wait returns when no work is left.
func (c *chore) Wait() { c.running.Wait() }

func (c *chore) wanted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.awake, c.asked = c.asked, false
	return c.awake
}
