package sim

import (
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// withholdEpoch2 delivers four rounds by hand. Epochs 1 and 2 miss signer 4's blocks.
// Only signer 0 sees the fifth certifier of signer 6's block in round 2. It returns signer 6's
// block of round 3, and the one of round 4 that the others hold.
func (c *calm) withholdEpoch2() (support, twin *order.Block) {
	await, deliver, lie := c.byHand()
	await(1)
	first := append(c.refs(1, 0, 1, 2, 3), lie(5, 1, nil, 0, 1, 2, 3, 4).Ref)
	deliver(1, 0, 1, 2, 3)
	await(2)
	fifth, block := lie(5, 2, first, 0, 1, 2, 3, 4), lie(6, 2, first, 0, 1, 2, 3)
	deliver(2, 0, 1, 2, 3)
	await(3)
	deliver(1, 4)
	deliver(2, 4)
	c.show(block, 4)
	support = lie(6, 3, append(c.refs(2, 0, 1, 2, 3), fifth.Ref, block.Ref), 0, 1, 2, 3)
	deliver(3, 4, 0, 1, 2, 3)
	await(4)
	c.show(support, 4)
	lie(6, 4, append(c.refs(3, 0, 1, 2, 3, 4), support.Ref), 0)
	twin = lie(6, 4, append(c.refs(3, 0, 1, 2, 4), support.Ref), 1, 2, 3, 4)
	deliver(4, 4, 0, 1, 2, 3)
	c.setScript(nil)
	return support, twin
}

// Signer 0 stops at epoch 2. Twins then take signers 1 and 2 to epoch 3, so only two
// signers still offer epoch 1. Signer 0 must still accept a block whose parent that epoch excuses.
func TestARestartExcusesAParentByAnEpochThatOnlyTwoPeersOffer(t *testing.T) {
	for _, v := range []struct {
		name            string
		orphaned, split bool
	}{{"whole", false, true}, {"four offers", true, false}, {"two offers", true, true}} {
		t.Run(v.name, func(t *testing.T) {
			c := newCalm(t, 1, 100)
			c.refound()
			c.bringUp(0, 1, 2, 3, 4)
			support, twin := c.withholdEpoch2()
			for c.report(0).Epoch < 2 && c.now < time.Minute {
				c.play(10 * time.Microsecond)
			}
			c.nodes[0].keptDown = true
			c.nodes[0].shutDown()
			c.play(time.Second)

			parents := append(c.refs(4, 0, 1, 2, 3, 4), twin.Ref)
			if v.orphaned {
				parents = append(parents, order.Ref{Round: 1, Author: 0, Hash: [32]byte{1}})
			}
			c.show(c.seal(5, 5, 1, parents, &treasury.Payload{}), 1, 2, 3, 4)
			c.play(3 * time.Second)
			if v.split {
				c.show(c.sealEmpty(5, 4, append(c.refs(3, 0, 1, 2, 3, 4), support.Ref)), 1, 2)
				c.show(c.sealEmpty(5, 4, c.refs(3, 0, 1, 2, 3, 4)), 3, 4)
				c.play(time.Second)
			}
			if c.report(3).Epoch != 1 || v.split != (c.report(1).Epoch == 3) {
				t.Fatalf("the peers are at other epochs:\n%s", c.describe())
			}
			c.bringUp(0)
			_, paid := c.pay()
			if !paid {
				t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
			}
		})
	}
}
