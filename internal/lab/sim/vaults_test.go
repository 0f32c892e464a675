package sim

import (
	"maps"
	"testing"
	"time"

	"quorate/internal/base/objects/objectstest"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/lab/knownbug"
)

// newBacked returns a group in which every signer has a backup.
func newBacked(t *testing.T) *calm {
	c, genesis := foundCalm(t, 1, 100)
	c.limits.CheckpointEpochs = 32
	for member := range c.size {
		c.nodes = append(c.nodes, &node{w: c.world, index: member, member: member, disk: genesis.Clone(), vault: &vault{Memory: objectstest.NewMemory()}, tenant: c.firstTenant(member)})
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.awaitVaults()
	return c
}

// comeBack has the operators of a restored group name their point, and resume.
func (c *calm) comeBack() {
	c.play(3 * time.Second)
	c.vouch(0, 1, 2, 3, 4, 5, 6)
	c.play(3 * time.Second)
	c.resumeAfterWords()
	c.play(2 * time.Second)
}

func TestOneCurrentBackupOfAQuorumKeepsARequestFromBeingForgotten(t *testing.T) {
	t.Parallel()
	restoreAfterARequest(t, 3, 1)
	restoreAfterARequest(t, 2, 2)
	if c := restoreAfterARequest(t, 2, 0); !c.report(6).Ready {
		t.Errorf("five current backups don't bring the group back:\n%s", c.describe())
	}
}

// With two more rolled back, four such backups would lack a request and look just the same.
func TestFourCurrentBackupsBringTheGroupBack(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "four current backups don't bring the group back")
	if c := restoreAfterARequest(t, 3, 0); !c.report(6).Ready {
		t.Errorf("four current backups don't bring the group back:\n%s", c.describe())
	}
}

func TestALiarCannotHoldUpARestoreOfTheWholeGroup(t *testing.T) {
	t.Parallel()
	for name, claimed := range map[string][7]uint64{"control": {}, "lie": {6: 1000}, "two small lies": {2: 1, 6: 2}} {
		t.Run(name, func(t *testing.T) {
			c := newBacked(t)
			c.payNew(1)
			c.keepDown(0, 1, 2, 3, 4, 5, 6)
			c.play(time.Second)
			for _, n := range c.nodes {
				n.restoreVault()
			}
			c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
				if s, ok := m.(group.PeerStatus); ok {
					s.Yours += claimed[from.member]
					return s
				}
				return m
			})
			c.bringUp(0, 1, 2, 3, 4, 5, 6)
			c.play(group.ProveWithin)
			c.comeBack()
			if _, paid := c.pay(); !paid {
				t.Errorf("six current backups pay nothing (%v):\n%s", c.Err, c.describe())
			}
		})
	}
}

// Each gets only its own blocks, and those late, so that none becomes a further objector.
func TestOneHonestObjectorKeepsSixRolledBackBackupsFromPassing(t *testing.T) {
	t.Parallel()
	for _, rounds := range []uint64{1, 100} {
		c := newBacked(t)
		c.payNew(1)
		for _, n := range c.nodes {
			n.vault.earlier = maps.Clone(n.vault.Objects)
		}
		c.outgrow(c.report(0).Epoch + rounds)
		c.keepDown(0, 1, 2, 3, 4, 5)
		c.play(time.Second)
		for _, n := range c.nodes[:6] {
			n.vault.Objects, n.vault.harmed = n.vault.earlier, true
			n.restoreVault()
		}
		late := c.now + 8*time.Second
		c.setScript(func(_ *node, to int, m replica.Message) replica.Message {
			switch m := m.(type) {
			case group.PeerStatus, group.FetchSince:
				return m
			case *order.Block:
				if m.Author == to && c.now > late {
					return m
				}
			}
			return nil
		})
		c.bringUp(0, 1, 2, 3, 4, 5)
		c.play(time.Second)
		for range 8 {
			c.vouch(0, 1, 2, 3, 4, 5, 6)
		}
		for i := range 6 {
			if r := c.report(i); c.nodes[i].vouchedIn != nil || r.Ready || c.Err != nil {
				t.Fatalf("%d rounds behind, the backup of signer %d passes (%v):\n%s", rounds, i, c.Err, c.describe())
			}
		}
	}
}

// With two rolled back, the backups are just as they were before the request. So four that seem current prove nothing.
func TestLapsedAndRolledBackBackupsDoNotHideARequest(t *testing.T) {
	t.Parallel()
	for _, rolledBack := range []int{2, 0} {
		if c := restoreAfterARequest(t, 3, rolledBack); c.report(6).Phase != string(replica.Restored) {
			t.Errorf("with %d rolled back, the group doesn't call for its operators:\n%s", rolledBack, c.describe())
		}
	}
}

// restoreAfterARequest has five signers acknowledge a request that never reaches the ledger. Some of their backups have
// lapsed before it, and others are put back to before it. All seven are then restored, and a client reads the request.
func restoreAfterARequest(t *testing.T, lapsed, rolledBack int) *calm {
	c := newBacked(t)
	for _, n := range c.nodes[:lapsed] {
		n.vault.Err = errVault
	}
	c.payNew(1)
	c.keepDown(5, 6)
	c.payNew(1)
	for _, n := range c.nodes {
		n.vault.earlier = maps.Clone(n.vault.Objects)
	}

	resumeLedger := c.stopLedger()
	v := c.newRequest()
	v.amount = 50_000
	if !c.retryUntil(func() bool { return c.chase() || v.status != request.Unknown }) {
		t.Fatalf("the request is not acknowledged (%v)", c.Err)
	}
	c.keepDown(0, 1, 2, 3, 4)
	c.play(time.Second)
	resumeLedger()
	for _, n := range c.nodes[lapsed:][:rolledBack] {
		n.vault.Objects, n.vault.harmed = n.vault.earlier, true
	}
	for _, n := range c.nodes {
		n.vault.Err = nil
		n.restoreVault()
	}
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.check = newChecker() // so that a second history runs on until a client sees it
	c.play(3 * time.Second)
	c.vouch(0, 1, 2, 3, 4, 5, 6) // rashly
	c.play(5 * time.Second)
	c.read(c.nodes[6], v.withdrawal)
	if c.play(5 * time.Second); c.Err != nil {
		t.Errorf("with %d lapsed and %d rolled back: %v", lapsed, rolledBack, c.Err)
	}
	return c
}
