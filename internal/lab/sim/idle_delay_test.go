package sim

import (
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// prompt is far more than a few rounds and a block of the ledger take, and well short of one idle delay.
const prompt = replica.MaxIdleDelay / 4

// newUnhurried is a calm group with the longest idle delay.
func newUnhurried(t *testing.T, coins int, edits ...func(*charter.Charter)) *calm {
	c := newCalm(t, 1, coins, edits...)
	for _, n := range c.nodes {
		n.process.replica.SetIdleDelay(replica.MaxIdleDelay)
	}
	c.pay()
	c.play(5 * time.Second)
	return c
}

// timeUntil sends a request to signer 0, and waits there for a status, as the API does.
func (c *calm) timeUntil(want request.Status, amount bitcoin.Amount) time.Duration {
	v, start, end := c.newRequest(), c.now, time.Duration(0)
	v.amount = amount
	c.nodes[0].call(func(p *process, now time.Time) {
		p.replica.Submit(now, c.signBatch(c.group.Requester, []*version{v}), func(_ []request.Answer, err error) {
			must(err)
			p.after(0, func(now time.Time) {
				p.replica.Await(now, request.Refs(v.requester, v.id), want, func(r []request.Record, err error) {
					if err != nil || r[0].Status < want || r[0].Status.Final() && r[0].Proof.Source == nil {
						c.t.Errorf("the wait for %v ends with %+v, %v", want, r, err)
					}
					end = c.now
				})
			})
		})
	})
	if !c.playUntil(10*time.Second, func() bool { return end > 0 }) {
		c.t.Fatalf("%s never became %v (%v):\n%s", v.id, want, c.Err, c.describe())
	}
	return end - start
}

func (c *calm) checkPrompt(what string, took time.Duration) {
	c.t.Helper()
	if took > prompt || c.Err != nil {
		c.t.Errorf("%s took %v (%v)", what, took, c.Err)
	}
}

func TestNoWaitIsLeftToTheIdleDelay(t *testing.T) {
	for _, down := range [][]int{nil, {5, 6}} {
		for _, want := range []request.Status{request.Committed, request.Submitted, request.Confirmed} {
			c := newUnhurried(t, 100)
			c.keepDown(down...)
			if want != request.Confirmed {
				c.ledger.interval = time.Hour
			}
			for range 3 {
				c.checkPrompt(want.String(), c.timeUntil(want, 50_000))
			}
		}
	}
}

func TestAChainOfPaymentsFromOneCoinIsNotLeftToTheIdleDelay(t *testing.T) {
	c := newUnhurried(t, 1)
	c.ledger.interval = time.Hour
	for amount := bitcoin.Amount(5e7); amount > 1e6; amount /= 2 {
		c.checkPrompt("a payment from change", c.timeUntil(request.Submitted, amount))
	}
}

func TestRefusalsAndNewFundsAreNotLeftToTheIdleDelay(t *testing.T) {
	c := newUnhurried(t, 1)
	c.checkPrompt("a refusal", c.timeUntil(request.Refused, 5e8))
	c.ledger.deposit(c.mint(1, 1e9, 1e9))
	c.play(2 * c.ledger.interval)
	c.checkPrompt("a payment from a new deposit", c.timeUntil(request.Confirmed, 5e8))
	if paid := c.clients.requests[len(c.clients.requests)-1].paid; !paid {
		t.Error("the deposit did not count")
	}
}

func TestReadsAreNotLeftToTheIdleDelay(t *testing.T) {
	c := newUnhurried(t, 100)
	c.timeUntil(request.Confirmed, 50_000)
	for i, n := range c.nodes {
		c.read(n, c.clients.requests[1])
		c.readBalance(n)
		c.play(prompt / 5)
		if c.Reached["status: read"] != i+1 || len(c.check.summaries) != i+1 || c.Err != nil {
			t.Fatalf("signer %d has not answered (%v)", i, c.Err)
		}
	}
}

func TestSharedPaymentsAreNotLeftToTheIdleDelay(t *testing.T) {
	const wait = 100 * time.Millisecond
	c := newCalm(t, 1, 100, func(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = 5, wait })
	c.check.shareUpTo = 5
	for _, n := range c.nodes {
		n.process.replica.SetIdleDelay(replica.MaxIdleDelay)
	}
	for range 3 {
		c.checkPrompt("a lone request, beyond its wait", c.timeUntil(request.Confirmed, 50_000)-wait)
	}
}

func TestAPauseIsNotLeftToTheIdleDelay(t *testing.T) {
	c := newUnhurried(t, 100)
	start := c.now
	c.changeRules(charter.Pause)
	c.playUntil(10*time.Second, func() bool { return c.rules().Paused })
	c.checkPrompt("a pause", c.now-start)
}
