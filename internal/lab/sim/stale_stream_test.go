package sim

import (
	"testing"
	"time"
)

// A stream that was opened for the old state says nothing more while the ledger is quiet, and the ledger stays
// quiet until the fifth signer signs. So a copy must end that stream, and not wait for its next update to fail.
func TestASignerSignsAfterACopyThoughTheLedgerIsQuiet(t *testing.T) {
	const laggard = 6
	c := newCalm(t, 1, 1000)
	c.limits.CheckpointEpochs, c.limits.HistoryBytes = 32, 1
	c.refound()
	c.bringUp(0, 1, 2, 3, 4, 5, laggard)
	c.pay()
	mend := c.cut(func(from, to int) bool { return (from == laggard) != (to == laggard) })
	c.payFor(2 * time.Second)
	c.play(4 * time.Second)
	if s := c.nodes[laggard].process.stream; s == nil || s.ended || !c.ledger.idle() {
		t.Fatalf("the laggard has no stream, or the ledger isn't quiet (%v):\n%s", c.Err, c.describe())
	}
	mend()
	if !c.playUntil(resumeLimit, func() bool { return c.report(laggard).Snapshots > 0 }) {
		t.Fatalf("the laggard made no copy (%v):\n%s", c.Err, c.describe())
	}
	c.keepDown(0, 1)
	if _, paid := c.pay(); !paid {
		t.Errorf("five signers didn't pay after one of them copied a state (%v):\n%s", c.Err, c.describe())
	}
}
