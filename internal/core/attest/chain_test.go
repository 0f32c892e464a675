package attest

import (
	"testing"
	"time"

	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter/chartertest"
)

var (
	group    = chartertest.New(5, 7)
	verifier = group.Committee.NewVerifier()
	start    = time.Unix(1_800_000_000, 0)
)

func fact(height uint64) receipt.Fact { return receipt.Fact{Number: height, ID: "id"} }

// grown returns a chain from height 10 to top, with one fact in each link.
func grown(kind receipt.Chain, top uint64, context receipt.Hash) *Chain[int] {
	c := NewChain(kind, verifier, receipt.Head{Height: 10}, 0)
	grow(c, top, context)
	return c
}

func grow(c *Chain[int], top uint64, context receipt.Hash) {
	for c.Head().Height < top {
		f := fact(c.Head().Height + 1)
		c.Extend(start, receipt.NewTree([]receipt.Hash{f.Leaf(c.kind)}), context, 0)
	}
}

func say(c *Chain[int], head receipt.Head, members ...int) {
	for _, member := range members {
		var heads receipt.Heads
		heads[c.kind] = head
		c.Weigh(verifier.Sign(member, group.Keys[member].Identity, heads), true)
	}
}

func proves(c *Chain[int], height uint64) bool {
	covered := receipt.Cover([]receipt.Proof{{Source: c.At(height).Source}})
	return len(covered) == 1 && verifier.Check(covered[0].Receipt, []receipt.Fact{fact(height)}) == nil
}

func TestALaterStatementCoversEarlierLinks(t *testing.T) {
	for kind, sealed := range map[receipt.Chain]uint64{receipt.Outcomes: 14, receipt.Confirmations: 12} {
		c, peer := grown(kind, 13, receipt.Hash{}), grown(kind, 20, receipt.Hash{})
		say(c, peer.At(12).Head, 0, 1)
		say(c, peer.At(14).Head, 2, 3)
		say(c, peer.At(20).Head, 4)
		say(c, grown(kind, 20, receipt.Hash{1}).Head(), 5, 6)
		if c.Vouched() != 0 || proves(c, 11) {
			t.Fatalf("chain %d: two statements prove something", kind)
		}
		grow(c, 20, receipt.Hash{})
		if c.Vouched() != 14 || c.Attested() != 12 || !proves(c, 11) || !proves(c, sealed) || proves(c, sealed+1) {
			t.Errorf("chain %d: vouched %d, attested %d", kind, c.Vouched(), c.Attested())
		}
	}
}

func TestOnlyFourWhoAgreeContradict(t *testing.T) {
	c := grown(receipt.Outcomes, 12, receipt.Hash{})
	other := func(context byte) receipt.Head { return grown(receipt.Outcomes, 12, receipt.Hash{context}).Head() }
	say(c, other(1), 1, 2, 3)
	say(c, other(2), 4, 5, 6)
	if c.Contradicted() {
		t.Error("two camps of three contradict")
	}
	say(c, other(1), 4)
	if !c.Contradicted() {
		t.Error("four don't contradict")
	}
	say(c, c.Head(), 0, 1, 2, 3, 4)
	say(c, other(1), 1, 2, 3, 4)
	if c.Contradicted() {
		t.Error("dissent on an attested height counts")
	}
}

func TestOnlyMembersPresentWordContradicts(t *testing.T) {
	other := grown(receipt.Outcomes, 12, receipt.Hash{1}).Head()
	for _, reached := range []uint64{11, 12} {
		c := grown(receipt.Outcomes, reached, receipt.Hash{})
		for member := range 7 {
			c.Hear(verifier.Sign(member, group.Keys[member].Identity, receipt.Heads{receipt.Outcomes: other}))
		}
		if grow(c, 12, receipt.Hash{}); c.Contradicted() {
			t.Errorf("old statements that came at height %d contradict", reached)
		}
	}
}

func TestTrimKeepsWhatItIsToldToAndRebaseTheLinksAbove(t *testing.T) {
	c := grown(receipt.Outcomes, 20, receipt.Hash{})
	c.Trim(start.Add(time.Hour), 15)
	if c.At(14) != nil || c.At(15) == nil || c.leaves != 5 {
		t.Fatalf("the base is %d, with %d leaves above", c.links[0].Height, c.leaves)
	}
	base := receipt.Head{Height: 17, Hash: receipt.Hash{7}}
	want := NewChain(receipt.Outcomes, verifier, base, 0)
	grow(want, 20, receipt.Hash{})
	c.Rebase(base, 0)
	if c.Head() != want.Head() {
		t.Errorf("the head is %v, not %v", c.Head(), want.Head())
	}
}

func TestMembersContradictThoughTheyAreNeverAtOneHeightTogether(t *testing.T) {
	c, right := grown(receipt.Outcomes, 20, receipt.Hash{}), grown(receipt.Outcomes, 20, receipt.Hash{1})
	for height := uint64(11); height < 15; height++ {
		say(c, right.At(height+1).Head, 1, 2)
		say(c, right.At(height).Head, 3, 4)
	}
	if !c.Contradicted() {
		t.Error("four that attested the same heads don't contradict")
	}
}
