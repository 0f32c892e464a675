package order

import (
	"slices"
	"testing"
)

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

// What fills a gap is stored after the blocks beyond it. One of those may lack a parent in a place that only the
// filling settles, and the next start must get as far as the run that filled it, with no help.
func TestAStartGetsPastAGapThatWasFilled(t *testing.T) {
	g, keys := testGroup(4, 3, 8)
	const liar, rounds = 3, 6
	var log, filling []*Block
	var parents []Ref
	for round := uint64(1); round <= rounds; round++ {
		var refs []Ref
		for author := range 4 {
			b := &Block{Ref: at(round, author), Parents: parents}
			if round == 3 && author == liar { // it names a twin that nobody has, and others build on it from round 5 on
				b.Parents = append(slices.Clone(parents), Ref{Round: 1, Author: liar, Hash: [32]byte{1}})
			} else if round == 4 && author != liar {
				b.Parents = parents[:liar]
			}
			g.Seal(b, keys[author])
			if refs = append(refs, b.Ref); round == 3 && author != liar {
				filling = append(filling, b)
			} else {
				log = append(log, b)
			}
		}
		parents = refs
	}
	o := New(g, 0, keys[0], Genesis())
	o.Keep(1)
	for _, b := range slices.Concat(log, filling) {
		o.Restore(start, b)
		for more := true; more; {
			_, more = o.Decide(start)
		}
	}
	if top := o.Frontier().Top; top != rounds {
		t.Errorf("it has signed round %d, and its top is %d", o.Last(), top)
	}
}
