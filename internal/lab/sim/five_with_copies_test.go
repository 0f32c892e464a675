package sim

import (
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

// refuseBeyondCopies has 0, 1, 2, 5 and 6 refuse a request, which leaves no trace on the ledger. All are then down.
// It returns the request, and copies of all disks from before it.
func (c *calm) refuseBeyondCopies() (v *version, copies []*memstore.Disk) {
	c.expectPayment()
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	for _, n := range c.nodes {
		copies = append(copies, n.disk.Copy())
	}
	c.bringUp(0, 1, 2, 5, 6)
	v = c.newRequest()
	v.amount = 2000e8
	if !c.retryUntil(func() bool { return c.chase() || v.status != request.Unknown }) {
		c.t.Fatalf("the request is not refused (%v)", c.Err)
	}
	c.keepDown(0, 1, 2, 5, 6)
	return v, copies
}

// Of the five, only signer 2 knows of the refusal.
func TestFivePayThoughTwoOfThemRunOnCopies(t *testing.T) {
	t.Parallel()
	for _, found := range []func(*testing.T) *calm{newUnbacked, newBacked} {
		for _, empty := range []bool{false, true} {
			c := found(t)
			v, copies := c.refuseBeyondCopies()
			c.nodes[0].replaceDisk(copies[0])
			if c.nodes[1].replaceDisk(copies[1]); empty {
				c.nodes[1].wipe()
			}
			c.bringUp(0, 1, 2, 3, 4)
			c.expectPayment()
			if status, _, _ := c.lookUp(0, v.id); status != request.Refused {
				t.Errorf("with an empty disk: %v; the refused request is %v", empty, status)
			}
		}
	}
}

func TestFiveWaitIfThreeOfThemRunOnCopiesOrAreEmpty(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{false, true} {
		c := newUnbacked(t)
		_, copies := c.refuseBeyondCopies()
		for i, n := range c.nodes[:3] {
			n.replaceDisk(copies[i])
		}
		if empty {
			c.nodes[2].wipe()
		}
		c.bringUp(0, 1, 2, 3, 4)
		if c.play(10 * time.Second); c.report(0).Phase != string(replica.Restored) || c.Err != nil {
			t.Errorf("with an empty disk: %v (%v)\n%s", empty, c.Err, c.describe())
		}
	}
}
