package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

func TestARestoredGroupTakesNothingNewAndHarmsNoNewerDisk(t *testing.T) {
	t.Parallel()
	for seed := uint64(firstRestored); seed < firstRestored+40; seed++ {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Honest signers take no request before they have vetted the ledger, but they order a liar's block.
func TestARestoredGroupDoesNotConfirmALookalikeThatALiarOrders(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the lookalike is confirmed")
	const liar = 6
	c := newCalm(t, 1, 1000)
	c.keepDown(liar)
	c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	c.payNew(1)
	backups := c.copyDisks()
	forgotten := c.payNew(1)[0]
	c.check.restored = true
	resumeLedger := c.stopLedger()
	for i, n := range c.nodes[:liar] {
		n.replaceDisk(backups[i])
		n.start()
	}
	c.play(2 * time.Second)
	round := c.report(0).Round + 1
	payload := &treasury.Payload{Batches: []*request.Batch{c.lookalike(forgotten)}}
	c.show(c.seal(liar, round, 1, c.refs(round-1, 0, 1, 2, 3, 4, 5), payload), 0, 1, 2, 3, 4, 5)
	c.readBalance(c.nodes[0])
	c.play(time.Second)
	resumeLedger()
	c.play(5 * time.Second)
	record, err := c.nodes[0].process.replica.Treasury().Lookup(forgotten.requester, "lookalike")
	if err != nil || record.Status == request.Confirmed {
		t.Errorf("the lookalike is %v (%v)", record.Status, err)
	}
}
