package receipt

import (
	"slices"
	"testing"
)

func TestABatchPathFitsOnlyItsOwnBatchAndEpoch(t *testing.T) {
	v := verifier()
	for facts := 1; facts < 10; facts++ {
		batches := [][64]byte{{1}, {2}, {3}}
		s, all := source(Outcomes, facts, 0, 1, 2)
		earlier, _ := prove(s, all, 0)
		leaves := s.Tree[0]
		for _, b := range batches {
			leaves = append(leaves, BatchLeaf(b))
		}
		s = &Source{Seal: Seal{Chain: Outcomes, Height: 10}, Tree: NewTree(leaves)}
		for member := range v.WeakQuorum {
			s.Statements = append(s.Statements, *v.Sign(member, key(member), Heads{Outcomes: s.Head(s.Tree.Root())}))
		}
		r, shown := prove(s, all, 0)
		if err := v.Check(r, shown); err != nil || s.Tree.BatchPath([64]byte{4}) != nil {
			t.Fatalf("%d facts: %v, or a batch that was not ordered has a path", facts, err)
		}
		earlier.Leaves = r.Leaves
		for _, b := range batches {
			path := s.Tree.BatchPath(b)
			if err := v.CheckBatch(r, b, path); err != nil {
				t.Fatal(err)
			}
			if v.CheckBatch(r, [64]byte{4}, path) == nil || v.CheckBatch(earlier, b, path) == nil {
				t.Errorf("%d facts: a path passes for another batch or epoch", facts)
			}
			for i := range path {
				changed := slices.Clone(path)
				changed[i] ^= 1
				if v.CheckBatch(r, b, changed) == nil || v.CheckBatch(r, b, path[:i]) == nil {
					t.Errorf("%d facts: a path passes that is changed or cut at byte %d", facts, i)
				}
			}
		}
	}
}
