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

// For a while the liars hold back signer 4's blocks, and shun the anchors. Then the network is sound. From
// then on they send each block to three signers, just before those stop lingering for it.
func TestLiarsThatGoOnAfterOwningTheNetworkCostUnderFiveSeconds(t *testing.T) {
	var slowest time.Duration
	for rounds := uint64(66); rounds < 66+21; rounds++ {
		took := lingerAfterOwningTheNetwork(t, rounds, false)
		slowest = max(slowest, took)
		t.Logf("sound from round %d: it was decided after %v", rounds, took)
	}
	if slowest > 5*time.Second {
		t.Errorf("five connected honest signers took %v", slowest)
	}
}

// The same, but one liar has also used up every linger until then. Honest signers that far apart would need such waits.
func TestLiarsThatHaveLongPassedForASlowNetworkCostUnderFiveSeconds(t *testing.T) {
	knownbug.Expect(t, "five connected honest signers took")
	if took := lingerAfterOwningTheNetwork(t, 110, true); took > 5*time.Second {
		t.Errorf("five connected honest signers took %v", took)
	}
}

// Without signer 4 the liars can keep every anchor undecided, so some climb must last for several of the longest lingers.
func TestLiarsCannotStopTheOrderOnANetworkThatIsReallySlow(t *testing.T) {
	s := newSiege(func(from, _ int) time.Duration {
		if from == farSigner {
			return 1500 * time.Millisecond
		}
		return time.Millisecond
	})
	near, round, began := s.nodes[0], uint64(1), s.now
	for near.next <= 6 {
		if near.Last() >= round {
			for liar := 5; liar < 7; liar++ {
				s.show(s.forge(round, liar, small, s.shunningAnchor(round)...), s.nodes)
			}
			round++
		}
		if s.run(time.Millisecond); s.now.Sub(began) > 2*time.Minute {
			t.Fatalf("round %d is undecided at round %d", near.next, near.top)
		}
	}
	t.Logf("it took %v", s.now.Sub(began))
	s.check(t, Everyone(5), 0)
}

const farSigner = 4

func (s *siege) show(b *Block, to []*node) {
	for _, n := range to {
		n.Add(s.now, b.Author, b)
	}
}

// shunningAnchor returns the parents of a liar's block.
func (s *siege) shunningAnchor(round uint64) []Ref {
	near := s.nodes[0]
	anchor := near.committer.slotAuthor(round-1, 0)
	if anchor == farSigner {
		anchor = near.committer.slotAuthor(round-1, 1)
	}
	return refsOf(near, round-1, Everyone(7).Without(farSigner).Without(anchor))
}

func lingerAfterOwningTheNetwork(t *testing.T, rounds uint64, dawdling bool) time.Duration {
	owned := true
	s := newSiege(func(from, _ int) time.Duration {
		if owned && from == farSigner {
			return time.Hour
		}
		return time.Millisecond
	})
	near, round := s.nodes[0], uint64(1)
	nearlyDue := func() bool {
		due, ok := near.Due(s.now)
		return ok && due.Sub(s.now) <= time.Millisecond
	}
	var late *Block
	for near.Last() < rounds {
		if round < rounds && near.Last() >= round && late == nil {
			parents := s.shunningAnchor(round)
			s.show(s.forge(round, 5, small, parents...), s.nodes)
			late, round = s.forge(round, 6, small, parents...), round+1
		}
		if late != nil && (!dawdling || nearlyDue() || near.Last() > late.Round) {
			s.show(late, s.nodes)
			late = nil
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
		if s.run(time.Millisecond); nearlyDue() && near.top >= round {
			parents := refsOf(near, near.top-1, Everyone(5))
			round = near.top
			for liar := 5; liar < 7; liar++ {
				s.show(s.forge(round, liar, small, parents...), s.nodes[:3])
			}
			round++
		}
	}
	s.check(t, Everyone(5), 0)
	return s.now.Sub(began)
}
