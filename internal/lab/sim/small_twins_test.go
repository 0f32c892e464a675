package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// twinTree has signers 5 and 6 sign a block, and three levels of empty twins behind it, in rounds that they have
// skipped. Children come after their parent, so that each is wanted when it arrives.
func (c *calm) twinTree(round uint64, fan int, life *uint64, extra ...order.Ref) []*order.Block {
	var grow func(author int, r uint64, level uint64, extra []order.Ref) []*order.Block
	grow = func(author int, r uint64, level uint64, extra []order.Ref) []*order.Block {
		parents := append(c.refs(r-1, 0, 1, 2, 3, 4), extra...)
		var below []*order.Block
		for i := 0; i < fan && level < 3; i++ {
			branch := grow(5+i%2, round-3-12*level-uint64(i/2), level+1, nil)
			parents, below = append(parents, branch[0].Ref), append(below, branch...)
		}
		*life++
		return append([]*order.Block{c.seal(author, r, *life, parents, &treasury.Payload{})}, below...)
	}
	return grow(6, round, 0, extra)
}

func (c *calm) showInOrder(blocks []*order.Block, to ...int) {
	for some := range slices.Chunk(blocks, order.MaxFetch) {
		for _, b := range some {
			c.show(b, to...)
		}
		c.play(100 * time.Microsecond)
	}
}

// While one honest signer restarts, the liars show another a block that it needs for its quorum, with thousands
// of twins behind it. They fill their own budgets at the rest with other twins, and fall silent.
func TestSmallTwinsCannotStopTheGroup(t *testing.T) {
	t.Run("a megabyte", func(t *testing.T) { plotSmallTwins(t, 14, 16, false) })
	t.Run("as many as a signer takes from both liars", func(t *testing.T) { plotSmallTwins(t, 21, 22, true) })
}

// backedBy5 puts a block of signer 5 before a tree, so that both liars back all of it.
func (c *calm) backedBy5(tree []*order.Block, life uint64) []*order.Block {
	round := tree[0].Round
	parents := append(c.refs(round, 0, 1, 2, 3), order.Ref{Round: round, Author: 5, Hash: [32]byte{2}}, tree[0].Ref)
	return append([]*order.Block{c.seal(5, round+1, life, parents, &treasury.Payload{})}, tree...)
}

func plotSmallTwins(t *testing.T, neededFan, junkFan int, backed bool) {
	const shown, restarting = 0, 4
	c := newCalm(t, 1, 100)
	c.keepDown(5, 6)
	c.pay()
	for from := c.report(0).Round; c.report(0).Round < from+300; c.play(50 * time.Millisecond) {
		c.readBalance(c.nodes[0])
	}
	c.nodes[restarting].kill()
	c.readBalance(c.nodes[0])
	c.play(time.Second)
	top, life := c.report(shown).Latest[shown], new(uint64)
	needed := c.twinTree(top, neededFan, life)
	junk := c.twinTree(top, junkFan, life, order.Ref{Round: top - 2, Author: 5, Hash: [32]byte{1}})
	if backed {
		needed, junk = c.backedBy5(needed, 1), c.backedBy5(junk, 2)
	}
	c.showInOrder(junk, 1, 2, 3)
	c.showInOrder(needed, shown)
	c.play(time.Second)
	if c.report(shown).Latest[shown] != top+1 {
		t.Fatalf("signer 0 has not built on the block (%v):\n%s", c.Err, c.describe())
	}
	c.nodes[restarting].start()
	c.showInOrder(junk, restarting)
	c.play(500 * time.Millisecond)
	c.showInOrder(junk, restarting) // now that it has more room
	began := c.now
	if _, paid := c.pay(); !paid || c.now-began > resumeLimit {
		t.Errorf("five honest signers are connected, and paid is %v after %v (%v):\n%s", paid, c.now-began, c.Err, c.describe())
	}
}
