package sim

import (
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// A liar's twins let two signers decide an epoch, which is too few to certify it. Another then shows those two
// a block whose parent doesn't exist, in a place that this epoch has settled. Both fall silent. If the two
// build on that block, the other three can accept theirs only after the epoch, and need theirs to decide it.
func TestSignersBuildOnNothingThatOnlyTheirOwnEpochMakesWhole(t *testing.T) {
	c := newCalm(t, 1, 100)
	const other, liar = 5, 6
	c.keepDown(other, liar)
	c.pay()
	c.play(time.Second)
	r, honest, empty := c.report(0).Round+1, []int{0, 1, 2, 3, 4}, &treasury.Payload{}
	var last []order.Ref
	for i, shown := range []int{4, 4, 2} { // so many see its block, then its support, then its certifier
		round := r + uint64(i)
		b := c.seal(liar, round, 1, append(c.refs(round-1, honest...), last...), empty)
		c.show(b, honest[:shown]...)
		c.show(c.seal(liar, round, 2, c.refs(round-1, honest...), empty), honest[shown:]...)
		last = []order.Ref{b.Ref}
		c.play(100 * time.Millisecond)
	}
	if c.report(0).Epoch != r || c.report(2).Epoch != r-1 {
		t.Fatalf("nobody is left behind:\n%s", c.describe())
	}
	madeUp := order.Ref{Round: r, Author: 0, Hash: [32]byte{1}}
	c.show(c.seal(other, r+2, 1, append(c.refs(r+1, honest...), madeUp), empty), 0, 1)
	c.play(time.Second)
	if _, paid := c.pay(); !paid {
		t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}
