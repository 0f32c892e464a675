package ids

import (
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/aio"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
)

// countingFile counts the reads that a look-up waits for.
type countingFile struct {
	vfs.File
	reads *atomic.Int64
}

func (f countingFile) ReadAt(p []byte, at int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(p, at)
}

type prefetchingKV struct {
	store.KV
	keys *atomic.Int64
}

func (kv prefetchingKV) Prefetch([]byte) { kv.keys.Add(1) }

func (prefetchingKV) PrefetchRange(store.Range, int) {}

// startAhead is like start, on a machine whose memory is small beside the file.
func (x *oldIndex) startAhead() (reads, prefetched *atomic.Int64) {
	_ = x.cache.Close()
	reads, prefetched = new(atomic.Int64), new(atomic.Int64)
	cache := x.budget.NewCache(x.dir, []byte(x.owner), prefetchingKV{x.kv, prefetched}, slog.New(slog.DiscardHandler))
	x.Index, cache.cached = open(paged.New(x.kv), 1, uint64(len(x.hashes)), testTableBits), 0
	x.Use(cache)
	f := cache.file.Load()
	if f.ahead == nil {
		x.t.Skip("this system has no direct asynchronous reads")
	}
	f.File = countingFile{f.File, reads}
	return reads, prefetched
}

func TestExpectedRowsAreReadOnceAndAhead(t *testing.T) {
	t.Parallel()
	x := newOldIndex(t, NewBudget(200<<10), 5)
	x.grow(150_000)
	reads, prefetched := x.startAhead()
	const old = 500
	hashes := slices.Clone(x.hashes[:old])
	for range 2 * aio.Depth {
		hashes = append(hashes, x.rng.Uint64())
	}
	x.Expect(hashes...)
	x.Expect(hashes...)
	for n, hash := range slices.Backward(hashes) {
		if got := x.all(hash); n < old && !slices.Equal(got, []uint64{uint64(n)}) || n >= old && len(got) > 0 {
			t.Fatalf("hash %d gives %v", n, got)
		}
	}
	if reads.Load() > 5 || prefetched.Load() < old || prefetched.Load() > old+20 { // a few share a slot, and a few are false alarms
		t.Errorf("look-ups made %d reads, and %d blocks were fetched ahead", reads.Load(), prefetched.Load())
	}
}

func TestALookaheadChangesNoAnswerWhileItsFileIsDamagedOrReplaced(t *testing.T) {
	t.Parallel()
	x := newOldIndex(t, NewBudget(200<<10), 6)
	x.grow(150_000)
	x.startAhead()
	first := x.cache.file.Load()
	for _, size := range []int64{first.size() / 2, first.size() + headerSize} { // cut short, and then zeros
		if err := os.Truncate(x.cache.path(), size); err != nil {
			t.Fatal(err)
		}
		x.Expect(x.hashes[:2*aio.Depth]...)
	}
	x.checkEvery(53)
	for range 3 {
		x.Expect(x.hashes[:2*aio.Depth]...) // still under way when the file is replaced
		x.grow(40_000)
		x.checkEvery(211)
	}
	if f := x.cache.file.Load(); !first.damaged.Load() || f == first || f.ahead == nil || f.damaged.Load() {
		t.Error("the damaged file was not replaced with a sound one that is read ahead")
	}
}

func TestARowThatTheKernelHasIsReadWhenItIsExpected(t *testing.T) {
	t.Parallel()
	x := newOldIndex(t, NewBudget(200<<10), 6)
	x.grow(150_000)
	f, reads := x.cache.file.Load(), new(atomic.Int64)
	x.checkEvery(7) // which brings every page into the kernel's cache
	f.File = countingFile{f.File, reads}
	hashes := []uint64{x.hashes[1], x.hashes[2]}
	for range 200 {
		hashes = append(hashes, x.rng.Uint64())
	}
	if x.Expect(hashes...); f.opaque {
		t.Skip("this file system doesn't say what is cached")
	}
	for n, hash := range hashes {
		if got := x.all(hash); n < 2 && !slices.Equal(got, []uint64{uint64(n + 1)}) || n >= 2 && len(got) > 0 {
			t.Fatalf("hash %d gives %v", n, got)
		}
	}
	if reads.Load() > 2 { // two may share a slot
		t.Errorf("look-ups made %d reads", reads.Load())
	}
}
