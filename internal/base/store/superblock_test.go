package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnyOneCopyOfTheSuperblockHasTheLastPut(t *testing.T) {
	t.Parallel()
	sound, last := vfs.NewCrashableMem(), noise(1, 2*pageSize)
	f, err := Open("/data", small(t, sound))
	check(t, err)
	check(t, errors.Join(f.Facts.Put(Changes{Era: {1}, "gone": {}}), f.Facts.Put(Changes{Era: last, "gone": nil, "empty": {}}), f.Close()))
	const all = 1<<(len(superFiles)*copiesInFile) - 1
	harm := func(disk *vfs.MemFS, copies int) {
		for i := 0; copies>>i > 0; i++ {
			if copies>>i&1 == 1 {
				flip(t, disk, "/data/current/"+superFiles[i/copiesInFile], i%copiesInFile*copySpacing+i*1500)
			}
		}
	}
	for lost := 1; lost < all; lost++ {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		for _, copies := range []int{lost, all &^ lost} { // a start mends the first lot
			harm(disk, copies)
			f, err := Open("/data", small(t, disk))
			if check(t, err); !bytes.Equal(f.Facts.Get(Era), last) || f.Facts.Get("gone") != nil || f.Facts.Get("empty") == nil {
				t.Errorf("without the copies %04b, the facts are wrong", copies)
			}
			check(t, f.Close())
		}
	}
	harm(sound, all)
	if _, err := Open("/data", small(t, sound)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("without any copy: %v", err)
	}
}

func TestAPutIsAllOrNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		rng, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		check(t, createSuperblock(disk, "/", Changes{"a": {0}, "b": {0}}))
		s, err := openSuperblock(dieAfter(disk, rng.IntN(40)), "/")
		done := byte(0)
		for err == nil {
			if err = s.Put(Changes{"a": bytes.Repeat([]byte{done + 1}, 3*pageSize), "b": {done + 1}}); err == nil {
				done++
			}
		}
		s, err = openSuperblock(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: rng}), "/")
		check(t, err)
		if a, b := s.Get("a")[0], s.Get("b")[0]; a != b || a < done {
			t.Errorf("seed %d: %d were stored, and %d and %d found", seed, done, a, b)
		}
	}
}

func TestFactsAboveTheLimitAreRefusedAndHarmNothing(t *testing.T) {
	t.Parallel()
	f, err := Open("/data", small(t, vfs.NewMem()))
	check(t, err)
	if f.Facts.Put(Changes{Era: make([]byte, copySpacing)}) == nil || f.Facts.Get(Era) != nil {
		t.Error("they were taken")
	}
	check(t, errors.Join(f.Facts.Put(Changes{Era: make([]byte, 60<<10)}), f.Close()))
}

// BenchmarkADurableChange compares a fact with a synced key of the state.
func BenchmarkADurableChange(b *testing.B) {
	f, err := Open(b.TempDir(), Options{})
	check(b, err)
	defer release(f)
	for name, change := range map[string]func(value byte) error{
		"fact":       func(value byte) error { return f.Facts.Put(Changes{Era: {value}}) },
		"synced key": func(value byte) error { return raise(f.State, "key", value) },
		"flushed key": func(value byte) error {
			return errors.Join(raise(f.State, "key", value), f.State.(*diskKV).flushIndex())
		},
	} {
		b.Run(name, func(b *testing.B) {
			for n := byte(0); b.Loop(); n++ {
				check(b, change(n))
			}
		})
	}
}
