package sim

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/lab/knownbug"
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

// Three are checked originals. The others are unsure of their disks in each way there is, and start together with those or after them.
func TestFivePayThoughTwoOfThemAreUnsureOfTheirDisks(t *testing.T) {
	t.Parallel()
	harms := map[string]func(n *node, old *memstore.Disk){
		"copy":      func(n *node, _ *memstore.Disk) { n.disk = n.disk.Copy() },
		"old copy":  func(n *node, old *memstore.Disk) { n.replaceDisk(old) },
		"empty":     func(n *node, _ *memstore.Disk) { n.wipe() },
		"restored":  func(n *node, _ *memstore.Disk) { n.restoreVault() },
		"unchecked": func(*node, *memstore.Disk) {},
	}
	for i, kinds := range [][2]string{
		{"copy", "copy"}, {"copy", "empty"}, {"empty", "empty"}, {"old copy", "old copy"}, {"restored", "empty"},
		{"unchecked", "unchecked"}, {"unchecked", "empty"}, {"unchecked", "old copy"},
	} {
		t.Run(kinds[0]+" and "+kinds[1], func(t *testing.T) {
			c := newBacked(t)
			c.keepDown(0, 1)
			old := []*memstore.Disk{c.nodes[0].disk.Copy(), c.nodes[1].disk.Copy()}
			for n, kind := range kinds {
				if kind == "unchecked" { // its peers record the lapse in the next payment
					c.nodes[n].vault.Err = errVault
				}
			}
			c.bringUp(0, 1)
			c.play(4 * time.Second)
			c.expectPayment()
			c.keepDown(0, 1, 5, 6)
			restarting := []int{0, 1}
			if i%2 == 1 {
				c.keepDown(2, 3, 4)
				restarting = append(restarting, 2, 3, 4)
			}
			for n, kind := range kinds {
				harms[kind](c.nodes[n], old[n])
			}
			c.bringUp(restarting...)
			c.play(3 * time.Second)
			if _, paid := c.pay(); !paid || c.report(0).Phase != "ready" {
				t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
			}
		})
	}
}

// A lapse takes four peers whose backups work, and here there are three.
func TestFivePayThoughTwoOfTheirBackupsFail(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `nothing is paid, and one of them says "waiting for its backup" \(<nil>\)`)
	c := newBacked(t)
	c.keepDown(5, 6)
	c.nodes[0].vault.Err, c.nodes[1].vault.Err = errVault, errVault
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid, and one of them says %q (%v)", c.report(0).Detail, c.Err)
	}
}

// Signer 2 alone has the refusal on its disk. Unless it is a checked original that says so, the five must wait.
func TestTwoOldCopiesForgetNoRefusalBesideThreeOriginals(t *testing.T) {
	t.Parallel()
	for _, third := range []string{"sound", "old", "old, with its backup out of reach"} {
		t.Run(third, func(t *testing.T) {
			c := newBacked(t)
			v, copies := c.refuseBeyondCopies()
			for i, n := range c.nodes[:2] {
				n.replaceDisk(copies[i])
				n.vault.Err = errVault
			}
			if third != "sound" {
				must(copies[2].Facts.Put(store.Changes{store.Copied: nil}))
				c.nodes[2].replaceDisk(copies[2])
			}
			if strings.HasSuffix(third, "reach") {
				c.nodes[2].vault.Err = errVault
			}
			c.bringUp(0, 1, 2, 3, 4)
			c.play(10 * time.Second)
			if restored := c.report(0).Phase == string(replica.Restored); restored == (third == "sound") || c.Err != nil {
				t.Fatalf("(%v)\n%s", c.Err, c.describe())
			}
			for _, n := range c.nodes[:3] {
				n.vault.Err = nil
			}
			if third != "sound" {
				c.bringUp(5, 6)
			}
			c.play(40 * time.Second)
			c.expectPayment()
			if v.status != request.Refused {
				t.Errorf("the request is %v", v.status)
			}
		})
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

// With no backups, the five see just what they see if signer 2 is sound and nothing was refused. So they must wait in both cases.
func TestAnUnnoticedOldDiskBesideTwoCopiesForgetsNoRefusal(t *testing.T) {
	t.Parallel()
	c := newUnbacked(t)
	_, copies := c.refuseBeyondCopies()
	must(copies[2].Facts.Put(store.Changes{store.Copied: nil}))
	for i, n := range c.nodes[:3] {
		n.replaceDisk(copies[i])
	}
	c.bringUp(0, 1, 2, 3, 4)
	if c.play(10 * time.Second); c.report(0).Phase != string(replica.Restored) || c.Err != nil {
		t.Errorf("the five go on without the refusal (%v)\n%s", c.Err, c.describe())
	}
}
