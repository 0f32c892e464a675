package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// resend submits one request at a signer, and returns where its answer will be.
func (c crowd) resend(signer int, v *version) *request.Answer {
	answer := new(request.Answer)
	b := c.signBatch(c.group.Requester, []*version{v})
	c.nodes[signer].call(func(p *process, now time.Time) {
		p.replica.Submit(now, b, func(answers []request.Answer, err error) {
			if err == nil {
				*answer = answers[0]
			}
		})
	})
	return answer
}

func TestAResendOfASettledRequestTakesNoRound(t *testing.T) {
	c := newCrowd(t, 100)
	paid, refused := c.newRequest(), c.newRequest()
	paid.amount, refused.amount = 5000, 1e15
	c.resend(0, paid)
	c.resend(0, refused)
	c.play(3 * time.Second)
	before := c.report(0).Round
	for signer := range c.nodes {
		for v, want := range map[*version]request.Status{paid: request.Confirmed, refused: request.Refused} {
			a := c.resend(signer, v)
			if c.play(50 * time.Millisecond); a.Status != want || !a.Retry {
				t.Errorf("signer %d answers %+v, and not %v", signer, a, want)
			}
		}
	}
	if after := c.report(0).Round; after != before || c.Err != nil {
		t.Errorf("%d rounds ran (%v)", after-before, c.Err)
	}
}

func TestASignerThatMissedTheRemovalOfAKeyAnswersNoResendWithIt(t *testing.T) {
	c := newCrowd(t, 100)
	paid := c.newRequest()
	paid.amount = 5000
	c.resend(0, paid)
	c.play(3 * time.Second)
	repair := c.cut(func(from, to int) bool { return from == 0 || to == 0 })
	policy := c.group.Charter.Policy
	policy.Requesters = policy.Requesters[1:]
	for member := 1; member <= c.quorum; member++ {
		approval := c.approve(member, charter.Change{Action: charter.SetPolicy, Version: c.rules().Version, Policy: &policy})
		c.nodes[member].call(func(p *process, now time.Time) { p.replica.Approve(now, approval, func(error) {}) })
	}
	c.play(500 * time.Millisecond)
	a := c.resend(0, paid)
	c.play(100 * time.Millisecond)
	repair()
	if c.play(3 * time.Second); a.Status != request.Unknown || a.Err == nil || a.Err.Code != request.CodeKeyNotListed || c.Err != nil {
		t.Errorf("the answer is %+v (%v)", a, c.Err)
	}
}

func TestAResendOfARequestInFlightDoesNotQueue(t *testing.T) {
	c := newCrowd(t, 30_000)
	s := c.send(loud, 500, 20*time.Millisecond, 5000)
	c.play(2 * time.Second)
	// The next to be acknowledged has the whole line before it. The last that was sent may be nearly paid.
	acknowledged := func(v *version) bool { return v.status != request.Unknown }
	open := slices.DeleteFunc(slices.Clone(s.sent), acknowledged)
	for end := c.now + time.Second; c.now < end && !slices.ContainsFunc(open, acknowledged); {
		c.play(10 * time.Millisecond)
	}
	latest := open[slices.IndexFunc(open, acknowledged)]
	c.play(50 * time.Millisecond)
	a := c.resend(0, latest)
	if c.play(300 * time.Millisecond); !a.Retry || a.Status.Final() || c.report(0).Queued < 500 || c.Err != nil {
		t.Errorf("beside a queue of %d, the answer is %+v (%v)", c.report(0).Queued, a, c.Err)
	}
}

// The limits by count would let in 20,000 requests, and queue 112,000: most of a minute's work.
func TestWhatASlowGroupTakesIsPaidWithinSeconds(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 60_000)
	s := c.send(loud, 200, 200*time.Second/(5*capacity), 5000)
	c.play(4 * time.Second)
	before := s.count(request.Confirmed)
	const seconds = 3
	for range seconds * 10 {
		c.play(100 * time.Millisecond)
		inside := c.report(0).Unsigned
		for signer := range c.nodes {
			inside += c.report(signer).Queued
		}
		if inside > capacity*5/2 || c.Err != nil {
			t.Fatalf("%d requests wait for a group that pays %d a second (%v)", inside, capacity, c.Err)
		}
	}
	if rate := (s.count(request.Confirmed) - before) / seconds; rate < capacity*9/10 {
		t.Errorf("it pays %d of %d a second", rate, capacity)
	}
}

// While the ledger is away, the limit by count would let in minutes of a slow group's work.
func TestWhatASlowGroupTakesInAnOutageIsPaidWithinSeconds(t *testing.T) {
	t.Parallel()
	const slower, size = 4, 100
	c := newCrowd(t, 20_000)
	c.signTime *= slower
	s := c.send(loud, size, size*time.Second/(capacity/slower*9/10), 5000)
	c.play(time.Second)
	resume := c.stopLedger()
	c.play(15 * time.Second)
	resume()
	backlog := sender{slices.DeleteFunc(slices.Clone(s.sent), func(v *version) bool { return v.status == request.Unknown })}
	c.play(10 * time.Second)
	if unpaid := len(backlog.sent) - backlog.count(request.Confirmed); unpaid > 0 {
		t.Errorf("%d of %d acknowledged requests are unpaid 10 s after the outage (%v)", unpaid, len(backlog.sent), c.Err)
	}
}
