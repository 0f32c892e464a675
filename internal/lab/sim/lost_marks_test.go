package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

// lostMarks is a schedule in which signers 0 to 4 attest an entry of the ledger, and only signer 0 gets their
// blocks. It tells a client, and is not heard again. Signers 5 and 6 never see the entry.
type lostMarks struct {
	*calm
	payment *version
	backups []*memstore.Disk // from just before the entry
	old     bool             // a lost disk is replaced by its backup, not by an empty one
}

func newLostMarks(t *testing.T, old bool) *lostMarks {
	s := &lostMarks{calm: newCalm(t, 1, 100), old: old}
	s.pay()
	s.play(time.Second)
	s.ledger.interval = time.Hour
	s.payment = s.newRequest()
	s.payment.amount = 50_000
	s.submit([]*version{s.payment}, slices.Values([]int{0}))
	s.play(time.Second)
	for _, n := range s.nodes {
		s.backups = append(s.backups, n.disk.Clone())
	}
	for _, n := range s.nodes[5:] {
		n.process.replica.LedgerLost(errLedger)
		n.process.stream.ended = true
	}
	s.pass(func(_, to int) bool { return to == 0 })
	s.ledger.mine()
	s.play(100 * time.Millisecond)
	if s.payment.status != request.Confirmed {
		t.Fatalf("the payment is %v (%v):\n%s", s.payment.status, s.Err, s.describe())
	}
	s.ledger.outages++
	s.ledger.restart(false)
	return s
}

func (s *lostMarks) pass(arrives func(from, to int) bool) {
	s.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if !arrives(from.member, to) {
			return nil
		}
		return m
	})
}

// lose replaces a signer's disk, and reports whether it recovers when it is in touch with four others only.
func (s *lostMarks) lose(signer int, others ...int) bool {
	side := order.Set(0).With(signer)
	for _, other := range others {
		side = side.With(other)
	}
	n := s.nodes[signer]
	n.wipe()
	if s.old {
		n.replaceDisk(s.backups[signer])
	}
	s.pass(func(from, to int) bool { return side.Has(from) && side.Has(to) })
	n.start()
	return s.playUntil(20*time.Second, func() bool { return !n.unsound })
}

// runRounds keeps the group busy for a while, with calls that pay nothing.
func (s *lostMarks) runRounds() {
	for range 50 {
		s.nodes[5].call(func(p *process, now time.Time) {
			p.replica.Read(now, func(*plan.View) error { return nil }, func(error) {})
		})
		s.play(20 * time.Millisecond)
	}
	s.play(6 * time.Second)
}

// finish asks every signer for the status, and then ends the faults.
func (s *lostMarks) finish() {
	for _, n := range s.nodes {
		s.read(n, s.payment.withdrawal)
	}
	s.play(6 * time.Second)
	s.setScript(nil)
	s.ledger.outages, s.ledger.interval, s.ledger.mining = 0, 50*time.Millisecond, false
	for _, n := range s.nodes {
		n.kill()
		n.start()
	}
	if _, paid := s.pay(); !paid {
		s.t.Errorf("%v\n%s", s.Err, s.describe())
	}
}

var replacements = map[string]bool{"empty disks": false, "old disks": true}

// Signer 4 lies: it denies its attestation. Each disk is lost only once the one before is ready again.
func TestAConfirmationOutlastsALiarAndTwoDisksLostInTurn(t *testing.T) {
	for name, old := range replacements {
		t.Run(name, func(t *testing.T) {
			s := newLostMarks(t, old)
			liar := s.nodes[4]
			liar.corrupt(nil, stonewall{}).favoured = order.Everyone(7)
			liar.replaceDisk(s.backups[4])
			liar.start()
			if s.lose(2, 1, 4, 5, 6) {
				s.lose(3, 2, 4, 5, 6)
			}
			s.finish()
		})
	}
}

// Nobody lies. The mark of signer 3 even reaches its witnesses, but it gets those blocks back only as history.
func TestAConfirmationOutlastsThreeDisksLostInTurn(t *testing.T) {
	for name, old := range replacements {
		t.Run(name, func(t *testing.T) {
			s := newLostMarks(t, old)
			if s.lose(2, 1, 3, 5, 6) && s.lose(4, 1, 2, 5, 6) {
				s.runRounds()
				s.lose(3, 2, 4, 5, 6)
			}
			s.finish()
		})
	}
}

