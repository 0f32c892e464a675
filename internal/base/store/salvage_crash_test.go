package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const blocksPath, historyPath, statePath = "/data/current/blocks", "/data/current/history", "/data/current/state"

// Each log of the folder has the keys up to 7. The owner's last block is 6, and lies beyond the mark with 7.
const lastMarked, lastOwn, lastKey = 4, 6, 7

// longRecord can be packed, and still be found by its start.
func longRecord(key uint64) []byte { return append(noise(key, 20), make([]byte, 200)...) }

// folderWithStaleMark returns a closed folder, whose log of blocks is as a crash before the mark's write leaves it.
func folderWithStaleMark(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	f, err := Open("/data", small(t, disk))
	check(t, err)
	check(t, errors.Join(raise(f.State, "kept"), f.State.(*diskKV).flushIndex()))
	var stale []byte
	f.Blocks.Note(lastMarked)
	for key := range uint64(lastKey + 1) {
		for _, l := range []Log{f.Blocks, f.History} {
			check(t, errors.Join(l.Append(key, longRecord(key)), l.Sync()))
		}
		if key == lastMarked {
			stale = contentOf(t, disk, blocksPath+"/"+markFile)
		}
	}
	check(t, errors.Join(f.Close(), writeFile(disk, blocksPath+"/"+markFile, stale)))
	return disk
}

// flipIn damages the last copy of some bytes in a folder's first file that has any, and a name that ends so.
func flipIn(t *testing.T, disk *vfs.MemFS, dir, suffix string, part []byte) {
	names, _ := disk.List(dir) // a crash may leave it under another name
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		if at := bytes.LastIndex(contentOf(t, disk, dir+"/"+name), part); at >= 0 {
			flip(t, disk, dir+"/"+name, at)
			return
		}
	}
}

// startSalvaged opens a folder as a signer does.
func startSalvaged(t *testing.T, files vfs.FS) (*Folder, error) {
	o := small(t, files)
	o.Checked, o.Genuine = func([]byte) bool { return false }, anyRecord
	o.Own = func(record []byte) bool { return bytes.Equal(record, longRecord(lastOwn)) }
	f, cause := Open("/data", o)
	if !errors.Is(cause, ErrCorrupt) {
		return f, cause
	}
	if parts, err := Salvage("/data", o, func(Facts) uint64 { return 0 }); err != nil || len(parts) == 0 {
		return nil, cmp.Or(err, cause)
	}
	return Open("/data", o)
}

// eachCrashOfAStart ends a start at each of its writes in turn, with and without a power loss.
func eachCrashOfAStart(t *testing.T, damaged *vfs.MemFS, then func(crash string, disk *vfs.MemFS)) {
	for writes, done := 0, false; !done; writes++ {
		rng := rand.New(rand.NewPCG(uint64(writes), 0))
		disk := damaged.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rng})
		f, err := startSalvaged(t, dieAfter(disk, writes))
		if err == nil {
			err = f.Close()
		}
		if done = err == nil; !done && !errors.Is(err, syscall.EIO) {
			t.Fatalf("after %d writes: %v", writes, err)
		}
		kept := writes % 2 * 50
		then(fmt.Sprintf("a power loss after %d writes", writes), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng}))
		then(fmt.Sprintf("a crash after %d writes", writes), disk)
	}
}

