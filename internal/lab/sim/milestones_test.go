package sim

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
)

// refuse has the group record a request that leaves no trace on the ledger, and returns the milestone of that.
func (c *calm) refuse() *receipt.Milestone {
	v := c.newRequest()
	v.amount = 2000e8
	if !c.retryUntil(func() bool { c.chase(); return v.status == request.Refused }) {
		c.t.Fatalf("the request is %v (%v)", v.status, c.Err)
	}
	c.play(time.Second)
	return c.nodes[0].process.replica.Milestone()
}

// forgetARefusal returns a stopped group whose images lack a refusal, with the newer disks.
func forgetARefusal(t *testing.T) (c *calm, forgotten *receipt.Milestone, newer []*memstore.Disk) {
	c = newCalm(t, 1, 1000)
	c.payNew(1)
	images := c.copyDisks()
	c.outgrow(c.report(0).Epoch + 100)
	forgotten = c.refuse()
	c.outgrow(c.report(0).Epoch + 1500) // past a checkpoint
	c.play(time.Minute)
	newer, c.check.restored = c.copyDisks(), true
	for i, n := range c.nodes {
		n.replaceDisk(images[i])
	}
	return c, forgotten, newer
}

func (c *calm) showMilestone(m *receipt.Milestone, signer int) {
	c.nodes[signer].call(func(p *process, now time.Time) { p.replica.Show(now, m, func(bool) {}) })
}

func (c *calm) wantHaltOnMilestone(signers ...int) {
	c.t.Helper()
	c.play(5 * time.Second)
	for _, i := range signers {
		if r := c.report(i); r.Phase != "halted" || !strings.Contains(r.Detail, "history lacks") || c.Err != nil {
			c.t.Fatalf("signer %d is %s: %s (%v)", i, r.Phase, r.Detail, c.Err)
		}
	}
}

func TestAClientsMilestoneHaltsRolledBackImages(t *testing.T) {
	t.Parallel()
	for _, passed := range []bool{false, true} {
		c, forgotten, _ := forgetARefusal(t)
		c.bringUp(0, 1, 2, 3, 4, 5, 6)
		if c.play(2 * time.Second); passed {
			c.outgrow(forgotten.Height + 30)
			c.play(time.Minute)
		}
		if r := c.report(3); !r.Ready || passed != (r.Epoch > forgotten.Height) {
			t.Fatalf("with no witness, it is %s at epoch %d", r.Phase, r.Epoch)
		}
		c.showMilestone(forgotten, 3)
		c.wantHaltOnMilestone(0, 1, 2, 3, 4, 5, 6)
		c.keepDown(0, 1, 2, 3, 4, 5, 6)
		c.bringUp(0, 1, 2, 3, 4, 5, 6)
		c.wantHaltOnMilestone(0, 1, 2, 3, 4, 5, 6)
	}
}

// Images that have yet to pass it catch up from it instead.
func TestALoneNewerDiskHaltsRolledBackImages(t *testing.T) {
	t.Parallel()
	for _, lead := range []uint64{0, 2000} {
		c, _, newer := forgetARefusal(t)
		c.keepDown(0)
		c.nodes[0].replaceDisk(newer[0])
		c.bringUp(1, 2, 3, 4, 5, 6)
		for c.play(2 * time.Second); c.report(1).Epoch < lead && c.Err == nil; c.play(100 * time.Millisecond) {
			c.readBalance(c.nodes[1])
		}
		c.bringUp(0)
		if lead > 0 {
			c.wantHaltOnMilestone(1, 2, 3, 4, 5, 6)
		} else if c.play(5 * time.Second); c.nodes[1].process.replica.Treasury().Requests() != 2 || c.Err != nil {
			t.Errorf("the refusal is forgotten (%v)", c.Err)
		}
	}
}

// The signers that are shown them are level, behind, on an old image, or empty.
func TestNoMilestoneOfItsOwnHaltsASoundGroup(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := newCalm(t, seed, 1000)
		images := c.copyDisks()
		milestones := []*receipt.Milestone{c.refuse()}
		c.keepDown(4)
		c.outgrow(c.report(0).Epoch + 40*seed)
		milestones = append(milestones, c.refuse())
		c.nodes[5].replaceDisk(images[5])
		c.nodes[6].wipe()
		c.bringUp(4, 5, 6)
		for range 500 {
			c.showMilestone(pick(c.world, milestones...), c.rng.IntN(7))
			c.play(time.Millisecond)
		}
		c.payNew(1)
		c.play(5 * time.Second)
		for i := range c.nodes {
			if r := c.report(i); !r.Ready || c.Err != nil {
				t.Fatalf("in world %d, signer %d is %s: %s (%v)", seed, i, r.Phase, r.Detail, c.Err)
			}
		}
	}
}

func TestAnEmptiedDiskIgnoresAMilestoneThatItsGroupHasGivenUp(t *testing.T) {
	t.Parallel()
	c, forgotten, _ := forgetARefusal(t)
	for _, n := range c.nodes {
		must(n.disk.Facts.Put(store.Changes{"replica/given-up": binary.AppendUvarint(nil, forgotten.Height)}))
	}
	c.nodes[6].wipe()
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(3 * time.Second)
	c.showMilestone(forgotten, 6)
	if c.play(5 * time.Second); !c.report(6).Ready {
		t.Errorf("it is %s, and its peers are %s (%v)", c.report(6).Phase, c.report(0).Phase, c.Err)
	}
}
