package sim

import (
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
)

// byHand holds back every block. It returns the means to wait for a round's five, to deliver some of them
// to the honest signers, and to show those a liar's block.
func (c *calm) byHand() (await func(uint64), deliver func(uint64, ...int), lie func(int, uint64, []order.Ref, ...int) *order.Block) {
	made := map[uint64]map[int]*order.Block{1: {}, 2: {}, 3: {}, 4: {}, 5: {}}
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if b, ok := m.(*order.Block); ok {
			made[b.Round][b.Author] = b
			return nil
		}
		return m
	})
	await = func(round uint64) {
		for c.rounds[round] = made[round]; len(made[round]) < 5 && c.now < time.Minute; {
			c.play(10 * time.Microsecond)
		}
	}
	deliver = func(round uint64, authors ...int) {
		for _, author := range authors {
			c.show(made[round][author], 0, 1, 2, 3, 4)
		}
	}
	lie = func(author int, round uint64, parents []order.Ref, to ...int) *order.Block {
		b := c.sealEmpty(author, round, parents)
		c.show(b, to...)
		return b
	}
	return await, deliver, lie
}

// decideEpoch2Alone delivers four rounds by hand. Epoch 1 misses signer 4's block.
// Only signer 0 sees the fifth certifier of signer 6's block in it.
func (c *calm) decideEpoch2Alone() {
	await, deliver, lie := c.byHand()
	await(1)
	first := append(c.refs(1, 0, 1, 2, 3), lie(5, 1, nil, 0, 1, 2, 3, 4).Ref)
	deliver(1, 0, 1, 2, 3)
	await(2)
	deliver(1, 4)
	lie(5, 2, first, 0, 1, 2, 3, 4)
	block := lie(6, 2, first, 0, 1, 2, 3)
	deliver(2, 4, 0, 1, 2, 3)
	await(3)
	c.show(block, 4)
	support := lie(6, 3, append(c.refs(2, 0, 1, 2, 3, 4), block.Ref), 0, 1, 2, 3)
	deliver(3, 4, 0, 1, 2, 3)
	await(4)
	c.show(support, 4)
	lie(6, 4, append(c.refs(3, 0, 1, 2, 3, 4), support.Ref), 0)
	lie(6, 4, c.refs(3, 0, 1, 2, 3, 4), 1, 2, 3, 4)
	deliver(4, 4, 0, 1, 2, 3)
	c.setScript(nil)
}

// stopAhead has signer 0 alone decide epoch 2, and stop. Its peers then build on a liar's block,
// which may have a parent that the epoch before excuses. It returns signer 0's last report.
func stopAhead(t *testing.T, stop func(*node), orphaned bool) (*calm, replica.Report) {
	const r, liar = 2, 5
	c := newCalm(t, 1, 100)
	c.refound()
	c.bringUp(0, 1, 2, 3, 4)
	c.decideEpoch2Alone()
	for c.report(0).Epoch < r && c.now < time.Minute {
		c.play(10 * time.Microsecond)
	}
	own := c.report(0)
	c.nodes[0].keptDown = true
	stop(c.nodes[0])
	c.play(time.Second)
	parents := c.refs(r+2, 0, 1, 2, 3, 4)
	if orphaned {
		parents = append(parents, order.Ref{Round: r - 1, Author: 0, Hash: [32]byte{1}})
	}
	c.show(c.seal(liar, r+3, 1, parents, &treasury.Payload{}), 1, 2, 3, 4)
	c.play(3 * time.Second)
	return c, own
}

// Signer 0 must accept its peers' blocks before it makes its own.
func TestARestartStillExcusesAParentByACertifiedEpoch(t *testing.T) {
	for name, orphaned := range map[string]bool{"whole": false, "orphan": true} {
		t.Run(name, func(t *testing.T) {
			const r = 2
			c, own := stopAhead(t, (*node).shutDown, orphaned)
			if peer := c.report(1); own.Epoch != r || own.Latest[0] != r+2 || peer.Epoch != r-1 || peer.Latest[1] != r+4 {
				t.Fatalf("nobody is left behind (%v, %v):\n%s", own.Latest, peer.Latest, c.describe())
			}
			c.bringUp(0)
			if _, paid := c.pay(); !paid {
				t.Errorf("nothing is paid (%v):\n%s", c.Err, c.describe())
			}
		})
	}
}
