package ids

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/paged"
)

// countingKV counts the index's own reads. The file's writer reads a snapshot.
type countingKV struct {
	store.KV
	reads *atomic.Int64
}

func (c countingKV) Get(key []byte) ([]byte, error) {
	c.reads.Add(1)
	return c.KV.Get(key)
}

func (c countingKV) Scan(from, to []byte, each func(key, value []byte) bool) error {
	c.reads.Add(1)
	return c.KV.Scan(from, to, each)
}

// oldIndex has a file, and a budget that it soon outgrows.
type oldIndex struct {
	testIndex
	t      *testing.T
	dir    string
	owner  string
	budget *Budget
	rng    *rand.Rand
	hashes []uint64
	reads  atomic.Int64
}

func newOldIndex(t *testing.T, budget *Budget, seed uint64) *oldIndex {
	x := &oldIndex{t: t, dir: t.TempDir(), owner: "a group", budget: budget, rng: rand.New(rand.NewPCG(seed, 4))}
	x.kv = countingKV{memstore.New().State, &x.reads}
	x.start()
	t.Cleanup(func() { _ = x.cache.Close() })
	return x
}

func (x *oldIndex) start() {
	if x.Index != nil {
		_ = x.cache.Close()
	}
	x.Index = open(paged.New(x.kv), 1, uint64(len(x.hashes)), testTableBits)
	x.Use(x.budget.NewCache(x.dir, []byte(x.owner), x.kv, slog.New(slog.DiscardHandler)))
}

// grow adds ids, and gives the writer all the time that it needs.
func (x *oldIndex) grow(n int) {
	for range n {
		x.hashes = append(x.hashes, x.rng.Uint64())
		if (x.count+1)%idsPerStep != 0 {
			x.Add(x.hashes[x.count])
			continue
		}
		x.cache.writing.Store(true) // not before the flush
		x.Add(x.hashes[x.count])
		x.flush(x.t)
		x.cache.writing.Store(false)
		x.settle()
	}
	x.flush(x.t)
}

func (x *oldIndex) settle() {
	x.refresh(true)
	x.cache.Wait()
}

func (x *oldIndex) checkEvery(stride int) {
	x.t.Helper()
	for n := x.rng.IntN(stride); n < len(x.hashes); n += stride {
		x.Expect(x.hashes[n])
		if got := x.all(x.hashes[n]); !slices.Equal(got, []uint64{uint64(n)}) {
			x.t.Fatalf("of %d ids, with %d in the file, id %d gives %v", len(x.hashes), x.cache.file.Load().end(), n, got)
		}
	}
}

// storeReads returns the store's reads for a new id, once the filters in memory have been read.
func (x *oldIndex) storeReads() float64 {
	const lookups = 1000
	for i := range 2 * lookups {
		if i == lookups {
			x.reads.Store(0)
		}
		x.all(x.rng.Uint64())
	}
	return float64(x.reads.Load()) / lookups
}

func (x *oldIndex) inMemory() (size int) {
	for _, r := range slices.Concat(x.runs[:]...) {
		if r.kept.Load() != nil {
			size += int(r.segments()) * r.filterSize
		}
	}
	return size
}

// At every age, and across restarts, old ids are found, and a new one costs the file's read and next to no other.
func TestANewIDCostsOneReadAtAnyAge(t *testing.T) {
	t.Parallel()
	for _, budget := range []int{200 << 10, 1500 << 10} {
		x := newOldIndex(t, NewBudget(budget), 1)
		for x.count < 1_400_000 {
			if x.grow(x.rng.IntN(100_000)); x.rng.IntN(3) == 0 {
				x.start()
			}
			x.checkEvery(997)
			if reads := x.storeReads(); reads > 0.03 || x.inMemory() > budget {
				t.Fatalf("%d ids, a budget of %d: %.2f reads of the store, and %d bytes in memory", x.count, budget, reads, x.inMemory())
			}
		}
		if x.checkEvery(31); !x.OnDisk() {
			t.Error("there is no file")
		}
	}
}

// The writer runs beside additions, merges and look-ups, and the disk lags behind the index.
func TestTheFileIsWrittenWhileIDsAreAdded(t *testing.T) {
	x := newOldIndex(t, NewBudget(200<<10), 2)
	for files, last := 0, uint64(0); files < 4; {
		for range 1000 {
			x.hashes = append(x.hashes, x.rng.Uint64())
			x.Add(x.hashes[x.count])
		}
		x.checkEvery(len(x.hashes) / 10)
		x.flush(t)
		runtime.Gosched()
		if end := x.cache.file.Load().end(); end != last {
			files, last = files+1, end
		}
	}
	x.checkEvery(101)
}