// After a restart without the ledger nobody knows what it has attested. Only statuses rest on that.
func TestAGroupThatStartsWithoutTheLedgerShowsNoStatusOfAPaymentInFlight(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.pay()
	c.play(time.Second)
	c.ledger.interval = time.Hour
	v := c.newRequest()
	v.amount = 50_000
	c.submit([]*version{v}, slices.Values([]int{0}))
	c.play(time.Second)
	c.ledger.outages++
	c.ledger.restart(false)
	ask := func() (status, rules error) {
		status, rules = errLedger, errLedger
		c.nodes[0].call(func(p *process, now time.Time) {
			p.replica.Lookup(now, request.Refs(v.requester, v.id), func(_ []request.Record, err error) { status = err })
			p.replica.Read(now, func(*plan.View) error { return nil }, func(err error) { rules = err })
		})
		c.play(200 * time.Millisecond)
		return status, rules
	}
	for restarted, n := range c.nodes[:3] {
		n.kill()
		n.start()
		c.play(3 * time.Second)
		status, rules := ask()
		refused := status != nil && strings.Contains(status.Error(), "the ledger is out of reach")
		if rules != nil || restarted < 2 && status != nil || restarted == 2 && !refused {
			t.Errorf("with %d restarted, the status gives %v, and the rules %v", restarted+1, status, rules)
		}
	}
	c.ledger.outages--
	c.play(3 * time.Second)
	if status, _ := ask(); status != nil || c.Err != nil {
		t.Errorf("with the ledger back, the status gives %v (%v)", status, c.Err)
	}
}

// backFromAnotherLedger has signer 6 alone read a copy of the ledger, which goes on without the group. Back on the
// right one, it is needed for a quorum.
func backFromAnotherLedger(t *testing.T) *calm {
	c := newCalm(t, 1, 100)
	c.pay()
	c.play(time.Second)
	stray, at := c.nodes[6], c.ledger.pointAt(uint64(len(c.ledger.feed)))
	stray.process.stream.ended = true
	for i := range 30 {
		e := c.ledger.entryAfter(at, nil, []bitcoin.Coin{{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1, byte(i)}}, Amount: 5000}})
		at = e.Point()
		stray.call(func(p *process, now time.Time) {
			p.replica.Observe(now, ledger.Update{Entries: []ledger.Entry{e}, Current: true})
		})
		c.play(10 * time.Millisecond)
	}
	c.play(2 * time.Second)
	if mark := c.rounds[c.report(0).Latest[6]][6].Content.(*replica.Content).Mark; mark != at.Position {
		t.Fatalf("its mark is %d, not %d (%v)", mark, at.Position, c.Err)
	}
	c.keepDown(0, 1, 6)
	c.bringUp(6)
	c.play(3 * time.Second)
	return c
}

func TestASignerThatFollowedAnotherLedgerHoldsUpNoRead(t *testing.T) {
	t.Parallel()
	expectReads(t, backFromAnotherLedger(t))
}

// Its old blocks have the high mark, and no stream is there to cut that.
func TestASignerThatFollowedAnotherLedgerHoldsUpNoReadAfterARestartWithoutTheLedger(t *testing.T) {
	t.Parallel()
	c := backFromAnotherLedger(t)
	c.ledger.outages++
	c.ledger.restart(false)
	for range 2 { // the second time, its latest blocks are unsure
		c.keepDown(6)
		c.bringUp(6)
		c.play(3 * time.Second)
		expectReads(t, c)
	}
}

func expectReads(t *testing.T, c *calm) {
	t.Helper()
	for _, n := range c.nodes[2:] {
		status, rules := errLedger, errLedger
		n.call(func(p *process, now time.Time) {
			p.replica.Lookup(now, request.Refs(chartertest.RequesterName, "none"), func(_ []request.Record, err error) { status = err })
			p.replica.Read(now, func(*plan.View) error { return nil }, func(err error) { rules = err })
		})
		if c.play(time.Second); status != nil || rules != nil || c.Err != nil {
			t.Errorf("at %v a status gives %v, and the rules %v (%v)", n, status, rules, c.Err)
		}
	}
}
