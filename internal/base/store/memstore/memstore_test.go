package memstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/store"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// describe reads one key and one range.
func describe(t *testing.T, r store.Reader, from, to []byte) string {
	value, err := r.Get(from)
	check(t, err)
	text, count := fmt.Sprintf("%v %x:", value == nil, value), 0
	check(t, r.Scan(from, to, func(key, value []byte) bool {
		text, count = text+fmt.Sprintf(" %x=%x", key, value), count+1
		return count < 20
	}))
	return text
}

func TestStateAgreesWithTheRealDisk(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	random := func(least int) []byte {
		b := make([]byte, least+rng.IntN(3))
		for i := range b {
			b[i] = byte(rng.IntN(6) * 51)
		}
		return b
	}
	folder, err := store.Open("/data", store.Options{FS: vfs.NewMem()})
	check(t, err)
	fake := New()
	frozen := [2]store.Snapshot{folder.State.Snapshot(), fake.State.Snapshot()}
	var b store.Batch
	for i := range 3000 {
		b.Reset()
		for range rng.IntN(10) {
			b.Set(random(1), random(0))
		}
		if b.Delete(random(1)); i%20 == 0 {
			b.DeleteRange(random(1), random(1))
		}
		b.Set([]byte{255, 255, 255, 255, 1}, make([]byte, 1000)) // brings flushes
		check(t, errors.Join(folder.State.Write(&b), fake.State.Write(&b)))
		if i%100 == 0 {
			check(t, errors.Join(frozen[0].Close(), frozen[1].Close(), folder.State.Sync()))
			frozen = [2]store.Snapshot{folder.State.Snapshot(), fake.State.Snapshot()}
		}
		from, to := random(1), random(1)
		if i%3 == 0 {
			to = nil
		}
		for _, both := range [][2]store.Reader{{folder.State, fake.State}, {frozen[0], frozen[1]}} {
			if want, got := describe(t, both[0], from, to), describe(t, both[1], from, to); got != want {
				t.Fatalf("step %d: got %s, want %s", i, got, want)
			}
		}
	}
	check(t, folder.Close())
}

func TestCrashLosesOnlyASuffixOfUnsyncedWrites(t *testing.T) {
	d := New()
	for i := range byte(10) {
		var b store.Batch
		b.Set([]byte{i}, nil)
		check(t, errors.Join(d.State.Write(&b), d.Blocks.Append(uint64(i), nil)))
		if i == 4 {
			check(t, errors.Join(d.State.Sync(), d.Blocks.Sync()))
		}
	}
	seen := map[[2]int]bool{}
	for seed := range uint64(2000) {
		crashed := d.Clone()
		crashed.Crash(rand.New(rand.NewPCG(seed, 0)))
		var kept [2]int
		count := func(part, key int) bool {
			if kept[part]++; key != kept[part]-1 {
				t.Fatalf("seed %d: a gap before %d", seed, key)
			}
			return true
		}
		check(t, crashed.State.Scan(nil, nil, func(key, _ []byte) bool { return count(0, int(key[0])) }))
		check(t, crashed.Blocks.Read(0, func(key uint64, _ []byte) bool { return count(1, int(key)) }))
		if seen[kept] = true; min(kept[0], kept[1]) < 5 {
			t.Fatalf("seed %d: lost a synced write", seed)
		}
	}
	if len(seen) != 6*6 {
		t.Errorf("saw %d of the 36 outcomes", len(seen))
	}
}

func TestHookStopsAnOperation(t *testing.T) {
	d := New()
	d.Hook = func(op string) error { return errors.New(op) }
	if err := d.History.Append(1, nil); err == nil || err.Error() != "history.append" || len(d.history.records) > 0 {
		t.Fatalf("got %v", err)
	}
}
