package ids

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quorate/internal/store"
	"quorate/internal/store/memstore"
	"quorate/internal/treasury/paged"
)

const testTableBits = 14 // the least for which a run is a whole number of steps

type testIndex struct {
	*Index
	kv store.KV
}

func newTestIndex() *testIndex {
	kv := memstore.New().State
	return &testIndex{open(paged.New(kv), 1, 0, testTableBits), kv}
}

func (x *testIndex) flush(t *testing.T) {
	t.Helper()
	x.Save()
	if err := x.store.Flush(new(store.Batch)); err != nil {
		t.Fatal(err)
	}
}

func (x *testIndex) reopen() { x.Index = open(paged.New(x.kv), 1, x.count, testTableBits) }

func (x *testIndex) all(hash uint64) (numbers []uint64) {
	x.Find(hash, func(n uint64) bool { numbers = append(numbers, n); return false })
	slices.Sort(numbers)
	return numbers
}

func (x *testIndex) dump(t *testing.T) (pages map[string]string, size int) {
	t.Helper()
	pages = map[string]string{}
	err := x.kv.Scan(nil, nil, func(key, value []byte) bool {
		pages[string(key)], size = string(value), size+len(key)+len(value)
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	return pages, size
}

// The index agrees with a map through three levels of merges, with repeated and crowded hashes,
// and its pages don't depend on flushes, restarts or the room for filters.
func TestAgreesWithMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	steady, restarted := newTestIndex(), newTestIndex()
	want := map[uint64][]uint64{}
	var hashes []uint64
	for n := range uint64(1_300_000) {
		hash := rng.Uint64()
		switch rng.IntN(1000) {
		case 0:
			hash = hashes[rng.IntN(len(hashes))]
		case 1:
			hash >>= 20
		}
		hashes, want[hash] = append(hashes, hash), append(want[hash], n)
		steady.Add(hash)
		restarted.Add(hash)
		if n%64 == 0 {
			for _, h := range []uint64{hash, hashes[rng.IntN(len(hashes))], rng.Uint64()} {
				if got := restarted.all(h); !slices.Equal(got, want[h]) {
					t.Fatalf("after %d ids, %x gives %v instead of %v", n+1, h, got, want[h])
				}
			}
		}
		if rng.IntN(10_000) == 0 || (n+1)%idsPerStep == 0 && rng.IntN(20) == 0 {
			if restarted.flush(t); rng.IntN(2) == 0 {
				restarted.reopen()
				restarted.budget >>= rng.IntN(2) * 10
			}
		}
	}
	if len(steady.runs[3]) == 0 {
		t.Fatal("no run reached level 3")
	}
	steady.flush(t)
	restarted.flush(t)
	pages, size := steady.dump(t)
	if other, _ := restarted.dump(t); !reflect.DeepEqual(pages, other) {
		t.Error("the pages differ")
	}
	if each := size / len(hashes); each > 16 {
		t.Errorf("%d bytes are kept for each id", each)
	}
}

func TestNewIDsSeldomRead(t *testing.T) {
	disk, rng := memstore.New(), rand.New(rand.NewPCG(2, 2))
	x := &testIndex{open(paged.New(disk.State), 1, 0, testTableBits), disk.State}
	for range 1_700_000 {
		x.Add(rng.Uint64())
	}
	x.flush(t)
	const lookups = 200_000
	reads := 0
	disk.Hook = func(string) error { reads++; return nil }
	for range lookups {
		x.all(rng.Uint64())
	}
	if t.Logf("%d reads for %d new ids", reads, lookups); reads > lookups/200 {
		t.Fail()
	}
}
