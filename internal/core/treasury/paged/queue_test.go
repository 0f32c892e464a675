package paged_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/paged"
)

var numbers = paged.Format[uint64]{
	Append: func(dst []byte, n uint64, _ *uint64) []byte { return binary.AppendUvarint(dst, n) },
	Read: func(data []byte, n *uint64, _ bool) (size int) {
		*n, size = codec.Uvarint(data)
		return size
	},
}

func TestAQueueMatchesASliceThroughTrials(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	s := paged.New(memstore.New().State)
	box := paged.NewBox[paged.Queue[uint64]](s)
	*box.Get() = paged.NewQueue(s, paged.Key{Space: 1}, &numbers)
	change := func(want []uint64) []uint64 {
		q := box.Get()
		for range rng.IntN(4) * rng.IntN(70) {
			want = append(want, rng.Uint64())
			q.Push(want[len(want)-1])
		}
		for range min(rng.IntN(2)*rng.IntN(3)*paged.PageItems, len(want)/paged.PageItems*paged.PageItems) {
			if got := q.Pop(); got != want[0] {
				t.Fatalf("popped %d, not %d", got, want[0])
			}
			want = want[1:]
		}
		if q.Len() != uint64(len(want)) || len(want) > 0 && s.Trying() && q.Peek() != want[0] {
			t.Fatalf("the queue has %d items, not %d, or begins with another", q.Len(), len(want))
		}
		return want
	}
	var want []uint64
	for i := range 1000 {
		whole := s.Try(func() {
			change(slices.Clip(want))
			if i%5 == 0 {
				s.Abandon()
			}
		})
		if whole != (i%5 != 0) {
			t.Fatalf("trial %d was whole: %v", i, whole)
		}
		want = change(want)
	}
}

// Reads peek at a shallow copy, wherever the queue has come to rest.
func TestAPeekAtACopyLeavesTheQueueAlone(t *testing.T) {
	const items = 40 * paged.PageItems
	q := paged.NewQueue(paged.New(memstore.New().State), paged.Key{Space: 1}, &numbers)
	for n := range uint64(items) {
		q.Push(n)
	}
	for want := range uint64(items) {
		first, second := q, q
		if a, b, popped := first.Peek(), second.Peek(), q.Pop(); a != want || b != want || popped != want {
			t.Fatalf("item %d is %d and %d in the copies, and %d in the queue", want, a, b, popped)
		}
	}
}
