package sim

import (
	"testing"
	"time"

	"quorate/internal/core/request"
)

// Only the peers see the ledger, and nobody waits at those.
func TestAWaitAtASignerWithoutTheLedgerIsNotLeftToTheIdleDelay(t *testing.T) {
	for _, want := range []request.Status{request.Submitted, request.Confirmed} {
		c := newUnhurried(t, 100)
		c.nodes[0].process.replica.LedgerLost(errLedger)
		c.nodes[0].process.stream.ended = true
		c.play(5 * time.Second)
		if want != request.Confirmed {
			c.ledger.interval = time.Hour
		}
		c.checkPrompt(want.String(), c.timeUntil(want, 50_000))
	}
}

// The signer that is asked sees the transaction a few rounds before its peers do.
func TestAWaitAtTheSignerNearestTheLedgerIsNotLeftToTheIdleDelay(t *testing.T) {
	c := newUnhurried(t, 100)
	c.ledger.interval = time.Hour
	for _, n := range c.nodes[1:] {
		n.process.stream.busyUntil = c.now + 60*time.Millisecond
	}
	c.checkPrompt("submitted", c.timeUntil(request.Submitted, 50_000))
}
