package sim

import (
	"testing"
	"time"

	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

func TestALiarCannotKeepAnIdleGroupRunningRounds(t *testing.T) {
	knownbug.Expect(t, `rounds with nothing to do \(<nil>\)`)
	c := newCalm(t, 1, 100)
	const liar = 6
	c.keepDown(liar)
	c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	c.pay()
	c.play(time.Second)
	before := c.report(0).Round
	for range 200 {
		round := c.report(0).Round + 1
		c.show(c.seal(liar, round, 1, c.refs(round-1, 0, 1, 2, 3, 4, 5), &treasury.Payload{}), 0, 1, 2, 3, 4, 5)
		c.play(50 * time.Millisecond)
	}
	if rounds := c.report(0).Round - before; rounds > 50 {
		t.Errorf("the group ran %d rounds with nothing to do (%v)", rounds, c.Err)
	}
}

// Peers get a twin of each of one signer's blocks, as they may if it runs twice. So no block of its own tells the new rate.
func TestAFeeRateThatOneSignerCannotGetOrderedKeepsNoRoundsGoing(t *testing.T) {
	c := newCalm(t, 1, 100)
	c.nodes[6].corrupt([]lie{falseAttestations}, stonewall{})
	c.ledger.advise(20)
	c.play(5 * time.Second)
	before := c.report(0).Round
	c.play(5 * time.Second)
	if rounds := c.report(0).Round - before; rounds > 0 || c.report(6).Reproposed == 0 || c.Err != nil {
		t.Errorf("%d more rounds, after the signer lost %d blocks (%v)", rounds, c.report(6).Reproposed, c.Err)
	}
}
