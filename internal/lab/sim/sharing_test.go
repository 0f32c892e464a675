package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

func sharing(upTo int, wait time.Duration) func(*charter.Charter) {
	return func(c *charter.Charter) { c.Policy.ShareUpTo, c.Policy.ShareWait = upTo, wait }
}

// Nothing else happens meanwhile, two signers are down, and one of the rest restarts.
func TestAnIdleGroupEndsAGatheringByItself(t *testing.T) {
	t.Parallel()
	const wait = time.Minute
	c := crowd{newCalm(t, 1, 10, sharing(100, wait))}
	c.keepDown(5, 6)
	c.play(time.Hour)
	first := c.send(loud, 1, 24*time.Hour, 5000)
	c.play(wait / 2)
	second := c.send(loud, 1, 24*time.Hour, 5000)
	c.keepDown(1)
	c.bringUp(1)
	c.play(wait / 4)
	rounds := len(c.rounds)
	c.play(wait/4 - time.Second)
	if len(c.ledger.accepted) > 0 || len(c.rounds) > rounds {
		t.Fatalf("%d transactions and %d rounds before the wait is over", len(c.ledger.accepted), len(c.rounds)-rounds)
	}
	c.play(2 * time.Second)
	if c.Err != nil || !first.sent[0].paid || !second.sent[0].paid || first.sent[0].output.TxID != second.sent[0].output.TxID {
		t.Fatalf("%v\n%s", c.Err, c.describe())
	}
}

// The flood asks for twice what can be signed, so the limit on its intake has to count requests.
func TestAQuietRequesterIsServedBesideAFloodThatSharesTransactions(t *testing.T) {
	t.Parallel()
	const upTo = 4
	c := newCrowd(t, 20_000, sharing(upTo, 20*time.Millisecond))
	c.limits.Unsubmitted = 500
	c.keepDown(0, 1, 2, 3, 4, 5, 6)
	c.bringUp(0, 1, 2, 3, 4, 5, 6)
	c.play(2 * time.Second)
	flood := c.send(loud, 500, 500*time.Second/(2*upTo*capacity), 5000)
	s := c.send(quiet, 1, 50*time.Millisecond, 5000)
	c.watch(s, time.Second, 300*time.Millisecond)
	before := flood.count(request.Confirmed)
	unsigned := 0
	for range 40 {
		c.watch(s, 50*time.Millisecond, 300*time.Millisecond)
		unsigned = max(unsigned, c.report(0).Unsigned)
	}
	if rate := (flood.count(request.Confirmed) - before) / 2; unsigned > 5*500 || rate < upTo*capacity*3/4 {
		t.Errorf("the flood gets %d a second, and up to %d requests are unsigned", rate, unsigned)
	}
}
