package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAScanReadsNeighboursTogetherAndBlamesOnlyTheBadOne(t *testing.T) {
	t.Parallel()
	const values, size, bad = 40, 2000, 5
	disk := vfs.NewMem()
	var reads atomic.Int64
	f, err := Open("/data", Options{Cache: small(t, disk).Cache, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && bytes.HasSuffix([]byte(op.Path), []byte(".volume")) {
			reads.Add(1)
		}
		return nil
	}))})
	check(t, err)
	defer func() { check(t, f.Close()) }()
	var b Batch
	for n := range byte(values) {
		b.Set([]byte{9, n}, noise(uint64(n), size))
	}
	check(t, f.State.Write(&b))
	scan := func(from, last byte) (seen []byte, err error) {
		err = f.State.Scan([]byte{9, from}, []byte{10}, func(key, value []byte) bool {
			if seen = append(seen, key[1]); !bytes.Equal(value, noise(uint64(key[1]), size)) {
				t.Errorf("key %x has another's value", key)
			}
			return key[1] != last
		})
		return seen, err
	}

	reads.Store(0)
	if seen, err := scan(0, values); err != nil || len(seen) != values || !slices.IsSorted(seen) || reads.Load() != values*size/maxSpan+1 {
		t.Fatalf("%d reads gave %v, %v", reads.Load(), seen, err)
	}
	flip(t, disk, f.State.(*diskKV).volumes.path(1), bad*size+size/2)
	if seen, err := scan(0, bad-1); err != nil || len(seen) != bad || f.State.TakeBadKeys() != nil {
		t.Fatalf("a scan that stops before the damage gave %v, %v", seen, err)
	}
	if seen, err := scan(0, values); !IsBadValue(err) || len(seen) != bad {
		t.Fatalf("a scan into the damage gave %v, %v", seen, err)
	}
	if keys := f.State.TakeBadKeys(); len(keys) != 1 || keys[0][1] != bad {
		t.Fatalf("the bad keys are %x", keys)
	}
	if seen, err := scan(bad+1, values); err != nil || len(seen) != values-bad-1 {
		t.Fatalf("a scan from after the damage gave %v, %v", seen, err)
	}
}

// A snapshot's scans share an iterator.
func TestASnapshotsScansAreTheSameInAnyOrder(t *testing.T) {
	t.Parallel()
	f, err := Open("/data", small(t, vfs.NewMem()))
	check(t, err)
	defer func() { check(t, f.Close()) }()
	rng, values := rand.New(rand.NewPCG(1, 1)), map[byte][]byte{}
	change := func() {
		var b Batch
		from := byte(rng.IntN(230))
		b.DeleteRange([]byte{9, from}, []byte{9, from + 20})
		maps.DeleteFunc(values, func(n byte, _ []byte) bool { return from <= n && n < from+20 })
		for range 40 {
			n := byte(rng.IntN(250))
			values[n] = noise(rng.Uint64(), 1+rng.IntN(2*MaxInline))
			b.Set([]byte{9, n}, values[n])
		}
		check(t, errors.Join(f.State.Write(&b), f.State.(*diskKV).flushIndex()))
	}
	for range 5 {
		change()
	}
	frozen, held := f.State.Snapshot(), maps.Clone(values)
	var scan func(from, to byte, depth int)
	scan = func(from, to byte, depth int) {
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(held)), func(n byte) bool { return n < from || n >= to })
		var seen []byte
		most := 1 + rng.IntN(8)
		check(t, frozen.Scan([]byte{9, from}, []byte{9, to}, func(key, value []byte) bool {
			if depth > 0 {
				scan(from/2, to, depth-1)
			}
			if seen = append(seen, key[1]); !bytes.Equal(value, held[key[1]]) {
				t.Errorf("key %x has another value", key)
			}
			return len(seen) < most
		}))
		if want = want[:min(most, len(want))]; !bytes.Equal(seen, want) {
			t.Fatalf("from %d to %d it has %v, not %v", from, to, seen, want)
		}
	}
	for i := range 1000 {
		from := byte([]int{i * 7, -i * 7, rng.IntN(240), 0}[i/50%4] & 0xffff % 240)
		if scan(from, from+7, i%20/19); i%100 == 0 {
			change()
		}
	}
	check(t, frozen.Close())
}