func TestASalvageThatACrashEndsKeepsItsBoundsThroughMoreDamage(t *testing.T) {
	t.Parallel()
	for name, more := range map[string]func(*testing.T, *vfs.MemFS){
		"both logs": func(t *testing.T, disk *vfs.MemFS) {
			flipIn(t, disk, blocksPath, segmentSuffix, longRecord(1)[:20])
			flipIn(t, disk, historyPath, segmentSuffix, longRecord(1)[:20])
		},
		"a copy of the bounds": func(t *testing.T, disk *vfs.MemFS) {
			flipIn(t, disk, "/data/current", superFiles[0], []byte(Gaps))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			damaged := folderWithStaleMark(t)
			flipIn(t, damaged, blocksPath, segmentSuffix, longRecord(3)[:20])
			flipIn(t, damaged, historyPath, segmentSuffix, longRecord(3)[:20])
			eachCrashOfAStart(t, damaged, func(crash string, disk *vfs.MemFS) {
				more(t, disk)
				f, err := startSalvaged(t, disk)
				if err != nil {
					t.Errorf("%s: %v", crash, err)
					return
				}
				keys, keysErr := keysIn(f.Blocks)
				gaps := f.Facts.Get(Gaps)
				check(t, keysErr)
				if forgot := f.Facts.Get(Forgot) != nil; forgot || DecodeBounds(gaps) != (Bounds{lastKey + 1, lastOwn}) || len(keys) < lastKey-1 {
					t.Errorf("%s: blocks %v, gaps %v, forgot: %v", crash, keys, DecodeBounds(gaps), forgot)
				}
				check(t, f.Close())
			})
		})
	}
}

// A start may find a rename that a dead process never synced. What it then stores must outlast the power.
func TestAStartAfterAnInterruptedSalvageBuildsOnNothingUnsynced(t *testing.T) {
	t.Parallel()
	damaged := folderWithStaleMark(t)
	flipIn(t, damaged, blocksPath, segmentSuffix, longRecord(3)[:20])
	names, err := damaged.List(statePath)
	check(t, err)
	for _, name := range names {
		if isTable(name) {
			check(t, damaged.Remove(statePath+"/"+name))
		}
	}
	check(t, syncDir(damaged, statePath))
	eachCrashOfAStart(t, damaged, func(crash string, disk *vfs.MemFS) {
		f, err := startSalvaged(t, disk)
		if err != nil {
			t.Errorf("%s: %v", crash, err)
			return
		}
		f.Blocks.Note(20)
		check(t, errors.Join(f.Blocks.Append(20, longRecord(20)), f.Blocks.Sync(), raise(f.State, "later")))
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		check(t, f.Close())
		f, err = startSalvaged(t, disk)
		check(t, err)
		keys, err := keysIn(f.Blocks)
		check(t, err)
		if withCopy := []uint64{0, 1, 2, 4, 5, 6, 7, 3, 20}; !slices.Equal(keys, withCopy) || f.Facts.Get(Forgot) != nil ||
			!has(t, f.State, "kept") || !has(t, f.State, "later") || f.Facts.Get(Suspect) == nil || f.Facts.Get(Gaps) == nil {
			t.Errorf("%s: blocks %v, or the state's keys are wrong", crash, keys)
		}
		check(t, f.Close())
	})
}

// The rebuilt log's mark covers the owner's block that lay beyond the old mark, so its note must too.
func TestASalvagedLogBoundsEveryRecordThatItKept(t *testing.T) {
	t.Parallel()
	disk := folderWithStaleMark(t)
	flipIn(t, disk, blocksPath, segmentSuffix, longRecord(3)[:20])
	f, err := startSalvaged(t, disk)
	check(t, err)
	check(t, f.Close())
	if synced, bounded, b := readMark(Options{FS: disk}, blocksPath); synced != bounded || b != (Bounds{lastKey, lastOwn}) {
		t.Errorf("the mark is at %v, and has the bounds %v for %v", synced, b, bounded)
	}
}

// A crash may leave the replaced log behind. Its bounds say nothing of what was signed since.
func TestAReplacedLogNeverComesBack(t *testing.T) {
	t.Parallel()
	disk := folderWithStaleMark(t)
	check(t, disk.Rename(blocksPath, blocksPath+oldSuffix)) // and its successor is lost
	f, err := startSalvaged(t, disk)
	check(t, err)
	if keys, err := keysIn(f.Blocks); err != nil || len(keys) > 0 || f.Facts.Get(Forgot) == nil {
		t.Errorf("it has the blocks %v, or has not forgotten: %v", keys, err)
	}
	check(t, f.Close())
}
