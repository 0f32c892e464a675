package sim

import (
	"testing"
	"time"

	"quorate/internal/base/store"
)

// The first epoch that a start notes must lie above any that was signed, however little of the last round was stored.
func TestASoundGroupUnderRules3OutlivesAPowerLossJustAfterItSigns(t *testing.T) {
	t.Parallel()
	c := calmUnderRules3(t)
	c.keepDown(5, 6)
	c.payNew(1)
	paid := len(c.ledger.accepted)
	c.sendAmounts(1000)
	for end := c.now + time.Second; len(c.ledger.accepted) == paid && c.now < end; {
		c.play(10 * time.Microsecond)
	}
	if len(c.ledger.accepted) == paid || c.nodes[0].process.replica.Treasury().Version() != 3 {
		t.Fatalf("nothing was signed under rules 3 (%v):\n%s", c.Err, c.describe())
	}
	for _, n := range c.nodes[:5] {
		n.losePower()
	}
	c.bringUp(0, 1, 2, 3, 4)
	wantPaidAfterRestart(c)
}

func wantPaidAfterRestart(c *calm) {
	c.t.Helper()
	if _, paid := c.pay(); !paid || c.Err != nil {
		c.t.Errorf("nothing more is paid (%v):\n%s", c.Err, c.describe())
	}
}

// reviveNotes stops all with a payment in the mempool. They then start with a note that doubts every template.
func reviveNotes(c *calm) {
	c.payNew(1)
	c.ledger.interval = time.Second
	paid := len(c.ledger.accepted)
	c.sendAmounts(1000)
	c.play(200 * time.Millisecond)
	if len(c.ledger.accepted) == paid || len(c.ledger.mempool) == 0 {
		c.t.Fatal("no payment is in the mempool")
	}
	c.keepDown(0, 1, 2, 3, 4)
	var batch store.Batch
	batch.Set([]byte("\x00replica/unchecked"), []byte{0})
	for _, n := range c.nodes[:5] {
		must(n.disk.State.Write(&batch))
	}
	c.bringUp(0, 1, 2, 3, 4)
}

func TestNoNoteDoubtsAPaymentOfRules4(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 1000)
	c.keepDown(5, 6)
	reviveNotes(c)
	wantPaidAfterRestart(c)
}

// The operators stop the signer that kept the group under rules 3, and the rounds go on.
func TestALookalikeStaysInDoubtOnceRules4HaveBegun(t *testing.T) {
	t.Parallel()
	c := calmUnderRules3(t)
	forgotten, resumeLedger := restoreBesideALiar(c)
	orderLookalike(c, forgotten)
	c.outgrow(c.report(0).Epoch + 100)
	if version := c.nodes[0].process.replica.Treasury().Version(); version != 4 {
		t.Fatalf("the group is under rules %d", version)
	}
	resumeLedger()
	wantLookalikeOpen(c, forgotten, "able to sign")
}
