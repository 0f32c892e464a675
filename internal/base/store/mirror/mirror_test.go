package mirror_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/base/store/mirror"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contents(t *testing.T, kv store.Reader) map[string]string {
	t.Helper()
	found := map[string]string{}
	check(t, kv.Scan(nil, []byte{0xff}, func(key, value []byte) bool { found[string(key)] = string(value); return true }))
	return found
}

func TestBothStoresHoldOneSyncedStateAfterAnyCrash(t *testing.T) {
	rng, disks := rand.New(rand.NewPCG(1, 1)), [2]*memstore.Disk{memstore.New(), memstore.New()}
	key := func() []byte { return []byte{byte(rng.IntN(30))} }
	possible := []map[string]string{{}}
	for crash := range 500 {
		kv, err := mirror.Pair(disks[0].State, disks[1].State, func([]byte) {})
		check(t, err)
		got := contents(t, kv)
		if !maps.Equal(got, contents(t, disks[1].State)) || !slices.ContainsFunc(possible, func(m map[string]string) bool { return maps.Equal(m, got) }) {
			t.Fatalf("after crash %d the stores differ, or have lost a synced batch", crash)
		}
		possible = []map[string]string{got}
		for range rng.IntN(8) {
			var b store.Batch
			b.Set(key(), fmt.Append(nil, rng.Int()))
			b.DeleteRange(key(), []byte{byte(rng.IntN(12))})
			b.Delete(key())
			b.Set(key(), nil)
			if check(t, kv.Write(&b)); rng.IntN(3) == 0 {
				check(t, kv.Sync())
				possible = nil
			}
			possible = append(possible, contents(t, kv))
		}
		disks[0].Crash(rng)
		disks[1].Crash(rng)
	}
}

func TestABadValueIsMendedUnlessTheCopyNeverHadIt(t *testing.T) {
	first, second := memstore.New(), memstore.New()
	var b store.Batch
	for _, key := range []string{"a", "b", "lost"} {
		b.Set([]byte(key), make([]byte, 1000))
	}
	check(t, first.State.Write(&b))
	first.Rot([]byte("lost"))
	check(t, mirror.Copy(second.State, first.State))
	kv, err := mirror.Pair(first.State, second.State, func([]byte) {})
	if check(t, err); !first.Rot([]byte("a")) || !first.Rot([]byte("b")) {
		t.Fatal("no such values")
	}
	_, err = kv.Get([]byte("a"))
	read := 0
	check(t, errors.Join(err, kv.Scan(nil, []byte("c"), func(_, value []byte) bool { read += len(value); return true })))
	if _, err := kv.Get([]byte("lost")); read != 2000 || !store.IsBadValue(err) || !errors.Is(mirror.CheckWhole(second.State), store.ErrCorrupt) {
		t.Errorf("it read %d bytes, the lost value gives %v, or the copy passes for whole", read, err)
	}
}
