package store

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// format1 returns a folder as release 0.1.0 left it in a power loss, with tables and several write-ahead logs.
func format1(t *testing.T, steps int) *vfs.MemFS {
	live := vfs.NewCrashableMem()
	createEarlier(t, live)
	var holding sync.RWMutex
	db, err := pebble.Open("/data/current/state", &pebble.Options{
		FS: holdTables(live, &holding), Merger: tallyMerger, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize: 128 << 10, MemTableStopWritesThreshold: 10, Logger: pebbleLogger{slog.New(slog.DiscardHandler), newBreaker()},
	})
	check(t, err)
	for n := range steps {
		if n == steps-7 {
			check(t, db.Flush())
			holding.Lock()
		}
		b := db.NewBatch()
		for i := range keysPerStep {
			key := fmt.Appendf(nil, "%02d/%d", i, n)
			check(t, b.Set(key, valueOf(key), nil))
		}
		check(t, b.Merge([]byte(keyTally), tally{1, uint64(n + 1)}.encode(), nil))
		check(t, b.Commit(pebble.Sync))
	}
	check(t, createMark(live, "/data/current/state", uint64(steps)))
	check(t, writeFile(live, "/data/current/FORMAT", fmt.Appendf(nil, formatText, 1)))
	check(t, syncDir(live, "/data"))
	left := live.CrashClone(vfs.CrashCloneCfg{})
	holding.Unlock()
	check(t, db.Close())
	return left
}

func TestDamageToAFolderOfFormat1IsReportedOrHarmless(t *testing.T) {
	t.Parallel()
	harmEachFile(t, format1(t, 20), 20)
}

// Power is cut before each disk operation of the first start and of the writes after it.
func TestAFolderOfFormat1SurvivesPowerLossInItsFirstRun(t *testing.T) {
	t.Parallel()
	const old, all = 20, 32
	type cut struct {
		disk   *vfs.MemFS
		synced int
	}
	var mu sync.Mutex
	var cuts []cut
	disk, synced, rng := format1(t, old), old, rand.New(rand.NewPCG(1, 1))
	f, err := Open("/data", small(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(3) * 50, RNG: rng}), synced})
		}
		return nil
	}))))
	check(t, err)
	for n := old; n < all; n++ {
		check(t, step(f.State, n))
		mu.Lock()
		synced = n + 1
		mu.Unlock()
	}
	check(t, f.Close())
	for i, c := range append(cuts, cut{disk, all}) {
		if steps, err := stepsIn(small(t, c.disk)); err != nil || steps < c.synced {
			t.Fatalf("cut %d: %d steps were synced, and %d found: %v", i, c.synced, steps, err)
		}
	}
}

// Every file fails to open from some point of the first start on. Whatever outlived that would panic once its cache is closed.
func TestAFirstStartOnFormat1ThatRunsOutOfFilesEndsInAnError(t *testing.T) {
	t.Parallel()
	const batches = 20
	sound := churnOfFormat1(t, batches)
	for first, failed := int64(1), true; failed; first++ {
		disk := sound.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		var opened atomic.Int64
		f, err := Open("/data", small(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains([]errorfs.OpKind{errorfs.OpOpen, errorfs.OpCreate, errorfs.OpOpenDir, errorfs.OpList}, op.Kind) && opened.Add(1) >= first {
				return syscall.EMFILE
			}
			return nil
		}))))
		if err == nil {
			release(f)
		}
		if failed = opened.Load() >= first; errors.Is(err, ErrCorrupt) {
			t.Errorf("file %d: %v", first, err)
		}
		f, found := openChurn(t, disk)
		if check(t, f.Close()); found.batches != batches {
			t.Fatalf("after file %d: %d batches", first, found.batches)
		}
	}
}

// createEarlier makes an empty disk that has no superblock.
func createEarlier(t *testing.T, disk vfs.FS) {
	o := small(t, disk)
	defer o.fillIn()()
	check(t, createDisk("/data/current", o))
	makeEarlier(t, disk, "/data", 1)
}

// makeEarlier gives a closed folder an earlier format.
func makeEarlier(t *testing.T, files vfs.FS, dir string, format int) {
	for _, name := range append(superFiles[:], sealFile) {
		check(t, files.RemoveAll(DiskDir(dir)+"/"+name))
	}
	check(t, writeFormat(files, DiskDir(dir), format))
}
