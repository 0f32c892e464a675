package order

import (
	"slices"
	"testing"
	"time"
)

// A liar shows one signer a block and a child of it, and the rest a twin of that child, which takes the place. The
// block is then never ordered, and rounds for its sake would go on until it falls below the floor.
func TestABlockBehindATwinNeedsNoRounds(t *testing.T) {
	const liar = 6
	_, keys := testGroup(7, 5, 0)
	w := newWorld(7, 5, 0, func(from, _ int) time.Duration {
		if from == liar {
			return -1
		}
		return time.Millisecond
	})
	honest, first := w.nodes[:liar], w.nodes[0]
	for first.Last() < 10 {
		w.run(time.Millisecond)
	}
	seal := func(round uint64, parents ...Ref) *Block {
		for _, v := range first.peek(round - 1).vertices {
			parents = append(parents, v.Ref)
		}
		slices.SortFunc(parents, compareRefs)
		b := &Block{Ref: Ref{Round: round, Author: liar}, Parents: parents}
		w.group.Seal(b, keys[liar])
		return b
	}
	hidden := seal(8)
	child, twin := seal(10, hidden.Ref), seal(10)
	first.Add(w.now, liar, hidden)
	first.Add(w.now, liar, child)
	for _, n := range honest[1:] {
		n.Add(w.now, liar, twin)
	}
	isHidden := func(b *Block) bool { return b.Ref == hidden.Ref }
	for first.Last() < 11 {
		w.run(time.Millisecond)
	}
	if !first.Unordered(isHidden) {
		t.Error("the block isn't awaited while it may still be ordered")
	}
	for _, n := range honest[1:] { // in time to link it only through the first signer's block
		n.Add(w.now, liar, hidden)
		n.Add(w.now, liar, child)
	}
	w.run(100 * time.Millisecond)
	for _, n := range honest {
		if n.Settled(hidden.Ref) || !slices.Contains(n.ordered, twin.Ref) {
			t.Fatalf("at signer %d, the twin didn't leave the block behind", n.self)
		}
		if n.Unordered(isHidden) {
			t.Errorf("in round %d, signer %d still awaits the block", n.top, n.self)
		}
		if !n.Unordered(func(b *Block) bool { return b.Author == n.self }) {
			t.Errorf("signer %d doesn't await its own latest blocks", n.self)
		}
	}
}
