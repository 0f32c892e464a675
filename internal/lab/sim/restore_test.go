package sim

import (
	"testing"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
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

// A client is told of a payment two rounds before the order applies it. Every signer stops in between.
func TestSignersHaltIfTheLedgerHasLostAnEntryThatTheyOnlyAttested(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	c.play(time.Second)
	backup, v, first := len(c.ledger.feed), c.newRequest(), c.nodes[0].process.replica
	v.amount = 50_000
	c.chase()
	applied := first.Treasury().Position()
	for told := false; !told; c.play(10 * time.Microsecond) {
		records, _, _, err := first.Confirmations(applied, access.Everything)
		must(err)
		told = records != nil
	}
	if first.Treasury().Position() != applied {
		t.Fatal("the order has applied the entry already")
	}
	c.check.restored = true
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.ledger.rewind(backup)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	for range 1000 {
		c.play(2 * time.Millisecond)
		for _, n := range c.nodes {
			n.process.replica.Lookup(n.clock(), request.Refs(chartertest.RequesterName, v.id), func(records []request.Record, err error) {
				if err == nil {
					t.Fatalf("%v says %v", n, records[0].Status)
				}
			})
		}
	}
	for i := range c.nodes {
		if r := c.report(i); r.Phase != "halted" {
			t.Errorf("signer %d is %s", i, r.Phase)
		}
	}
}

// The state has no hash of the ledger until an entry is reported: after an opening, as here, or an upgrade from 0.1.0.
func TestSignersNoticeARestoredLedgerBeforeTheyHaveReportedAnEntry(t *testing.T) {
	t.Parallel()
	for _, grown := range []int{0, 3} {
		c := newCalm(t, 1, 2000)
		c.check.restored = true
		c.keepDown(0, 1, 2, 3, 4, 5, 6)
		c.ledger.rewind(1)
		for range grown {
			c.ledger.deposits = c.mint(1, 1000, 1e6)
			c.ledger.mine()
		}
		c.bringUp(0, 1, 2, 3, 4, 5, 6)
		c.play(500 * time.Millisecond)
		for i := range c.nodes {
			if r := c.report(i); r.Phase != "halted" {
				t.Errorf("after %d other entries, signer %d is %s", grown, i, r.Phase)
			}
		}
	}
}
