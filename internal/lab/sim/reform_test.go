package sim

import (
	"testing"
	"time"
)

// A liar that stops lying takes the disk of its second copy. Faults still strike that copy's machine, and must not
// take unsynced writes from under the first, which is running.
func TestAReformedLiarSharesNoDisk(t *testing.T) {
	c := newCalm(t, 1, 100)
	first := c.nodes[6]
	second := c.addNode(first.member, first.disk.Clone())
	first.kill()
	c.play(time.Second)
	further := second.disk
	c.reform()
	if first.disk != further {
		t.Fatal("the liar didn't take the disk that had got further")
	}
	if second.disk == first.disk {
		t.Error("two machines have one disk")
	}
}
