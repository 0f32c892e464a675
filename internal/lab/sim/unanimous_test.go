package sim

import (
	"testing"
	"time"

	"quorate/internal/identity/charter"
)

// A certificate takes every member, so the one that comes with the history has no statement that the signer can count yet.
func TestAGroupThatNeedsEverySignerOutlivesAnOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(*node){"old": (*node).restoreBackup, "empty": (*node).wipe} {
		c := newCalm(t, 1, 1000, func(c *charter.Charter) { c.Threshold = 7 })
		c.shape = shape{7, 7, 7, 6}
		n := c.nodes[0]
		n.backup = n.disk.Clone()
		c.payFor(time.Second)
		c.play(time.Second)
		replace(n)
		n.start()
		if _, paid := c.pay(); !paid || c.Err != nil {
			t.Errorf("with an %s disk, paid: %v (%v)\n%s", name, paid, c.Err, c.describe())
		}
	}
}
