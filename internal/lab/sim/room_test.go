package sim

import (
	"testing"
	"time"

	"quorate/internal/core/replica"
	"quorate/internal/core/request"
)

func (c *calm) fill(full bool, signers ...int) {
	for _, i := range signers {
		c.nodes[i].setFull(full)
	}
	c.play(3 * time.Second)
}

// offer sends one batch to the last signer.
func (c *calm) offer(batch ...*version) (answers []request.Answer) {
	c.t.Helper()
	c.nodes[6].call(func(p *process, now time.Time) {
		p.replica.Submit(now, c.signBatch(c.group.Requester, batch), func(a []request.Answer, err error) {
			must(err)
			answers = a
		})
	})
	if !c.playUntil(time.Second, func() bool { return answers != nil }) {
		c.t.Fatalf("no answer (%v):\n%s", c.Err, c.describe())
	}
	return answers
}

func (c *calm) wantNoRoom(paid *version) {
	c.t.Helper()
	fresh := c.newRequest()
	fresh.amount = 50_000
	got := c.offer(fresh, paid)
	if got[0].Err == nil || got[0].Err.Code != request.CodeUnavailable || !got[1].Retry || got[1].Status != request.Confirmed {
		c.t.Errorf("a new id and a retry get %+v", got)
	}
	if r, err := c.nodes[6].process.replica.Treasury().Lookup(fresh.requester, fresh.id); err != nil || r.Status != request.Unknown {
		c.t.Errorf("the new id is recorded: %+v, %v", r, err)
	}
}

func (c *calm) wantPayment(when string) *version {
	c.t.Helper()
	v, ok := c.pay()
	if !ok {
		c.t.Fatalf("no payment %s (%v):\n%s", when, c.Err, c.describe())
	}
	return v
}

func TestNewIDsNeedFiveSignersWithRoom(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.fill(true, 0, 1)
	paid := c.wantPayment("with two full")
	c.fill(true, 2)
	c.wantCause(replica.NoRoom)
	c.wantNoRoom(paid)
	c.fill(false, 0)
	c.wantWell("once five have room")
	c.wantPayment("once five have room")
}

func TestADeadSignersRoomDoesNotCount(t *testing.T) {
	c := newCalm(t, 1, 1000)
	c.keepDown(3, 4)
	c.payUntil(100)
	paid := c.wantPayment("with two down")
	c.fill(true, 0)
	c.wantNoRoom(paid)
}

// The small requests take every coin, so the last has to wait for their change.
func TestAFullGroupPaysWhatItHasAdmitted(t *testing.T) {
	c := newCalm(t, 1, 100)
	var batch []*version
	for range 100 {
		v := c.newRequest()
		v.amount, batch = 20_000, append(batch, v)
	}
	large := c.newRequest()
	large.amount, batch = 20e8, append(batch, large)
	c.offer(batch...)
	if c.nodes[0].process.replica.Treasury().Waiting() == 0 {
		t.Fatal("all had their templates before the disks filled")
	}
	c.fill(true, 0, 1, 2, 3, 4, 5, 6)
	if !c.payEverything() || len(c.ledger.accepted) < len(batch) {
		t.Errorf("%d transactions (%v):\n%s", len(c.ledger.accepted), c.Err, c.describe())
	}
}
