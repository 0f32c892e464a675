package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
)

// Such a signer makes its blocks on time, and has no backlog, which would put it first in every signing set.
func TestSignersThatHaveLostTheLedgerAreLeftOutOfTheSigningSets(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 20_000)
	load := func(d time.Duration) (timeouts, signatures uint64) {
		before := c.report(0).Widened
		for end := c.now + d; c.now < end; c.play(50 * time.Millisecond) {
			c.sendAmounts(slices.Repeat([]bitcoin.Amount{50_000}, 100)...)
		}
		return c.report(0).Widened - before, c.report(6).Signatures
	}
	load(300 * time.Millisecond)
	for _, n := range c.nodes[5:] {
		p := n.process
		p.handle(func(time.Time) {
			p.stream.ended = true
			p.replica.LedgerLost(errLedger)
			p.stream = &stream{process: p} // which never connects
		})
	}
	_, signed := load(time.Second)
	if timeouts, _ := load(time.Second); timeouts > 0 || c.Err != nil {
		t.Errorf("%d signing batches timed out (%v)", timeouts, c.Err)
	}
	for _, n := range c.nodes[5:] {
		p := n.process
		p.handle(func(time.Time) { p.stream = nil })
	}
	if _, since := load(time.Second); since < signed+500 || c.Err != nil {
		t.Errorf("back at the ledger, it has made %d signatures (%v)", since-signed, c.Err)
	}
}
