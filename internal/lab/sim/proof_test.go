package sim

import (
	"testing"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

// The signer hears nothing for hundreds of epochs, while a client may be waiting on it.
func TestACallThatOutlastsADeafSpellGetsItsReceipt(t *testing.T) {
	c := newCalm(t, 1, 1000)
	c.pay()
	deaf := c.nodes[0]
	repair := c.cut(func(_, to int) bool { return to == 0 })
	deaf.process.replica.LedgerLost(errLedger)
	deaf.process.stream.ended = true
	var told []request.Record
	c.payFor(time.Second / 2)
	v := c.newRequest()
	v.amount = 50_000
	c.payFor(time.Second)
	c.play(6 * time.Second) // its open calls end, and the client's wait is renewed from outside
	repair()
	for told == nil && c.now < time.Minute {
		c.play(100 * time.Microsecond)
		deaf.process.replica.Await(deaf.clock(), request.Refs(chartertest.RequesterName, v.id), request.Unknown, func(records []request.Record, err error) {
			if err == nil && records[0].Status == request.Confirmed {
				deaf.process.replica.Await(deaf.clock(), request.Refs(chartertest.RequesterName, v.id), request.Confirmed,
					func(records []request.Record, _ error) { told = records })
			}
		})
	}
	if c.report(0).Replayed == 0 || told == nil || told[0].Proof.Source == nil {
		t.Errorf("after %d replayed epochs the answer is %+v", c.report(0).Replayed, told)
	}
}

// The signer gets history but no block, so nothing else on its disk attests those epochs.
func TestReplayedHistoryCanBeProvedAfterARestart(t *testing.T) {
	c := newCalm(t, 1, 1000)
	c.limits.CheckpointEpochs = 1 << 20
	c.refound()
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.pay()
	c.keepDown(0)
	c.payFor(time.Second)
	c.play(time.Second)
	var offers uint64
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		if s, ok := m.(group.PeerStatus); ok && from.member == 0 {
			offers = s.Offers
		}
		if _, block := m.(*order.Block); block && to == 0 {
			return nil
		}
		return m
	})
	c.bringUp(0)
	c.play(2 * time.Second)
	before := offers
	c.keepDown(0)
	c.cut(func(_, to int) bool { return to == 0 })
	c.bringUp(0)
	c.play(time.Second)
	if before < 100 || offers != before {
		t.Errorf("it offered %d epochs before the restart, and %d after", before, offers)
	}
}
