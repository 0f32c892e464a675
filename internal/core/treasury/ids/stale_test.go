package ids

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
)

// copyState gives an index another's state, as a copy from a peer does while the signer runs.
func (x *oldIndex) copyState(from *oldIndex) {
	var b store.Batch
	b.DeleteRange([]byte{0}, []byte{0xff})
	pages, _ := from.dump(x.t)
	for key, value := range pages {
		b.Set([]byte(key), []byte(value))
	}
	if err := x.kv.Write(&b); err != nil {
		x.t.Fatal(err)
	}
	cache := x.cache
	x.hashes, x.count = from.hashes, from.count
	x.reopen()
	x.Use(cache)
}

// The histories part just before the end of a run, and the peer's has gone further.
func TestFiltersDoNotOutliveTheirHistory(t *testing.T) {
	t.Parallel()
	const shared = 9<<testTableBits - 3
	for _, budget := range []int{200 << 10, DefaultBudget} { // in the file, and in memory
		for _, restarted := range []bool{false, true} {
			own, peer := newOldIndex(t, NewBudget(budget), 8), newOldIndex(t, NewBudget(budget), 8)
			own.grow(shared + 100)
			if restarted {
				own.start()
			}
			own.storeReads()
			peer.grow(shared)
			peer.rng = rand.New(rand.NewPCG(9, 9))
			peer.grow(200)
			own.copyState(peer)
			for n := shared - 10; n < len(own.hashes); n++ {
				if got := own.all(own.hashes[n]); !slices.Equal(got, []uint64{uint64(n)}) {
					t.Errorf("budget %d, restarted %v: id %d gives %v", budget, restarted, n, got)
				}
			}
		}
	}
}

// The run may be merged away before the scrub reaches it, and the file would then keep the only trace.
func TestAWrongPageIsNotCopiedToTheFile(t *testing.T) {
	t.Parallel()
	x := newOldIndex(t, NewBudget(200<<10), 5)
	x.grow(150_000)
	first := x.cache.file.Load().columns[0].filterKey(0)
	sound := x.store.Get(first)
	set := func(page []byte) {
		x.store.Set(first, page)
		x.flush(t)
	}
	if err := checkpoint.Index(x.kv); err != nil {
		t.Fatal(err)
	}
	set(make([]byte, len(sound)))
	x.cache.replace(nil)
	if f, err := x.cache.write(x.geometry, x.runSize(1)); err == nil {
		x.cache.replace(f)
	}
	set(sound)
	x.checkEvery(1)
	if _, err := x.cache.write(x.geometry, x.runSize(1)); err != nil {
		t.Errorf("with the page mended: %v", err)
	}
}
