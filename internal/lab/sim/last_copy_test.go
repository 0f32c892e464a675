package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/replica"
)

// pastACheckpoint lets the group store its n-th checkpoint, and stops some signers.
func (c *calm) pastACheckpoint(n uint64, stopped ...*node) {
	c.payUntil(n*checkpointEvery + 10)
	c.play(200 * time.Millisecond)
	for _, n := range stopped {
		n.shutDown()
	}
}

// expectStates starts all signers. Each must get a state that it can load.
func (c *calm) expectStates() {
	c.t.Helper()
	for _, n := range c.nodes {
		n.start()
	}
	c.play(5 * time.Second)
	for i, n := range c.nodes {
		if r := c.report(i); n.process.replica.Treasury() == nil {
			c.t.Fatalf("%v has no state: %s (%v)", n, r.Detail, c.Err)
		}
	}
	c.expectWhole()
}

// Six signers have lost a checkpoint's pages, certificate and logs of history, so none can attest it again.
func TestTheOnlyWholeStateOutlivesItsCertificate(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	c.pastACheckpoint(1, c.nodes[1:]...)
	c.nodes[0].shutDown()
	for _, n := range c.nodes {
		n.disk.Rot([]byte(keyStatus))
		n.badStatus = true
	}
	c.rotten, c.nodes[0].badPages = true, true
	for _, n := range c.nodes[1:6] {
		n.rotAll()
	}
	c.nodes[6].wipe()
	for _, n := range c.nodes[:6] {
		n.start()
		if n.checkpointEpoch() == 0 {
			t.Errorf("%v has no certificate", n)
		}
	}
	c.expectStates()
}

func TestAFalseSecondCopyOfACertificateIsNotUsed(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	n := c.nodes[0]
	c.pastACheckpoint(1, n)
	const fact = "replica/proofs"
	proofs := n.disk.Facts.Get(fact)
	proofs[bytes.Index(proofs, n.proof().Statements[0].Signature[:])] ^= 1
	must(n.disk.Facts.Put(store.Changes{fact: proofs}))
	n.disk.Rot([]byte(keyStatus))
	c.rotten, n.badPages, n.badStatus = true, true, true
	if n.start(); n.checkpointEpoch() != 0 {
		t.Error("it has stored the false certificate")
	}
	c.expectWhole()
}

// No signer has the earlier pages, and so none can derive the later ones.
func TestAGroupWaitsAfterTheLossOfAChangedPageAtTwoCheckpoints(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	c.pastACheckpoint(1, c.nodes[5:]...)
	c.pastACheckpoint(2, c.nodes[:5]...)
	earlier, later := &node{disk: c.nodes[6].disk.Clone()}, &node{disk: c.nodes[0].disk.Clone()}
	for _, n := range c.nodes[:5] {
		n.rotAllBut(earlier)
	}
	for _, n := range c.nodes[5:] {
		n.rotAllBut(later)
	}
	c.expectAWaitForPages(7)
}

// expectAWaitForPages is for damage that no protocol can mend. The first so many signers must say so, which sends
// their operators to the salvage that test/cli/destroyed.txtar goes through, and none may serve anybody.
func (c *calm) expectAWaitForPages(damaged int) {
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(5 * time.Second)
	for i, n := range c.nodes {
		if r := c.report(i); r.Ready || i < damaged && !strings.Contains(r.Detail, "it waits for their pages as of epoch") || c.Err != nil {
			c.t.Errorf("%v is %s: %s (%v)", n, r.Phase, r.Detail, c.Err)
		}
	}
}

// The others have kept no history for a signer that had attested it all.
func TestAGroupWaitsAfterTheLossOfEveryStateButOneThatWentBack(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	c.pastACheckpoint(1)
	whole := c.nodes[6]
	backup := whole.disk.Clone()
	c.pastACheckpoint(4, c.nodes...)
	if slices.ContainsFunc(c.nodes, func(n *node) bool { return holdsEpochs(n.disk.History, 2*checkpointEvery, 3*checkpointEvery) }) {
		t.Fatal("history was kept")
	}
	whole.replaceDisk(backup)
	for _, n := range c.nodes[:6] {
		n.rotAllBut(whole)
	}
	c.expectAWaitForPages(6)
}

func TestAStateIsCopiedThoughEveryCertificateKeepsGoingBad(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	c.pastACheckpoint(1)
	empty := c.nodes[6]
	empty.wipe()
	empty.start()
	c.rotten = true
	c.setScript(func(_ *node, to int, m replica.Message) replica.Message {
		if _, asks := m.(catchup.Query); asks {
			n := c.nodes[to]
			n.disk.Rot([]byte(keyStatus))
			n.badPages, n.badStatus = true, true
		}
		return m
	})
	if !c.playUntil(2*time.Second, func() bool { return c.report(6).Ready }) {
		t.Errorf("it is %s (error: %v)", c.report(6).Detail, c.Err)
	}
}
