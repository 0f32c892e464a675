package sim

import (
	"testing"
)

// The backups still have the founding state. A restored signer writes a later checkpoint as it loads that, and so never
// repeats the first proof in its superblock. If a power loss takes it back there and that proof is damaged, it no
// longer knows its epoch, and gives up being intact.
func TestAYoungGroupThatWasJustRestoredOutlivesDamagedCertificates(t *testing.T) {
	t.Parallel()
	c := newBacked(t)
	for range 5 {
		c.payNew(1)
	}
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		n.restoreVault()
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.comeBack()
	c.awaitVaults()
	c.keepDown(0, 1, 2, 3)
	for _, n := range c.nodes[:4] {
		n.disk.Crash(loseAll{})
		n.disk.Rot([]byte(keyStatus))
		c.rotten, n.badPages, n.badStatus = true, true, true
	}
	c.bringUp(0, 1, 2, 3)
	if _, paid := c.pay(); !paid {
		t.Errorf("paid: %v (%v)\n%s", paid, c.Err, c.describe())
	}
}
