package sim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/replica"
)

// With all members up, signers keep neither old blocks nor history. Then the power fails everywhere, with requests
// under way and no checkpoint synced. Five signers return, and one of those has a disk of some age.
func TestFiveSignersResumeFromWhatAHealthyGroupKeeps(t *testing.T) {
	const empty = -1
	for _, age := range []int{empty, 10, 30, 60, 100, 400} { // in epochs
		for _, syncEvery := range []time.Duration{replica.DefaultLimits().SyncEvery / 10, time.Hour} {
			t.Run(fmt.Sprintf("age %d, synced every %v", age, syncEvery), func(t *testing.T) {
				c := newCalmWithShortCheckpoints(t, syncEvery)
				c.loadFor(100)
				old := c.nodes[4].disk.Clone()
				c.loadFor(uint64(max(age, 0)))
				c.keepDown(0, 1, 2, 3, 4, 5, 6)
				for _, n := range c.nodes {
					n.disk.Crash(loseAll{})
				}
				c.nodes[4].replaceDisk(old)
				if age == empty {
					c.nodes[4].wipe()
				}
				c.bringUp(0, 1, 2, 3, 4)
				began := c.now
				if _, paid := c.pay(); !paid || c.now-began > resumeLimit {
					t.Errorf("paid is %v after %v (%v):\n%s", paid, c.now-began, c.Err, c.describe())
				}
			})
		}
	}
}

// loadFor makes a request every 20 ms for so many epochs, and leaves the last ones open.
func (c *calm) loadFor(epochs uint64) {
	for end := c.report(0).Epoch + epochs; c.report(0).Epoch < end && c.Err == nil; c.play(20 * time.Millisecond) {
		c.newRequest().amount = 50_000
		c.chase()
	}
}
