package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

func TestARefusalForFundsWaitsForAFreshViewOfTheLedger(t *testing.T) {
	c := newCalm(t, 1, 1)
	// The ledger confirms a refill, and goes out of reach before any signer hears of it.
	repair := c.stopLedger()
	c.ledger.deposits = c.mint(1, 9e8, 9e8)
	c.ledger.mine()
	covered, beyond := c.newRequest(), c.newRequest()
	covered.amount, beyond.amount = 5e8, 20e8
	for range 10 {
		c.chase()
		c.play(time.Second)
	}
	if covered.status != request.Unknown || c.Reached["status: left open, undecided"] == 0 {
		t.Fatalf("without the ledger the request is %v (%v)", covered.status, c.Err)
	}
	repair()
	if !c.payEverything() || !covered.paid || beyond.status != request.Refused {
		t.Errorf("the requests end as %v and %v (%v)", covered.status, beyond.status, c.Err)
	}
}

func TestSignersHaltOnALedgerThatWasRestored(t *testing.T) {
	for name, s := range map[string]struct {
		deposits int // entries that it confirms afterwards
		restart  bool
	}{"shorter": {0, false}, "as long": {1, false}, "longer": {5, false}, "while the signers were down": {5, true}} {
		t.Run(name, func(t *testing.T) {
			c := newCalm(t, 1, 100)
			backup := slices.Clone(c.ledger.feed)
			undone, _ := c.pay()
			c.play(time.Second)
			c.check.restored = true
			if s.restart {
				c.keepDown(0, 1, 2, 3, 4, 5, 6)
			}
			c.ledger.restart(true)
			c.ledger.feed = backup
			for range s.deposits {
				c.ledger.deposits = []bitcoin.Coin{c.mint(1, 1000, 1000)[0]}
				c.ledger.mine()
			}
			c.bringUp(0, 1, 2, 3, 4, 5, 6)
			for range 200 {
				c.play(10 * time.Millisecond)
				for _, n := range c.nodes {
					n.process.replica.Lookup(n.clock(), request.Refs(chartertest.RequesterName, undone.id), func(_ []request.Record, err error) {
						if err == nil && n.process.phase == "halted" {
							t.Fatalf("%v still answers", n)
						}
					})
				}
			}
			for i := range c.nodes {
				if r := c.report(i); r.Phase != "halted" || !strings.Contains(r.Detail, "another history") || r.Signing {
					t.Errorf("signer %d is %s: %s", i, r.Phase, r.Detail)
				}
			}
		})
	}
}

func TestAHaltedGroupAnswersNothingAfterARestartWithoutTheLedger(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	backup := slices.Clone(c.ledger.feed)
	c.payNew(1)
	c.play(time.Second)
	c.check.restored = true
	c.ledger.restart(true)
	c.ledger.feed, backup = backup, c.ledger.feed
	c.play(2 * time.Second)
	resumeLedger := c.stopLedger()
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(10 * time.Second)
	if n := c.nodes[0]; c.report(0).Ready || n.process.replica.Ordered(n.clock()) || c.Err != nil {
		t.Fatalf("it shows a payment that the ledger has lost (%v)", c.Err)
	}
	c.ledger.feed = backup
	resumeLedger()
	if c.play(5 * time.Second); !c.report(0).Ready || c.Err != nil {
		t.Errorf("with the newer ledger it is %s (%v)", c.report(0).Phase, c.Err)
	}
}
