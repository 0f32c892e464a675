package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// newestWrites has, for each part of a disk, a synced write of some data, a search for it, and the file that gets it.
var newestWrites = map[string]struct {
	write func(Disk, []byte) error
	holds func(Disk) bool
	path  string
}{
	stateDir: {
		func(d Disk, data []byte) error { return raise(d.State, "key", data...) },
		func(d Disk) bool { value, _ := d.State.Get([]byte("key")); return value != nil },
		(&volumes{dir: statePath}).path(1),
	},
	blocksDir: {
		func(d Disk, data []byte) error { return errors.Join(d.Blocks.Append(1, data), d.Blocks.Sync()) },
		func(d Disk) bool { keys, _ := keysIn(d.Blocks); return len(keys) > 0 },
		segmentPath(blocksPath, 1),
	},
	historyDir: {
		func(d Disk, data []byte) error { return errors.Join(d.History.Append(1, data), d.History.Sync()) },
		func(d Disk) bool { keys, _ := keysIn(d.History); return len(keys) > 0 },
		segmentPath(historyPath, 1),
	},
}

// wantDamageSeen cuts the power, and harms some data in a file in several ways. A start must notice each.
func wantDamageSeen(t *testing.T, live *vfs.MemFS, path string, data []byte) {
	t.Helper()
	content := contentOf(t, live, path)
	at := bytes.Index(content, data)
	flipped := bytes.Clone(content)
	flipped[at] ^= 1
	start := at - recordHeaderSize
	for harm, left := range map[string][]byte{
		"a flipped bit": flipped, "a zeroed tail": append(content[:start:start], make([]byte, len(content)-start)...), "a cut": bytes.Clone(content[:start]),
	} {
		disk := live.CrashClone(vfs.CrashCloneCfg{})
		check(t, writeFile(disk, path, left))
		f, err := Open("/data", small(t, disk))
		if err == nil {
			check(t, f.Close())
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s in %s: got %v", harm, filepath.Dir(path), err)
		}
	}
}

func TestDamageToTheLastSyncIsNoTornWriteAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, part := range newestWrites {
		disk, data := vfs.NewCrashableMem(), noise(1, 100)
		f, err := Open("/data", small(t, disk))
		check(t, err)
		check(t, part.write(f.Disk, data))
		wantDamageSeen(t, disk, part.path, data)
		check(t, f.Close())
	}
}

// The process dies at each step of a sync. The owner relies on whatever the next start shows.
func TestAStartMarksAllThatItShows(t *testing.T) {
	t.Parallel()
	for name, part := range newestWrites {
		fresh, data, shown := vfs.NewCrashableMem(), noise(1, 100), 0
		_, err := stepsIn(small(t, fresh))
		check(t, err)
		for changes, done := int64(0), false; !done; changes++ {
			disk := fresh.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			var left atomic.Int64
			left.Store(math.MaxInt64)
			f, err := Open("/data", small(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				// Pebble removes old files in the background, which would shift the count.
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove && left.Add(-1) < 0 {
					return syscall.EIO
				}
				return nil
			}))))
			check(t, err)
			left.Store(changes)
			err = part.write(f.Disk, data)
			if done = err == nil; !done && !errors.Is(err, syscall.EIO) {
				t.Fatal(err)
			}
			release(f)
			f, err = Open("/data", small(t, disk))
			check(t, err)
			if part.holds(f.Disk) {
				shown++
				wantDamageSeen(t, disk, part.path, data)
			}
			check(t, f.Close())
		}
		if shown < 3 {
			t.Errorf("%s: only %d starts showed the write", name, shown)
		}
	}
}
