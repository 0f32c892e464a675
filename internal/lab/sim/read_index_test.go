package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter/chartertest"
)

// lookUp asks a signer for a status, lets a second pass, and returns the wait and the rounds that began.
func (c *calm) lookUp(signer int, id string) (status request.Status, took time.Duration, rounds int) {
	c.t.Helper()
	start, before, err := c.now, len(c.rounds), errLedger
	c.nodes[signer].call(func(p *process, now time.Time) {
		p.replica.Lookup(now, request.Refs(chartertest.RequesterName, id), func(records []request.Record, failure error) {
			if err, took = failure, c.now-start; err == nil {
				status = records[0].Status
			}
		})
	})
	if c.play(time.Second); err != nil || c.Err != nil {
		c.t.Fatalf("the lookup ends with %v (%v):\n%s", err, c.Err, c.describe())
	}
	return status, took, len(c.rounds) - before
}

// newInFlight returns an idle group, with a payment that the ledger has yet to confirm.
func newInFlight(t *testing.T) (*calm, *version) {
	c := newCalm(t, 1, 100)
	c.pay()
	c.ledger.interval = time.Hour
	c.play(time.Second)
	v := c.newRequest()
	v.amount = 50_000
	c.submit([]*version{v}, slices.Values([]int{0}))
	c.play(time.Second)
	return c, v
}

// indexes has signers 5 and 6 answer polls as lie says.
func indexes(lie func(replica.Index) replica.Message) func(*node, int, replica.Message) replica.Message {
	return func(from *node, _ int, m replica.Message) replica.Message {
		if index, ok := m.(replica.Index); ok && from.member >= 5 {
			return lie(index)
		}
		return m
	}
}

func TestALookupInAnIdleGroupTakesOneRoundTrip(t *testing.T) {
	for name, s := range map[string]struct {
		lie    func(replica.Index) replica.Message
		rounds int // begun before the honest answers are in
	}{
		"all honest": {func(i replica.Index) replica.Message { return i }, 0},
		"two silent": {func(replica.Index) replica.Message { return nil }, 0},
		"too little": {func(i replica.Index) replica.Message { return replica.Index{Poll: i.Poll} }, 0},
		"too much": {func(i replica.Index) replica.Message {
			return replica.Index{Poll: i.Poll, Epoch: 1 << 40, Mark: 1 << 40}
		}, 1},
		"unsure": {func(i replica.Index) replica.Message { i.Unsure = true; return i }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c, v := newInFlight(t)
			c.setScript(indexes(s.lie))
			for signer := range 5 {
				if status, took, rounds := c.lookUp(signer, v.id); status != request.Submitted || took > 6*c.net.hop || rounds > s.rounds {
					t.Errorf("signer %d says %v after %v and %d rounds", signer, status, took, rounds)
				}
			}
		})
	}
}

func TestALookupGoesThroughTheOrderIfTooFewAnswerThePoll(t *testing.T) {
	c, v := newInFlight(t)
	c.setScript(func(_ *node, to int, m replica.Message) replica.Message {
		if _, poll := m.(replica.Poll); poll && to >= 4 {
			return nil
		}
		return m
	})
	if status, took, rounds := c.lookUp(0, v.id); status != request.Submitted || rounds < 3 || rounds > 6 {
		t.Errorf("it says %v after %v and %d rounds", status, took, rounds)
	}
}

// Signers 0 and 1 miss a request, and 5 and 6 deny it. With one more, they would be a quorum.
func TestALookupAtASignerThatMissedARequestShowsIt(t *testing.T) {
	deny := indexes(func(i replica.Index) replica.Message { return replica.Index{Poll: i.Poll} })
	for name, replays := range map[string]bool{"with fresh answers": false, "with answers to an earlier poll": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := newInFlight(t)
			earlier := map[int]replica.Index{}
			c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
				if index, ok := m.(replica.Index); ok {
					earlier[from.member] = index
				}
				return m
			})
			c.lookUp(0, "unknown")
			c.setScript(func(_ *node, to int, m replica.Message) replica.Message {
				if to < 2 {
					return nil
				}
				return m
			})
			v := c.newRequest()
			v.amount = 50_000
			c.submit([]*version{v}, slices.Values([]int{2}))
			if !c.playUntil(time.Second, func() bool { return v.status != request.Unknown }) {
				t.Fatalf("no acknowledgement (%v):\n%s", c.Err, c.describe())
			}
			c.play(200 * time.Millisecond)
			c.setScript(func(from *node, to int, m replica.Message) replica.Message {
				if _, ok := m.(replica.Index); ok && replays {
					return earlier[from.member]
				}
				return deny(from, to, m)
			})
			if status, _, _ := c.lookUp(0, v.id); status < v.status {
				t.Errorf("it says %v, after %v", status, v.status)
			}
		})
	}
}

func TestASignerAnswersNoPollUntilItIsSound(t *testing.T) {
	c, v := newInFlight(t)
	n := c.nodes[6]
	n.kill()
	n.start()
	answers := 0
	script := func(settles bool) {
		c.setScript(func(from *node, to int, m replica.Message) replica.Message {
			if _, index := m.(replica.Index); index && from == n {
				answers++
			}
			if _, block := m.(*order.Block); block && !settles {
				return nil
			}
			return m
		})
	}
	script(false)
	c.play(300 * time.Millisecond)
	if c.lookUp(0, v.id); answers > 0 || !n.unsound && c.report(6).Ready {
		t.Errorf("%d answers while it is %s", answers, c.report(6).Phase)
	}
	script(true)
	c.play(2 * time.Second)
	if c.lookUp(0, v.id); answers != 1 {
		t.Errorf("%d answers once it is %s", answers, c.report(6).Phase)
	}
}

func TestALookupShowsAnEarlyConfirmationWithoutARound(t *testing.T) {
	c := newUnhurried(t, 100)
	c.timeUntil(request.Confirmed, 50_000)
	id := c.clients.requests[len(c.clients.requests)-1].id
	c.play(20 * time.Millisecond)
	before := len(c.rounds)
	for _, n := range c.nodes {
		var records []request.Record
		n.call(func(p *process, now time.Time) {
			p.replica.Lookup(now, request.Refs(chartertest.RequesterName, id, "unknown"), func(r []request.Record, _ error) { records = r })
		})
		c.play(10 * time.Millisecond)
		ordered, err := n.process.replica.Treasury().Lookup(chartertest.RequesterName, id)
		if err != nil || ordered.Status == request.Confirmed || len(c.rounds) > before {
			t.Fatalf("the order has it as %v after %d more rounds (%v)", ordered.Status, len(c.rounds)-before, err)
		}
		if len(records) != 2 || records[0].Status != request.Confirmed || records[0].Proof.Source == nil {
			t.Errorf("%v says %+v", n, records)
		}
	}
}
