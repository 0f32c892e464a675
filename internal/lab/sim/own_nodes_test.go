package sim

// These tests give the ledger the ways of a real chain, of which each operator runs a node.

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/ledger"
	"quorate/internal/core/replica"
)

// lag makes the members' nodes stand still, and lets all others catch up.
func (c *calm) lag(members ...int) {
	c.ledger.terms.MayLag, c.ledger.lagging = true, map[int]int{}
	for _, member := range members {
		c.ledger.lagging[member] = len(c.ledger.feed)
	}
	c.ledger.restart(false)
}

func (c *calm) wantBehind(member int) {
	c.t.Helper()
	r := c.report(member)
	if r.Signing || len(r.Stalls) != 1 || r.Stalls[0].Cause != replica.NoLedgerHere || !strings.Contains(r.Stalls[0].Reason, "node is behind") {
		c.t.Fatalf("signer %d is %s with %v (error: %v)", member, r.Phase, r.Stalls, c.Err)
	}
}

func TestSignersWaitForNodesThatLag(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.lag(5, 6)
	c.expectPayment()
	c.keepDown(6)
	c.bringUp(6)
	c.play(5 * time.Second)
	c.wantBehind(5)
	c.wantBehind(6)
	c.lag()
	c.play(5 * time.Second)
	c.wantWell("after the nodes caught up")
	c.keepDown(0, 1)
	c.expectPayment()
}

func TestASignerWaitsForANodeThatLagsBehindItsNotice(t *testing.T) {
	t.Parallel()
	c := newUnconfirmed(t)
	c.noticeAlone(t, 0)
	c.lag()
	c.restartStray()
	c.wantBehind(stray)
	c.ledger.mine()
	c.play(3 * time.Second)
	if r := c.report(stray); !r.Signing {
		t.Errorf("it is %s with %v (%v)", r.Phase, r.Stalls, c.Err)
	}
}

func TestANodeOnAnotherForkHaltsItsSignerWithTheHeight(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.expectPayment()
	c.check.restored = true
	c.ledger.feed[1].Hash[0]++
	c.lag()
	c.play(time.Second)
	if r := c.report(0); r.Phase != "halted" || !strings.Contains(r.Detail, "position 2 (height 20) its hash is") {
		t.Errorf("it is %s: %s (%v)", r.Phase, r.Detail, c.Err)
	}
}

func TestAnEvictedTransactionIsSubmittedAgain(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.ledger.interval = time.Hour
	c.sendAmounts(50_000, 60_000)
	for range 3 {
		if c.play(2 * time.Second); len(c.ledger.mempool) != 2 || len(c.ledger.seen) != 2 || c.Err != nil {
			t.Fatalf("the mempool has %d of %d transactions (%v)", len(c.ledger.mempool), len(c.ledger.seen), c.Err)
		}
		c.ledger.evict()
	}
}

func TestASlowLedgerIsAStallOnlyWhenItIsFarPastItsOwnDelay(t *testing.T) {
	t.Parallel()
	for delay, limit := range map[time.Duration]time.Duration{0: 90 * time.Second, 150 * time.Second: 10 * time.Minute} {
		c := newCalm(t, 1, 100)
		c.ledger.interval, c.ledger.terms.Delay = time.Hour, delay
		c.ledger.restart(false)
		c.sendAmounts(50_000)
		c.play(limit - 5*time.Second)
		c.wantWell("within the ledger's time")
		c.play(10 * time.Second)
		c.wantCause(replica.NoLedger)
	}
}

func TestNoSignerReportsADepositToAnotherScript(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 100)
	c.play(time.Second)
	at := c.ledger.pointAt(uint64(len(c.ledger.feed)))
	e := c.ledger.entryAfter(at, nil, c.mint(1, 5000, 6000))
	e.Deposits = slices.Insert(e.Deposits, 0, ledger.Deposit{Treasury: 9, Coins: c.mint(1, 5000, 6000)})
	for _, n := range c.nodes {
		c.ledger.update(n.process.stream, ledger.Update{Entries: []ledger.Entry{e}, Current: true})
	}
	c.play(3 * time.Second)
	if c.wantWell("after a wrong entry"); c.nodes[0].process.replica.Treasury().Position() != at.Position {
		t.Error("the entry was applied")
	}
}

func TestSeedsOnOwnNodes(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range uint64(4) {
		result := Run(firstOnOwnNodes+seed, nil)
		if maps.Copy(reached, result.Reached); result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
		}
	}
	for _, f := range nodeFaults {
		if reached["fault: "+f.name] == 0 {
			t.Errorf("no seed had the fault %q", f.name)
		}
	}
}
