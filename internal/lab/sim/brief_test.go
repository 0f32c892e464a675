package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

func TestLargeEntriesAreReportedWholeOnceAndAlwaysApplied(t *testing.T) {
	const entries = 14
	for name, fault := range map[string]struct {
		begin func(*calm)
		whole int // reports, at most
	}{
		"all up":   {func(*calm) {}, entries},
		"two dead": {func(c *calm) { c.keepDown(5, 6); c.payFor(time.Second) }, entries},
		"two in the order read no ledger": {func(c *calm) {
			c.nodes[5].process.stream.ended, c.nodes[6].process.stream.ended = true, true
		}, 6 * entries},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCalm(t, 1, 1000)
			fault.begin(c)
			c.play(2 * time.Second)
			for range entries {
				c.ledger.deposit(c.mint(500, 1000, 1e6))
				c.play(time.Second)
				if applied := c.nodes[0].process.replica.Treasury().Position(); applied != uint64(len(c.ledger.feed)) || c.Err != nil {
					t.Fatalf("the order has applied %d of %d entries: %v", applied, len(c.ledger.feed), c.Err)
				}
			}
			if whole := c.wholeReports(); whole < entries || whole > fault.whole {
				t.Errorf("%d entries were reported whole %d times", entries, whole)
			}
		})
	}
}

func (c *calm) wholeReports() (n int) {
	for _, round := range c.rounds {
		for _, b := range round {
			for _, r := range b.Content.(*replica.Content).Payload.Reports {
				n += min(r.Deposits.Len(), 1)
			}
		}
	}
	return n
}

// Large entries of deposits come just before a payment's. A client is told of that, and every signer stops before the
// order has applied it. The ledger comes back without any of them, so only the signers' blocks can show the loss.
func TestSignersHaltIfTheLedgerHasLostAnAttestedPaymentBehindDeposits(t *testing.T) {
	for _, entries := range []int{1, 100} {
		for _, dead := range [][]int{nil, {3}, {3, 4}} {
			t.Run(fmt.Sprint(entries, " entries, dead ", dead), func(t *testing.T) {
				t.Parallel()
				c := newCalm(t, 1, 100)
				c.pay()
				c.play(time.Second)
				c.ledger.interval = time.Hour
				backup, v := len(c.ledger.feed), c.newRequest()
				v.amount = 50_000
				c.submit([]*version{v}, slices.Values([]int{0}))
				c.play(time.Second)
				c.keepDown(dead...)
				for range entries {
					c.ledger.deposits = c.mint(300, 1000, 1e6)
					c.ledger.confirm(0)
				}
				c.ledger.mine()
				for end := c.now + 5*time.Second; v.status != request.Confirmed; c.play(10 * time.Microsecond) {
					if c.now > end || c.Err != nil {
						t.Fatalf("the payment is %v (%v):\n%s", v.status, c.Err, c.describe())
					}
				}
				if applied := c.nodes[0].process.replica.Treasury().Position(); entries == 1 && applied > uint64(backup) {
					t.Error("the client had to wait until the order had applied the deposits")
				}
				c.check.restored = true
				c.keepDown(0, 1, 2, 3, 4, 5, 6)
				c.ledger.rewind(backup)
				c.bringUp(0, 1, 2, 3, 4, 5, 6)
				c.play(haltLimit)
				for i, n := range c.nodes {
					n.call(func(p *process, now time.Time) {
						p.replica.Lookup(now, request.Refs(v.requester, v.id), func(records []request.Record, err error) {
							if err == nil {
								t.Errorf("%v says %v of a payment that was confirmed", n, records[0].Status)
							}
						})
					})
					if c.play(time.Second); c.report(i).Phase != "halted" {
						t.Errorf("%v is %s (%v)", n, c.report(i).Phase, c.Err)
					}
				}
			})
		}
	}
}
