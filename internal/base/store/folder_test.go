package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// small has small memtables and volumes, so that little data brings flushes and compactions.
func small(t testing.TB, files vfs.FS) Options {
	cache := NewCache(1<<20, 1)
	cache.memtable = 64 << 10
	t.Cleanup(cache.Close)
	return Options{FS: files, Cache: cache}
}

const keysPerStep = 20

// valueOf gives half of the keys a value that the index holds.
func valueOf(key []byte) []byte { return bytes.Repeat(key, 30+int(key[1]%2)*400) }

// step writes the next batch of a known sequence, and syncs it.
func step(kv KV, n int) error {
	var b Batch
	for i := range keysPerStep {
		key := fmt.Appendf(nil, "%02d/%d", i, n)
		b.Set(key, valueOf(key))
	}
	if err := kv.Write(&b); err != nil {
		return err
	}
	return kv.Sync()
}

// stepsIn opens a folder, and returns how many whole steps it holds.
func stepsIn(o Options) (int, error) {
	f, err := Open("/data", o)
	if err != nil {
		return 0, err
	}
	keys, right := 0, true
	err = f.State.Scan(nil, nil, func(key, value []byte) bool {
		keys, right = keys+1, bytes.Equal(value, valueOf(key))
		return right
	})
	if !right {
		return 0, fmt.Errorf("key %d has a wrong value (on closing: %v)", keys, f.Close())
	}
	if err == nil && keys%keysPerStep != 0 {
		err = fmt.Errorf("%d keys are not whole steps", keys)
	}
	return keys / keysPerStep, errors.Join(err, f.Close())
}

// The disk fails once, at any change from the folder's creation to its compactions. That must come
// back as itself, and with or without a power loss afterwards nothing that was synced is missing.
func TestAnyFailedWriteIsReportedAndLosesNothing(t *testing.T) {
	t.Parallel()
	for failAt := int64(1); failAt < 700; failAt += 1 + failAt/25 {
		var changes atomic.Int64
		disk := vfs.NewCrashableMem()
		f, err := Open("/data", small(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove && op.Kind != errorfs.OpLock && changes.Add(1) == failAt {
				return syscall.ENOSPC
			}
			return nil
		}))))
		synced := 0
		if err == nil {
			for err = step(f.State, 0); err == nil && synced < 500; err = step(f.State, synced) {
				synced++
			}
			if _, again := f.State.Get([]byte("k")); !errors.Is(again, syscall.ENOSPC) || !errors.Is(f.Close(), syscall.ENOSPC) {
				t.Fatalf("change %d: the failure was not permanent: %v", failAt, again)
			}
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
			t.Fatalf("change %d: got %v", failAt, err)
		}
		crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(failAt), 0))})
		for _, files := range []vfs.FS{crashed, disk} {
			if steps, err := stepsIn(small(t, files)); err != nil || steps < synced {
				t.Fatalf("change %d: %d steps were synced, and %d found: %v", failAt, synced, steps, err)
			}
		}
	}
}

func TestDamageToAnyFileIsReportedOrHarmless(t *testing.T) {
	t.Parallel()
	const steps = 60
	live := vfs.NewCrashableMem()
	// Near the end, flushes are held up, so that there are several volumes to replay.
	var holding sync.RWMutex
	f, err := Open("/data", small(t, holdTables(live, &holding)))
	check(t, err)
	kv := f.State.(*diskKV)
	for n := range steps {
		if n == steps-15 {
			check(t, kv.flushIndex())
			kv.reclaimer.Wait()
			holding.Lock()
		}
		check(t, step(kv, n))
	}
	sound := live.CrashClone(vfs.CrashCloneCfg{})
	holding.Unlock()
	check(t, f.Close())
	harmEachFile(t, sound, steps)
}

func holdTables(files vfs.FS, holding *sync.RWMutex) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && isTable(op.Path) {
			holding.RLock()
			defer holding.RUnlock()
		}
		return nil
	}))
}

// harmEachFile checks that no harm to one file of the state goes unnoticed, unless all steps are still there.
func harmEachFile(t *testing.T, sound *vfs.MemFS, steps int) {
	names, err := sound.List("/data/current/state")
	check(t, err)
	paths := []string{"/data/current/FORMAT"}
	for _, name := range names {
		paths = append(paths, "/data/current/state/"+name)
	}
	reported := 0
	for _, path := range paths {
		content := contentOf(t, sound, path)
		harms := map[string]func(vfs.FS) error{"removed": func(disk vfs.FS) error { return disk.Remove(path) }}
		for _, at := range []int{0, len(content) / 3, len(content) * 9 / 10, len(content) - 1} {
			if len(content) > 0 {
				changed := append([]byte{}, content...)
				changed[at] ^= 0x40
				harms[fmt.Sprint("changed at ", at)] = func(disk vfs.FS) error { return writeFile(disk, path, changed) }
				harms[fmt.Sprint("cut at ", at)] = func(disk vfs.FS) error { return writeFile(disk, path, content[:at]) }
			}
		}
		for name, harm := range harms {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			check(t, harm(disk))
			if found, err := stepsIn(small(t, disk)); errors.Is(err, ErrCorrupt) {
				reported++
			} else if err != nil || found != steps {
				t.Errorf("%s %s: found %d of %d steps: %v", path, name, found, steps, err)
			}
		}
	}
	if reported == 0 {
		t.Error("no damage was reported")
	}
}

