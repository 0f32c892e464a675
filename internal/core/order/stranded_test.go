package order

import (
	"slices"
	"testing"
	"time"
)

const strander = 6

// stranding is a group whose signer 6 is played by the test.
type stranding struct {
	*world
	honest []*node
}

func newStranding(round uint64) stranding {
	w := newWorld(7, 5, 0, func(from, _ int) time.Duration {
		if from == strander {
			return -1
		}
		return time.Millisecond
	})
	s := stranding{w, w.nodes[:strander]}
	s.runTo(round)
	return s
}

func (s stranding) runTo(round uint64) {
	for s.honest[0].Last() < round {
		s.run(time.Millisecond)
	}
}

// seal makes one of the liar's blocks, which counts for so much memory.
func (s stranding) seal(round uint64, size int, parents ...Ref) *Block {
	_, keys := testGroup(7, 5, 0)
	for _, v := range s.honest[0].peek(round - 1).vertices {
		if v.Author != strander {
			parents = append(parents, v.Ref)
		}
	}
	slices.SortFunc(parents, compareRefs)
	b := &Block{Ref: Ref{Round: round, Author: strander}, Parents: parents, Urgent: size > 0, Decoded: size}
	s.group.Seal(b, keys[strander])
	return b
}

func (s stranding) show(to []*node, blocks ...*Block) {
	for _, n := range to {
		for _, b := range blocks {
			n.Add(s.now, strander, b)
		}
	}
}

// A liar shows one signer a block and a child of it, and the rest a twin of that child, which takes the place. The
// blocks that linked it then don't get it ordered. It must neither call for rounds, nor stay on its author's allowance:
// that would keep out the author's later blocks, and those of whoever builds on them, for the whole depth.
func TestABlockBehindATwinNeedsNoRoundsAndKeepsNothingOut(t *testing.T) {
	s := newStranding(10)
	first := s.honest[0]
	hidden := s.seal(8, allowance-4*minCharge)
	child, twin := s.seal(10, 0, hidden.Ref), s.seal(10, 0)
	s.show(s.honest[:1], hidden, child)
	s.show(s.honest[1:], twin)
	isHidden := func(b *Block) bool { return b.Ref == hidden.Ref }
	if s.runTo(11); !first.Unordered(isHidden) {
		t.Error("the block isn't awaited while it may still be ordered")
	}
	s.show(s.honest[1:], hidden, child) // in time to link it only through the first signer's block
	for slices.ContainsFunc(s.honest, func(n *node) bool { return n.Next() <= 12 }) {
		s.run(time.Millisecond)
	}
	for _, n := range s.honest {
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
	s.wantNothingKeptOut(t)
}

func (s stranding) wantNothingKeptOut(t *testing.T) {
	t.Helper()
	s.runTo(24)
	later := s.seal(24, allowance/4)
	s.show(s.honest, later)
	s.runTo(32)
	for _, n := range s.honest {
		if !slices.Contains(n.ordered, later.Ref) {
			t.Errorf("signer %d has not ordered a punctual block, long after its author's last lie", n.self)
		}
	}
	s.check(t, Everyone(strander), 24)
}

// The block behind the twin is itself a twin to every signer, and leaves no room for the first block of its place.
func TestATwinBehindATwinKeepsNothingOut(t *testing.T) {
	s := newStranding(10)
	decoy, hidden := s.seal(8, allowance/4, s.honest[0].peek(6).vertices[0].Ref), s.seal(8, allowance-3*minCharge)
	child, twin := s.seal(10, 0, hidden.Ref), s.seal(10, 0)
	s.show(s.honest[:1], decoy, child, hidden)
	s.show(s.honest[1:], twin)
	s.runTo(11)
	s.run(2 * time.Millisecond)
	s.show(s.honest[1:], decoy, child, hidden)
	s.runTo(13)
	for _, n := range s.honest {
		if v := n.blocks[hidden.Ref]; v == nil || !v.twin || !v.linked || n.blocks[decoy.Ref].linked {
			t.Fatalf("signer %d has not linked the twin alone", n.self)
		}
	}
	s.wantNothingKeptOut(t)
}
