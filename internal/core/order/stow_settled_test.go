package order

import (
	"slices"
	"testing"
	"time"
)

// The rounds stand still, and the last epochs have no certificate. Two liars back large twins in places that those settled.
func TestTwinsInSettledPlacesAreStowed(t *testing.T) {
	silent := false
	w := newWorld(7, 5, 0, func(from, _ int) time.Duration {
		if silent && from >= 4 {
			return -1
		}
		return time.Millisecond
	})
	w.group.Depth = 256
	_, keys := testGroup(7, 5, 256)
	w.run(2 * time.Second)
	silent = true
	w.run(time.Second)
	o := w.nodes[0].Orderer
	o.Keep(o.Next() - 1)
	made := 0
	seal := func(author int, round uint64, decoded int, parents []Ref) *Block {
		made++
		b := &Block{Ref: at(round, author), Parents: slices.SortedFunc(slices.Values(parents), compareRefs), Payload: []byte{byte(made), byte(made >> 8)}}
		o.group.Seal(b, keys[author])
		if _, err := o.group.Decode(b.Bytes); err != nil {
			t.Fatal(err)
		}
		b.Decoded = decoded
		return b
	}
	// Each twin is named by a block of the other liar, in a later round, whose other parents never come.
	var twins []*Block
	for i := range 400 {
		author, round := 5+i%2, o.top+3+uint64(i/2)
		twin := seal(author, o.Next()-1, allowance-1000, o.peek(o.Next() - 1).vertices[0].Parents)
		if !o.Settled(twin.Ref) || o.closed(twin.Ref) {
			t.Fatal("the place should be settled, and not closed")
		}
		o.Add(w.now, 5, seal(11-author, round, 0, []Ref{twin.Ref, at(round-1, 0), at(round-1, 1), at(round-1, 2), at(round-1, 3), at(round-1, 4)}))
		twins = append(twins, twin)
	}
	for _, twin := range twins {
		o.Add(w.now, 5, twin)
	}
	held := 0
	for _, v := range o.blocks {
		if !v.stowed() {
			held += v.weight()
		}
	}
	if held > 2*budget+allowance {
		t.Errorf("two liars' blocks take %d MiB of memory", held>>20)
	}
}
