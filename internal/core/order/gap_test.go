package order

import "testing"

func TestBlocksBeyondAGapInTheLogWaitForAsLongAsItTakes(t *testing.T) {
	g, keys := testGroup(4, 3, 8)
	var log []*Block
	var parents []Ref
	for round := uint64(1); round <= 3; round++ {
		var refs []Ref
		for author := range 3 {
			b := &Block{Ref: at(round, author), Parents: parents}
			g.Seal(b, keys[author])
			log, refs = append(log, b), append(refs, b.Ref)
		}
		parents = refs
	}
	o, lost := New(g, 0, keys[0], Genesis()), log[1]
	for _, b := range log {
		if b != lost {
			o.Restore(start, b)
		}
	}
	later := start.Add(2 * maxWait)
	if fetches, _ := o.Missing(later); len(fetches) == 0 || fetches[0].Refs[0] != lost.Ref {
		t.Fatalf("it asks for %v", fetches)
	}
	o.Add(later, 1, lost)
	if top, accepted := o.Frontier().Top, o.Accepted(); top != 3 || len(accepted) != 1 {
		t.Errorf("its top is %d, and it stores %d blocks", top, len(accepted))
	}
}
