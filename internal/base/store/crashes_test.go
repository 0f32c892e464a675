package store

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var crashSeeds = flag.Int("crash-seeds", 10, "how many folders to crash")

// churnOfFormat1 returns a folder of release 0.1.0 that holds some batches of the churn, the last only in its logs.
func churnOfFormat1(t *testing.T, batches uint64) *vfs.MemFS {
	disk, silent := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	createEarlier(t, disk)
	db, err := pebble.Open("/data/current/state", &pebble.Options{
		FS: disk, Merger: tallyMerger, FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize: 128 << 10, Logger: pebbleLogger{silent, newBreaker()},
	})
	check(t, err)
	for c := (churn{state: map[string][]byte{}}); c.batches < batches; {
		b := db.NewBatch()
		for op := range c.next().Ops() {
			switch op.Kind {
			case Set:
				check(t, b.Set(op.Key, op.Value, nil))
			case Delete:
				check(t, b.Delete(op.Key, nil))
			case DeleteRange:
				check(t, b.DeleteRange(op.Key, op.Value, nil))
			}
		}
		check(t, b.Merge([]byte(keyTally), tally{1, c.batches}.encode(), nil))
		check(t, b.Commit(pebble.Sync))
	}
	check(t, errors.Join(db.Close(), createMark(disk, "/data/current/state", batches)))
	check(t, errors.Join(writeFile(disk, "/data/current/FORMAT", fmt.Appendf(nil, formatText, 1)), syncDir(disk, "/data")))
	return disk
}

// dieAfter lets a number of changes reach a disk, and no more. What they left unsynced stays so.
func dieAfter(disk vfs.FS, changes int) vfs.FS {
	var mu sync.Mutex
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpLock {
			return nil
		}
		if changes--; changes < 0 {
			return syscall.EIO
		}
		return nil
	}))
}

// survivors says how much of the churn and of a log must survive.
type survivors struct{ batches, records uint64 }

// The process dies again and again, often while it starts, and only now and then the power goes too. So one
// run builds on what another left unsynced. All that a start has shown counts as synced.
func TestAFolderSurvivesDeathsAndThenPowerLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*crashSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
			var d survivors
			if seed%2 == 0 {
				d.batches = 1 + rng.Uint64N(40)
				disk = churnOfFormat1(t, d.batches)
			}
			for life := range 30 {
				err := d.live(t, dieAfter(disk, rng.IntN(32<<rng.IntN(5))), rng)
				if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
					t.Fatalf("life %d: %v", life, err)
				}
				if rng.IntN(3) == 0 {
					disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(3) * 45, RNG: rng})
				}
			}
		})
	}
}

// live checks a folder, and writes to it until that fails.
func (d *survivors) live(t *testing.T, files vfs.FS, rng *rand.Rand) error {
	f, err := Open("/data", small(t, files))
	if err != nil {
		return err
	}
	defer release(f)
	c, err := churnIn(f.State)
	if err != nil {
		return err
	}
	keys, err := keysOf(f.Blocks, 0)
	records := uint64(len(keys))
	if err != nil || c.batches < d.batches || records < d.records || !gapless(keys) {
		return fmt.Errorf("%+v were durable, and %d and %d found: %w", *d, c.batches, records, err)
	}
	*d = survivors{c.batches, records}
	frozen := f.State.Snapshot()
	for then, rarity := c.batches, 1+rng.IntN(30); err == nil; records++ {
		err = errors.Join(f.State.Write(c.next()), f.Blocks.Append(records, recordFor(records)))
		if err == nil && rng.IntN(rarity) == 0 {
			if err = errors.Join(f.State.Sync(), f.Blocks.Sync()); err == nil {
				*d = survivors{c.batches, records + 1}
			}
		}
		if err == nil && c.batches == then+60 {
			var old *churn
			if old, err = churnIn(frozen); err == nil && old.batches != then {
				err = fmt.Errorf("the snapshot of batch %d holds batch %d", then, old.batches)
			}
			release(frozen)
		}
	}
	return err
}
