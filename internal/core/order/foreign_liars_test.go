package order

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var madeUpWorlds = flag.Uint64("made-up", 8, "how many worlds to draw for liars that make up references")

// makeUp returns a liar's block for one of a signer's recent rounds. Some of its references are made up, and some
// name the liars' earlier blocks.
func (s *siege) makeUp(rng *rand.Rand, n *node, earlier []*Block) *Block {
	round := max(n.top+1, 14) - rng.Uint64N(13)
	parents := refsOf(n, round-1, Everyone(5))
	for i := range min(rng.IntN(4), len(parents)) {
		parents[i].Hash[0]++
	}
	for range min(len(earlier), 6) {
		b := earlier[len(earlier)-1-rng.IntN(min(len(earlier), 40))]
		if b.Round < round && !slices.ContainsFunc(parents, func(p Ref) bool { return p.place() == b.place() }) {
			parents = append(parents, b.Ref)
		}
	}
	return s.forge(round, 5+rng.IntN(2), small, parents...)
}

// replay gives each signer the epochs that the furthest has, as its peers' history would. A block may lack
// parents in their places.
func (s *siege) replay() {
	first := slices.MaxFunc(s.nodes, func(a, b *node) int { return cmp.Compare(a.next, b.next) })
	for _, n := range s.nodes {
		for n.next < first.next {
			e := Epoch{Round: n.next}
			for _, ref := range first.ordered[len(n.ordered):] {
				if first.peek(ref.Round).orderedIn[ref.Author] == e.Round {
					e.Blocks, n.ordered = append(e.Blocks, &Block{Ref: ref}), append(n.ordered, ref)
				}
			}
			n.Adopt(e)
		}
	}
}

func TestLiarsThatMakeUpReferencesMakeNoHonestBlockForeign(t *testing.T) {
	foreign := 0
	for seed := range *madeUpWorlds {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := newSiege(func(int, int) time.Duration { return time.Duration(rng.ExpFloat64() * 4e6) })
		s.run(200 * time.Millisecond)
		var forged []*Block
		for step := range 500 {
			b := s.makeUp(rng, s.nodes[rng.IntN(5)], forged)
			if s.group.checkParents(b) == nil {
				forged = append(forged, b)
				for _, n := range s.nodes {
					if rng.IntN(3) == 0 {
						continue
					}
					if n.Add(s.now, b.Author, b); n.Foreign(b.Ref) {
						foreign++
					}
				}
			}
			for _, n := range s.nodes { // so honest blocks differ in as many places as liars can make them
				for liar := 5; liar < 7 && step%100 < 10 && n.Latest(liar) <= n.top; liar++ {
					n.Add(s.now, liar, s.forge(n.top+1, liar, small, refsOf(n, n.top, Everyone(7))...))
				}
			}
			s.run(2 * time.Millisecond)
		}
		reached := s.nodes[0].top
		for end := s.now.Add(time.Minute); s.now.Before(end) && slices.ContainsFunc(s.nodes, func(n *node) bool { return n.Next() <= reached+1 }); {
			s.run(100 * time.Millisecond)
			s.replay()
		}
		s.check(t, Everyone(5), reached)
		for i, n := range s.nodes {
			if slices.ContainsFunc(n.foreigners[:5], func(ref Ref) bool { return ref.Round > 0 }) {
				t.Errorf("world %d: signer %d takes an honest block for foreign: %v", seed, i, n.foreigners)
			}
		}
	}
	if foreign == 0 {
		t.Error("no block was foreign")
	}
}
