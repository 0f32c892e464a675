package paged_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/paged"
)

func TestAnInlineQueueIsLikeASlice(t *testing.T) {
	format := &paged.Format[uint64]{
		Append: func(dst []byte, n uint64, _ *uint64) []byte { return codec.AppendUvarint(dst, n) },
		Read: func(data []byte, n *uint64, _ bool) (size int) {
			*n, size = codec.Uvarint(data)
			return size
		},
	}
	rng, s, key := rand.New(rand.NewPCG(1, 2)), paged.New(memstore.New().State), paged.Key{Space: 1, Page: 7}
	q, model, next := paged.NewInlineQueue(s, key, format), []uint64{}, uint64(0)
	for step := range 2000 {
		for range rng.IntN(100) + 20_000*(step%1000/999) {
			next += 2 << 40
			q.Push(next)
			model = append(model, next)
		}
		for range min(rng.IntN(110+len(model)/20), len(model)) {
			if got := q.Pop(); got != model[0] {
				t.Fatalf("step %d pops %d, not %d", step, got, model[0])
			}
			model = model[1:]
		}
		if rng.IntN(3) == 0 || len(model) == 0 {
			saved := q.Save(nil)
			q = paged.NewInlineQueue(s, key, format)
			q.Load(codec.NewReader(saved))
		}
		least := next - min(next, rng.Uint64N(500<<40))
		want, _ := slices.BinarySearch(model, least)
		at := q.Search(func(n uint64) bool { return n >= least })
		if at != uint64(want) || !slices.Equal(slices.Collect(q.From(at)), model[want:]) {
			t.Fatalf("step %d finds %d at %d, not %d, or other items after it", step, least, at, want)
		}
		if pages := s.Part(key); len(model) == 0 && len(pages) > 0 {
			t.Fatalf("step %d leaves an empty queue the pages %v", step, pages)
		}
	}
}