func TestABadFileChangesNoAnswerAndIsWrittenAnew(t *testing.T) {
	edit := func(x *oldIndex, change func([]byte) []byte) {
		data, err := os.ReadFile(x.cache.path())
		if err != nil || os.WriteFile(x.cache.path(), change(data), 0o600) != nil {
			x.t.Fatal("no file to edit")
		}
	}
	for name, spoil := range map[string]func(x *oldIndex){
		"zeros":     func(x *oldIndex) { edit(x, func(b []byte) []byte { clear(b[len(b)/2:]); return b }) },
		"cut short": func(x *oldIndex) { edit(x, func(b []byte) []byte { return b[:len(b)/2] }) },
		"empty":     func(x *oldIndex) { edit(x, func([]byte) []byte { return nil }) },
		"header":    func(x *oldIndex) { edit(x, func(b []byte) []byte { b[len(fileMagic)+14] ^= 1; return b }) },
		"rows moved": func(x *oldIndex) {
			edit(x, func(b []byte) []byte {
				copy(b[headerSize:], b[headerSize+x.cache.file.Load().rowSize:])
				return b
			})
		},
		"another group's": func(x *oldIndex) {
			other := newOldIndex(x.t, NewBudget(200<<10), 4)
			other.owner = "another"
			other.start()
			other.grow(len(x.hashes))
			x.dir = other.dir
		},
		"the state goes back, and then another way": func(x *oldIndex) {
			n := len(x.hashes)
			x.kv, x.hashes = countingKV{memstore.New().State, &x.reads}, nil
			x.start()
			x.grow(n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newOldIndex(t, NewBudget(200<<10), 3)
			x.grow(150_000)
			spoil(x)
			x.start()
			x.checkEvery(53)
			x.cache.Wait()
			x.checkEvery(53)
			if reads := x.storeReads(); reads > 0.03 {
				t.Errorf("%.2f reads of the store", reads)
			}
		})
	}
}

// As when a signer has copied a peer's state.
func TestAnIndexThatIsOpenedAgainKeepsTheWriterAndTheFilters(t *testing.T) {
	x := newOldIndex(t, NewBudget(DefaultBudget), 6)
	x.grow(200_000)
	x.storeReads()
	cache := x.cache
	cache.cover(x.geometry, x.runSize(1), false)
	ctx := cache.ctx
	x.reopen()
	x.Use(cache)
	x.reads.Store(0)
	for range 100 {
		x.all(x.rng.Uint64())
	}
	if cache.Wait(); x.reads.Load() > 3 || !x.OnDisk() || ctx.Err() != nil {
		t.Errorf("%d reads; a file: %v; the writer: %v", x.reads.Load(), x.OnDisk(), ctx.Err())
	}
	x.checkEvery(101)
}

func TestTheFirstLookUpsFindTheFiltersRead(t *testing.T) {
	x := newOldIndex(t, NewBudget(DefaultBudget), 6)
	x.grow(200_000)
	x.start()
	x.ReadFilters()
	x.reads.Store(0)
	for range 100 {
		x.all(x.rng.Uint64())
	}
	if x.reads.Load() > 3 {
		t.Errorf("%d reads", x.reads.Load())
	}
	x.checkEvery(101)
}

func TestADroppedCacheWritesItsFileForTheNextIndex(t *testing.T) {
	x := newOldIndex(t, NewBudget(200<<10), 7)
	x.grow(150_000)
	cache := x.cache
	if err := cache.Drop(); err != nil {
		t.Fatal(err)
	}
	x.reopen()
	x.Use(cache)
	if x.settle(); !x.OnDisk() {
		t.Error("there is no file")
	}
	x.checkEvery(101)
}

// Reading a merged run's filter back would stop all signers at once.
func TestAMergeLeavesItsFilterInMemory(t *testing.T) {
	x := newOldIndex(t, NewBudget(DefaultBudget), 5)
	for len(x.runs[2]) == 0 {
		x.checkEvery(499)
		x.grow(idsPerStep)
		held := 0
		for _, runs := range x.runs {
			for _, r := range runs {
				held += len(slices.Concat(r.kept.Load().chunks...))
			}
			if into := merging(runs); into != nil {
				held += len(slices.Concat(into.chunks...))
			}
		}
		if held > x.inMemory()+2*fanIn*stepSegments*filterBytes(0)*segmentIDs {
			t.Fatalf("%d ids: %d bytes are held for filters of %d", x.count, held, x.inMemory())
		}
	}
	if slices.ContainsFunc(x.runs[2][0].kept.Load().chunks, func(c []byte) bool { return c == nil }) {
		t.Error("the merge did not hand its filter on")
	}
}

// One that has gone idle gives way to those that grow after it.
func TestIndexesShareOneBudget(t *testing.T) {
	const size = 1 << 20
	budget := NewBudget(size)
	var all []*oldIndex
	for seed := range uint64(3) {
		x := newOldIndex(t, budget, seed)
		x.grow(250_000)
		all = append(all, x)
		used := 0
		for _, x := range all {
			used += x.inMemory()
		}
		if used > size {
			t.Errorf("%d indexes keep %d bytes", len(all), used)
		}
	}
	for i, x := range all {
		x.settle()
		if x.checkEvery(101); x.storeReads() > 0.03 {
			t.Errorf("index %d reads the store", i)
		}
	}
}

func TestTheDefaultBudgetHoldsTwoRunsOfLevel5(t *testing.T) {
	if g := (geometry{tableBits: tableBits}); g.period(DefaultBudget) != 2*g.runSize(5) {
		t.Errorf("the period is %d ids", g.period(DefaultBudget))
	}
}
