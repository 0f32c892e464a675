package order

import (
	"bytes"
	"testing"
	"time"
)

func TestALaterEraOrdersFromItsBase(t *testing.T) {
	const base = 1000
	w := newWorld(7, 5, 2, func(int, int) time.Duration { return 2 * time.Millisecond })
	w.group.Charter, w.group.ID, w.group.Base = w.group.ID, [32]byte{2}, base
	for _, n := range w.nodes {
		n.Orderer = New(w.group, n.self, n.proposer.key, Progress{Next: base + 1})
	}
	w.run(time.Second)
	w.check(t, Everyone(7).Without(0).Without(1), base+100)
	if first := w.nodes[2].ordered[0]; first.Round != base+1 {
		t.Errorf("the order begins with round %d", first.Round)
	}
}

func TestABlockPassesOnlyInItsEra(t *testing.T) {
	first, keys := testGroup(4, 3, 8)
	second, rival := *first, *first
	second.Charter, second.ID, second.Base = first.ID, [32]byte{2}, 3
	rival.Charter, rival.ID, rival.Base = first.ID, [32]byte{3}, 3
	eras := []*Group{first, &second, &rival}
	for i, made := range eras {
		b := &Block{Ref: at(5, 2), Parents: []Ref{at(4, 0), at(4, 2), at(4, 3)}}
		if made.Seal(b, keys[2]); !bytes.HasPrefix(made.Preimage(b), first.ID[:]) {
			t.Errorf("a block of era %d doesn't name the charter first", i)
		}
		for j, read := range eras {
			got, err := read.Decode(b.Bytes)
			if passes := err == nil && read.Verify(got) == nil; passes != (i == j) {
				t.Errorf("a block of era %d passes in era %d: %v", i, j, passes)
			}
		}
	}
}
