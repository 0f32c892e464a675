package sim

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// crowd is a calm group whose signing is slow, and which has three requesters.
type crowd struct{ *calm }

const capacity = 2800 // requests a second, when five of seven sign

const loud, louder, quiet = chartertest.RequesterName, "louder", "quiet"

func newCrowd(t *testing.T, coins int, edits ...func(*charter.Charter)) crowd {
	c := newCalm(t, 1, coins, append(edits, func(c *charter.Charter) {
		for _, name := range []string{louder, quiet} {
			key := chartertest.Key(name).Public().(ed25519.PublicKey)
			c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: name, Key: key})
		}
	})...)
	c.signTime, c.ledger.interval = time.Second*7/5/capacity, 5*time.Millisecond
	return crowd{c}
}

// sender is one requester's open-loop load. It never sends a request twice.
type sender struct {
	sent []*version
}

// send has a requester ask the signers in turn for a batch at every interval, from now on.
func (c crowd) send(requester string, size int, every time.Duration, amount bitcoin.Amount) *sender {
	s := new(sender)
	var next func()
	next = func() {
		items := make([]*version, size)
		for i := range items {
			items[i] = c.newRequest()
			items[i].requester, items[i].amount = requester, amount
			if size > 1 {
				items[i].madeAt = 0 // which spares the checker a search of every disk for it
			}
		}
		n, b := c.nodes[len(s.sent)/size%7], c.signBatch(chartertest.Key(requester), items)
		s.sent = append(s.sent, items...)
		n.call(func(p *process, now time.Time) {
			p.replica.Submit(now, b, func(answers []request.Answer, err error) {
				if n.answers(err) {
					c.answered(n, items, answers, make([]request.Status, size))
				}
			})
		})
		c.after(every, next)
	}
	next()
	return s
}

func (s *sender) count(status request.Status) (n int) {
	for _, v := range s.sent {
		if v.status == status {
			n++
		}
	}
	return n
}

// watch plays for a while, and fails if a request of the sender's stays unconfirmed beyond the limit.
func (c crowd) watch(s *sender, d, limit time.Duration) {
	c.t.Helper()
	for end := c.now + d; c.now < end; {
		c.play(5 * time.Millisecond)
		i := slices.IndexFunc(s.sent, func(v *version) bool { return v.status != request.Confirmed })
		if c.Err != nil || i >= 0 && c.now-s.sent[i].madeAt > limit {
			c.t.Fatalf("request %d is not confirmed within %v (%v):\n%s", i, limit, c.Err, c.describe())
		}
	}
}

func TestAQuietRequesterIsServedBesideTwoFloodsThatShareTheRest(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 60_000)
	floods := []*sender{c.send(loud, 500, 200*time.Millisecond, 5000), c.send(louder, 500, 50*time.Millisecond, 5000)}
	s := c.send(quiet, 1, 50*time.Millisecond, 5000)
	c.watch(s, 2*time.Second, 250*time.Millisecond)
	before := []int{floods[0].count(request.Confirmed), floods[1].count(request.Confirmed)}
	const seconds = 4
	c.watch(s, seconds*time.Second, 250*time.Millisecond)
	var rates [2]int
	for i, flood := range floods {
		rates[i] = (flood.count(request.Confirmed) - before[i]) / seconds
	}
	if rates[0]+rates[1] < capacity*9/10 || min(rates[0], rates[1]) < capacity*4/10 {
		t.Errorf("the floods got %v of %d a second", rates, capacity)
	}
}

func TestAQuietRequesterIsServedBesideAFloodThatWaitsForCoins(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 100)
	c.signTime = 0
	c.send(loud, 100, 5*time.Millisecond, 5000)
	c.watch(c.send(quiet, 1, 50*time.Millisecond, 5000), 2*time.Second, 250*time.Millisecond)
}

// The flood's batches queue for longer than a second look may take, and outlast their calls.
func TestAFloodAgainstAnEmptyWalletGetsFinalAnswers(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 100)
	c.limits.Unsubmitted, c.limits.QueuedFor = 200, time.Minute
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	flood := c.send(loud, 50, 5*time.Millisecond, 1e12)
	s := c.send(quiet, 1, 50*time.Millisecond, 5000)
	c.watch(s, 3*time.Second, 250*time.Millisecond)
	before := flood.count(request.Refused)
	c.watch(s, time.Second, 250*time.Millisecond)
	refused, queued := flood.count(request.Refused)-before, c.report(0).Queued
	t.Logf("%d were refused in the fourth second, and %d are queued at one signer", refused, queued)
	if refused < 1500 || queued < 1000 {
		t.Fail()
	}
}

// While the ledger is out of reach, one requester may leave many times its usual share to be signed.
func TestAQuietRequesterIsServedBesideWhatAFloodLeftDuringAnOutage(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 10_000)
	c.limits.Unsubmitted = 1000
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	restart := c.stopLedger()
	c.play(3 * time.Second)
	for range 8 {
		c.send(loud, 1000, time.Hour, 5000)
	}
	c.play(time.Second)
	restart()
	c.play(500 * time.Millisecond)
	if unsigned := c.report(0).Unsigned; unsigned < 6000 {
		t.Fatalf("only %d are left to sign", unsigned)
	}
	c.watch(c.send(quiet, 1, 50*time.Millisecond, 5000), time.Second, 250*time.Millisecond)
}

func TestARequesterIsServedWhileItsLostPaymentsAreSignedAgain(t *testing.T) {
	t.Parallel()
	const lost = 2 * capacity
	c := newCrowd(t, 10_000)
	c.ledger.interval = time.Minute
	for range lost / 700 {
		c.send(loud, 700, time.Hour, 5000)
		c.play(250 * time.Millisecond)
	}
	c.play(5 * time.Second)
	restart := c.stopLedger()
	c.play(time.Second)
	restart()
	c.play(300 * time.Millisecond)
	s := c.send(loud, 1, time.Hour, 5000)
	c.play(700 * time.Millisecond)
	submitted := c.nodes[0].process.replica.Treasury().Overview().Totals.Submitted
	if r := c.report(0); c.Err != nil || s.sent[0].status < request.Received || submitted != lost+1 || r.Unsigned < lost/4 {
		t.Fatalf("%d are submitted, and %d unsigned (%v)", submitted, r.Unsigned, c.Err)
	}
	if c.play(2 * time.Second); c.report(0).Unsigned > 0 {
		t.Errorf("%d are not signed again", c.report(0).Unsigned)
	}
}

func TestAFloodBesideOthersHasAShortQueueUnlessDistanceNeedsALongOne(t *testing.T) {
	t.Parallel()
	const near, far = time.Millisecond, 100 * time.Millisecond
	for name, hops := range map[string][2]time.Duration{"near": {near, near}, "far signers": {far / 2, near}, "far ledger": {near, far}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 40_000)
			c.signTime, c.net.hop = c.signTime/4, hops[1]
			for _, n := range c.nodes {
				n.process.replica.LedgerRoundTrip(hops[1])
			}
			for link := range 7 * 7 {
				c.net.links[link/7][link%7].delay = hops[0]
			}
			c.send(quiet, 1, 50*time.Millisecond, 5000)
			c.send(loud, 500, 30*time.Millisecond, 5000)
			most := 0
			for i := 0; i < 160 && most <= 3000 && (i < 30 || name != "near"); i++ {
				c.play(50 * time.Millisecond)
				most = max(most, c.report(0).Unsigned)
			}
			if c.Err != nil || most > 3000 == (name == "near") {
				t.Errorf("up to %d are unsigned (%v)", most, c.Err)
			}
		})
	}
}
