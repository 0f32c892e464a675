package ids

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/paged"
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
				restarted.Use(&Cache{budget: NewBudget(DefaultBudget >> (rng.IntN(2) * 10))})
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

// blankDisk stands in for an index of any size: its blocks and filters are empty, and it keeps nothing.
type blankDisk struct {
	store.KV
	reads [levels]int
}

func (d *blankDisk) Write(*store.Batch) error { return nil }

func (d *blankDisk) Get(key []byte) (page []byte, err error) {
	err = d.Scan(key, nil, func(_, value []byte) bool { page = value; return false })
	return page, err
}

func (d *blankDisk) Scan(from, _ []byte, each func(key, value []byte) bool) error {
	part, key, page := int(binary.BigEndian.Uint16(from[1:])), slices.Clone(from), []byte{}
	level := (part - 1) / 2
	if d.reads[level]++; part%2 == 0 {
		page = make([]byte, filterBytes(level)*segmentIDs)
	}
	for each(key, page) {
		binary.BigEndian.PutUint64(key[3:], binary.BigEndian.Uint64(key[3:])+1)
	}
	return nil
}

// The runs of the first three levels need under a tenth of the budget, and each saves as many reads as a large one.
func TestSmallRunsKeepTheirFiltersPastTheBudget(t *testing.T) {
	t.Parallel()
	const lookups = 10_000
	for _, hours := range []uint64{24, 36, 72, 240} { // at 2,000 ids a second
		disk, rng := new(blankDisk), rand.New(rand.NewPCG(3, 3))
		x := &testIndex{Open(paged.New(disk), 1, hours*3600*2000>>tableBits<<tableBits), disk}
		for n := range 3_000_000 {
			hash := rng.Uint64()
			if n%16 == 0 {
				x.all(hash)
			}
			if x.Add(hash); n%idsPerStep == 0 {
				x.flush(t)
			}
		}
		x.flush(t)
		clear(disk.reads[:])
		for range lookups {
			x.all(rng.Uint64())
		}
		all, small := 0, disk.reads[0]+disk.reads[1]+disk.reads[2]
		for _, reads := range disk.reads {
			all += reads
		}
		if small > lookups/10 {
			t.Errorf("after %d hours a new id costs %.1f reads, %.1f of them for small runs", hours, float64(all)/lookups, float64(small)/lookups)
		}
	}
}
