package sim

import (
	"testing"
	"time"
)

// The signer's own stream starts at a point that the restored ledger still has, and never moves.
func TestASignerHaltsWhenItsPeersReportAnEntryThatTheLedgerHasLost(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.nodes[0].process.replica.LedgerLost(errLedger)
	c.nodes[0].process.stream.ended = true
	repair := c.cut(func(_, to int) bool { return to == 0 })
	c.ledger.deposit(c.mint(1, 1000, 1000))
	c.play(time.Second)
	c.check.restored = true
	c.ledger.rewind(1)
	c.nodes[0].process.stream = nil
	c.nodes[0].process.handle(func(time.Time) {})
	c.play(time.Second)
	repair()
	c.play(20 * time.Second)
	if r := c.report(0); r.Phase != "halted" {
		t.Errorf("signer 0 is %s (%v):\n%s", r.Phase, c.Err, c.describe())
	}
}
