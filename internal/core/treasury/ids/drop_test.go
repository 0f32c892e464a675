package ids

import (
	"slices"
	"testing"

	"quorate/internal/base/store"
)

func TestDropForgetsWhatWasCopiedFromAWrongPage(t *testing.T) {
	x := newOldIndex(t, NewBudget(200<<10), 5)
	x.grow(150_000)
	first := x.cache.file.Load().columns[0].filterKey(0)
	sound := x.store.Get(first)
	restartWith := func(page []byte) {
		x.store.Set(first, page)
		if err := x.store.Flush(new(store.Batch)); err != nil {
			t.Fatal(err)
		}
		if err := x.cache.Drop(); err != nil {
			t.Fatal(err)
		}
		x.start()
		x.settle()
	}
	restartWith(make([]byte, len(sound)))
	if !slices.ContainsFunc(x.hashes, func(hash uint64) bool { return len(x.all(hash)) == 0 }) {
		t.Fatal("the wrong page hides no id")
	}
	restartWith(sound)
	x.checkEvery(1)
}
