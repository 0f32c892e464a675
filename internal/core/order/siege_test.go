package order

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/lab/knownbug"
)

// siege is five connected honest signers, and two liars that see and reach each of them at once.
type siege struct {
	*world
	serial uint64
}

func newSiege(delay func(from, to int) time.Duration) *siege {
	w := newWorld(7, 5, 0, delay)
	w.group.Depth, w.nodes = 256, w.nodes[:5]
	return &siege{world: w}
}

// forge makes a liar's block, unlike any other. Orderers don't check signatures, so it has none.
func (s *siege) forge(round uint64, liar int, size []byte, parents ...Ref) *Block {
	s.serial++
	b := &Block{Ref: at(round, liar), Format: BlockFormat, Parents: slices.SortedFunc(slices.Values(parents), compareRefs), Bytes: size}
	b.Hash = [32]byte{1, byte(s.serial), byte(s.serial >> 8), byte(s.serial >> 16)}
	return b
}

func refsOf(n *node, round uint64, authors Set) (refs []Ref) {
	for author := range (n.peek(round).authors & authors).All() {
		refs = append(refs, n.peek(round).holders[author].Ref)
	}
	return refs
}

var small = make([]byte, 100)

// For a few seconds the liars hold back signer 4's blocks, and shun the anchors. Then the network is sound. From
// then on they send each block to three signers, just before those stop lingering for it.
func TestLiarsThatGoOnAfterOwningTheNetworkCostUnderFiveSeconds(t *testing.T) {
	knownbug.Expect(t, "five connected honest signers took")
	var slowest time.Duration
	for rounds := uint64(66); rounds < 66+21; rounds++ {
		took := lingerAfterOwningTheNetwork(t, rounds)
		slowest = max(slowest, took)
		t.Logf("sound from round %d: it was decided after %v", rounds, took)
	}
	if slowest > 5*time.Second {
		t.Errorf("five connected honest signers took %v", slowest)
	}
}

func lingerAfterOwningTheNetwork(t *testing.T, rounds uint64) time.Duration {
	const far = 4
	owned := true
	s := newSiege(func(from, _ int) time.Duration {
		if owned && from == far {
			return time.Hour
		}
		return time.Millisecond
	})
	near, round := s.nodes[0], uint64(1)
	lie := func(to []*node, parents []Ref) {
		for liar := 5; liar < 7; liar++ {
			b := s.forge(round, liar, small, parents...)
			for _, n := range to {
				n.Add(s.now, liar, b)
			}
		}
		round++
	}
	for near.Last() < rounds {
		anchor := near.committer.slotAuthor(round-1, 0)
		if anchor == far {
			anchor = near.committer.slotAuthor(round-1, 1)
		}
		if round < rounds && near.Last() >= round {
			lie(s.nodes, refsOf(near, round-1, Everyone(7).Without(far).Without(anchor)))
		}
		s.run(time.Millisecond)
	}
	s.run(2 * time.Millisecond)
	owned = false
	for i := range s.flying {
		s.flying[i].at = s.now
	}
	began := s.now
	for near.next <= rounds && s.now.Sub(began) < time.Minute {
		s.run(time.Millisecond)
		if due, ok := near.Due(s.now); ok && near.top >= round && due.Sub(s.now) <= time.Millisecond {
			round = near.top
			lie(s.nodes[:3], refsOf(near, round-1, Everyone(5)))
		}
	}
	s.check(t, Everyone(5), 0)
	return s.now.Sub(began)
}
