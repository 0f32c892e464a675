package sim

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

const stray = 6

// newUnconfirmed returns a busy group in three regions, with payments in the mempool of a ledger that confirms only by hand.
func newUnconfirmed(t *testing.T) *calm {
	c := newRegions(t)
	c.bringUp(5, stray)
	c.play(2 * time.Second)
	c.ledger.interval = time.Hour
	c.trickle(time.Second)
	c.play(2 * time.Second)
	c.check.restored = true
	return c
}

// noticeAlone shows only one signer some deposits, an entry that confirms the mempool, and one more deposit. The signer
// sends a notice, and loses power.
func (c *calm) noticeAlone(t *testing.T, deposits int) {
	n, at := c.nodes[stray], c.ledger.pointAt(uint64(len(c.ledger.feed)))
	n.process.stream.ended = true
	entries := make([]ledger.Entry, deposits+2)
	for i := range entries {
		var spends []bitcoin.TxID
		coins := []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1, byte(i)}}, Amount: 5000}}
		if i == deposits {
			coins = nil
			for _, template := range c.ledger.mempool {
				spends = append(spends, template.ID())
			}
		}
		entries[i] = c.ledger.entryAfter(at, spends, coins)
		at = entries[i].Point()
	}
	sent := false
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		_, notice := m.(replica.Notice)
		sent = sent || notice && from == n
		return m
	})
	c.readBalance(n) // it makes a block, and can make no other at once
	c.play(farHop / 4)
	n.call(func(p *process, now time.Time) {
		p.replica.Observe(now, ledger.Update{Entries: entries, Current: true})
	})
	if c.play(time.Millisecond); !sent {
		t.Fatalf("it sent no notice (%v)", c.Err)
	}
	c.setScript(nil)
	c.keepDown(stray)
	n.disk.Crash(loseAll{})
}

func (c *calm) restartStray() {
	c.keepDown(stray)
	c.bringUp(stray)
	c.play(5 * time.Second)
}

// wantFivePay has the group pay with the stray signer, and without signers 0 and 1.
func (c *calm) wantFivePay(t *testing.T) {
	c.keepDown(0, 1)
	c.restartStray()
	v := c.newRequest()
	v.amount = 50_000
	c.submit([]*version{v}, slices.Values([]int{2}))
	c.play(3 * time.Second)
	c.ledger.mine()
	c.play(3 * time.Second)
	if r := c.report(stray); r.Phase != "ready" {
		t.Fatalf("the stray signer is %s: %s (%v)", r.Phase, r.Detail, c.Err)
	}
	if status, _, _ := c.lookUp(stray, v.id); status != request.Confirmed {
		t.Errorf("a payment is %v", status)
	}
}

func TestANoticeFromAnotherLedgerGivesWayOnceItsPaymentsAreConfirmed(t *testing.T) {
	t.Parallel()
	c := newUnconfirmed(t)
	c.noticeAlone(t, 30)
	c.ledger.mine()
	c.play(2 * time.Second)
	c.wantFivePay(t)
}

// The signer can't tell this from a restored ledger, whose lost entry the absent signers and two liars have attested too.
// So it halts until its operator says which it was.
func TestANoticeFromAnotherLedgerStopsNoPaymentThatOnlyThatLedgerHas(t *testing.T) {
	t.Parallel()
	c := newUnconfirmed(t)
	c.noticeAlone(t, 30)
	c.keepDown(0, 1, 2, 3, 4, 5)
	c.ledger.restart(true)
	c.bringUp(2, 3, 4, 5)
	n := c.nodes[stray]
	n.liftHalt = "31-0123456789abcdef"
	c.restartStray()
	point := regexp.MustCompile(`Either it followed another ledger node .*\(point (\S+)\)`).FindStringSubmatch(c.report(stray).Detail)
	if point == nil {
		t.Fatalf("the word for another point has lifted the halt:\n%s", c.describe())
	}
	c.keepDown(stray)
	n.liftHalt = point[1]
	c.bringUp(stray)
	n.liftHalt = "" // the word outlasts a restart
	c.wantFivePay(t)
}

// All six peers find nothing wrong with the ledger, and it confirms all but one of the payments again.
func TestANoticeHaltsItsSignerAtEveryStartWhileOneOfItsPaymentsIsUndone(t *testing.T) {
	t.Parallel()
	c := newUnconfirmed(t)
	c.noticeAlone(t, 30)
	c.ledger.keptBack = 1
	c.ledger.mine()
	c.play(2 * time.Second)
	for range 2 {
		if c.restartStray(); c.report(stray).Phase != "halted" || c.Err != nil {
			t.Fatalf("it is %s (%v)", c.report(stray).Phase, c.Err)
		}
	}
}

// The restored ledger confirms some of the payments again, and the signer reads that before it finds the rest missing.
func TestANoticeIsNotReplacedBeforeTheLedgerHasShownIt(t *testing.T) {
	t.Parallel()
	c := newUnconfirmed(t)
	c.noticeAlone(t, 30)
	for _, n := range c.nodes[:stray] {
		n.process.stream.ended = true
	}
	c.ledger.keptBack = 1
	c.ledger.mine()
	n := c.nodes[stray]
	n.feedLag = time.Hour
	c.restartStray()
	c.trickle(time.Second)
	c.play(2 * time.Second)
	c.readBalance(n)
	c.play(farHop / 4)
	n.call(func(p *process, now time.Time) { p.replica.Observe(now, ledger.Update{Entries: c.ledger.feed[1:]}) })
	c.play(time.Second)
	n.feedLag = 0
	if c.restartStray(); c.report(stray).Phase != "halted" || c.Err != nil {
		t.Errorf("it is %s (%v)", c.report(stray).Phase, c.Err)
	}
}