func TestAMissingPartIsDamageAndCanBeSetAside(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a", "b")
	for _, part := range []string{stateDir, blocksDir, historyDir} {
		f, err := Open(dir, Options{})
		check(t, err)
		if value, err := f.State.Get([]byte("00/0")); value != nil || err != nil {
			t.Fatalf("the disk is not empty: %v", err)
		}
		check(t, step(f.State, 0))
		check(t, f.Close())

		check(t, os.RemoveAll(filepath.Join(dir, currentDir, part)))
		if _, err := Open(dir, Options{}); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("without %s: got %v", part, err)
		}
		check(t, SetAside(dir))
	}
	for _, name := range []string{"damaged", "damaged.2", "damaged.3"} { // none takes another's place
		_, err := os.Stat(filepath.Join(dir, name, formatFile))
		check(t, err)
	}
}

// An installer made the folder or some of its parents, or a run that died before it synced them.
func TestAFolderThatWasThereAlreadySurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	const dir = "/var/lib/data"
	for _, made := range []string{dir, "/var/lib", "/var"} {
		disk := vfs.NewCrashableMem()
		check(t, disk.MkdirAll(made, 0o700))
		f, err := Open(dir, small(t, disk))
		check(t, err)
		check(t, step(f.State, 0))
		check(t, f.Close())
		f, err = Open(dir, small(t, disk.CrashClone(vfs.CrashCloneCfg{})))
		check(t, err)
		if value, err := f.State.Get([]byte("00/0")); len(value) == 0 || err != nil {
			t.Errorf("%s was there already, and a synced write was lost: %v", made, err)
		}
		check(t, f.Close())
	}
}

func TestAnOpenFolderIsLocked(t *testing.T) {
	t.Parallel()
	dir, alias := t.TempDir(), filepath.Join(t.TempDir(), "alias")
	check(t, os.Symlink(dir, alias))
	f, err := Open(dir, Options{})
	check(t, err)
	snapshot := f.State.Snapshot()
	if _, err := Open(alias, Options{}); !errors.Is(err, ErrLocked) {
		t.Errorf("Open: got %v", err)
	}
	if err := SetAside(dir); !errors.Is(err, ErrLocked) {
		t.Errorf("SetAside: got %v", err)
	}
	check(t, f.Close())
	_, read := snapshot.Get([]byte("k"))
	for i, err := range []error{read, f.State.Sync(), f.Blocks.Append(1, nil)} {
		if !errors.Is(err, errClosed) {
			t.Errorf("operation %d after Close: got %v", i, err)
		}
	}
	check(t, snapshot.Close())
}

func TestANewerFormatIsRefusedButNotCalledDamage(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	_, err := stepsIn(small(t, disk))
	check(t, err)
	check(t, writeFile(disk, "/data/current/FORMAT", fmt.Appendf(nil, formatText, 5)))
	if _, err := stepsIn(small(t, disk)); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "has format 5") {
		t.Fatalf("got %v", err)
	}
}

func TestDeletingEverythingIsNotDamage(t *testing.T) {
	t.Parallel()
	o := small(t, vfs.NewMem())
	f, err := Open("/data", o)
	check(t, err)
	check(t, step(f.State, 0))
	var b Batch
	b.DeleteRange(nil, []byte{0xff})
	check(t, f.State.Write(&b))
	check(t, f.Close())
	if steps, err := stepsIn(o); steps != 0 || err != nil {
		t.Fatalf("got %d steps, %v", steps, err)
	}
}

func TestCompactionsKeepRunning(t *testing.T) {
	t.Parallel()
	f, err := Open("/data", small(t, vfs.NewMem()))
	check(t, err)
	for n := range 600 {
		check(t, step(f.State, n))
	}
	db := f.State.(*diskKV).db
	for deadline := time.Now().Add(time.Minute); db.Metrics().Levels[0].Sublevels > flushesInCompaction; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the backlog stays:\n%v", db.Metrics())
		}
	}
	check(t, f.Close())
}
