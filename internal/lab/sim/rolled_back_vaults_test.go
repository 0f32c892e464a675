package sim

import (
	"maps"
	"testing"
	"time"

	"quorate/internal/core/request"
)

// Signers 0 to 4 acknowledge a request. The backup of 0 has lapsed before it, and those of 1 and 2 are rolled back to
// before the lapse. Only 3 and 4 could tell, and they stay away. So it is for the operators to notice.
func TestARestoreWithoutTwoSignersNoticesALapseAndTwoRollbacks(t *testing.T) {
	t.Parallel()
	c := restoreWithoutTheWitnesses(t)
	c.wantPhase("without its operators", "restored", 0, 1, 2, 5, 6)
	if point, err := c.nodes[0].process.replica.Point(); err != nil || point.Last.Number != 1 || point.Last.ID != c.clients.requests[0].id {
		t.Errorf("the operators can't see that the second request is missing: %+v, %v", point, err)
	}
}

func TestTheAbsentSignersHaltARestoreThatHasForgotten(t *testing.T) {
	t.Parallel()
	c := restoreWithoutTheWitnesses(t)
	c.vouch(0, 1, 2, 5, 6) // wrongly
	c.check.restored = true
	c.outgrow(c.report(0).Epoch + 100)
	c.nodes[3].diverged, c.nodes[4].diverged = true, true // they may give way
	c.bringUp(3, 4)
	c.wantHaltOnMilestone(0, 1, 2, 5, 6)
}

func restoreWithoutTheWitnesses(t *testing.T) *calm {
	c := newBacked(t)
	c.payNew(1)
	c.keepDown(5, 6)
	c.play(time.Second)
	for _, n := range c.nodes[1:3] {
		n.vault.earlier = maps.Clone(n.vault.Objects)
	}
	c.nodes[0].vault.Err = errVault

	resumeLedger := c.stopLedger()
	v := c.newRequest()
	v.amount = 50_000
	if !c.retryUntil(func() bool { return c.chase() || v.status != request.Unknown }) {
		t.Fatalf("the request is not acknowledged (%v)", c.Err)
	}
	c.keepDown(0, 1, 2, 3, 4)
	c.play(time.Second)
	resumeLedger()
	for _, n := range c.nodes[1:3] {
		n.vault.Objects, n.vault.harmed = n.vault.earlier, true
	}
	for _, n := range c.nodes {
		n.vault.Err = nil
		n.restoreVault()
	}
	c.bringUp(0, 1, 2, 5, 6)
	c.check = newChecker() // so that a second history runs on
	if c.play(10 * time.Second); c.Err != nil {
		t.Fatal(c.Err)
	}
	return c
}
