package order

import (
	"slices"
	"testing"
	"time"
)

// A peer that can't tell may build on such a block, and the signer must then follow.
func TestABlockWithOtherParentsIsAcceptedOnlyAsAnAncestor(t *testing.T) {
	for madeUp, foreign := range map[int]bool{2: false, 3: true, 5: true} {
		f := newForger()
		round := f.victim.next
		b := f.seal(round, 0)
		for i := range madeUp {
			b.Parents[i].Hash[0]++
		}
		f.group.Seal(b, f.nodes[6].proposer.key)
		f.stored()
		f.show(b)
		if f.stored(); f.victim.Foreign(b.Ref) != foreign || slices.Contains(f.log, b) == foreign {
			t.Errorf("with %d other parents it is foreign: %v, and stored: %v", madeUp, f.victim.Foreign(b.Ref), slices.Contains(f.log, b))
		}
		checkBudgets(t, 0, f.victim.Orderer)

		child := f.seal(round+1, 0, b.Ref)
		f.show(child)
		if f.stored(); !slices.Equal(f.log[len(f.log)-2:], []*Block{b, child}) || !f.victim.peek(round).authors.Has(6) {
			t.Errorf("with %d other parents it doesn't take its place before a block that descends from it", madeUp)
		}
		f.run(100 * time.Millisecond)
		checkBudgets(t, 0, f.victim.Orderer)
		f.check(t, Everyone(6), round+10)
	}
}
