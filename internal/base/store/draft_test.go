package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quorate/internal/lab/knownbug"
)

// filesUnder returns the contents of all files under a folder, by path.
func filesUnder(t *testing.T, files vfs.FS, dir string) map[string]string {
	found := map[string]string{}
	_, err := anyFolder(files, dir, func(dir string, plain []string) (bool, error) {
		for _, name := range plain {
			found[dir+"/"+name] = string(contentOf(t, files, dir+"/"+name))
		}
		return false, nil
	})
	check(t, err)
	return found
}

const earlierSteps = 12

// earlierFolder makes a folder of format 3 with several volumes, and a block.
func earlierFolder(t *testing.T, files vfs.FS, dir string) {
	f, err := Open(dir, small(t, files))
	check(t, err)
	for n := range earlierSteps {
		check(t, step(f.State, n))
	}
	for n := uint64(0); f.State.(*diskKV).volumes.end().volume < 2; n++ {
		check(t, raise(f.State, fmt.Sprintf("filler %d", n), noise(n, 100<<10)...))
	}
	check(t, errors.Join(f.Blocks.Append(1, recordFor(1)), f.Close()))
	makeEarlier(t, files, dir, 3)
}

func TestAnEarlierFolderIsUntouchedUntilTheSwitch(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	earlierFolder(t, vfs.Default, dir)
	before := filesUnder(t, vfs.Default, DiskDir(dir))
	o := small(t, vfs.Default)
	o.Tentative = true
	open := func() *Folder {
		f, err := Open(dir, o)
		check(t, err)
		return f
	}
	f := open()
	own, ownErr := os.Stat(DiskDir(dir) + "/state/0000000001.volume")
	shared, err := os.Stat(f.Dir() + "/state/0000000001.volume")
	if check(t, errors.Join(ownErr, err)); !os.SameFile(own, shared) {
		t.Error("a sealed volume was copied")
	}
	check(t, errors.Join(raise(f.State, "first"), f.Blocks.Append(2, recordFor(2)), f.Close()))
	if f = open(); !f.Draft() || !has(t, f.State, "first") {
		t.Error("a restart lost the draft")
	}
	if check(t, f.Close()); !maps.Equal(before, filesUnder(t, vfs.Default, DiskDir(dir))) {
		t.Fatal("the earlier release's disk was written")
	}

	l, err := openLog(vfs.Default, DiskDir(dir)+"/blocks", segmentSize) // the operator goes back for a while
	check(t, err)
	check(t, errors.Join(l.Append(7, recordFor(7)), l.Close()))
	f = open()
	if keys, _ := keysIn(f.Blocks); fmt.Sprint(keys) != "[1 7]" || has(t, f.State, "first") {
		t.Errorf("a stale draft was used, with the blocks %v", keys)
	}
	check(t, errors.Join(raise(f.State, "second"), f.Switch()))
	if f = open(); f.Draft() || !has(t, f.State, "second") || f.Facts.Get(Copied) != nil {
		t.Error("the draft is not the folder's own disk")
	}
	check(t, f.Close())
}

func TestARefusedConversionLeavesTheFolderAsItWas(t *testing.T) {
	t.Parallel()
	disk, refusal := vfs.NewMem(), errors.New("refused")
	earlierFolder(t, disk, "/data")
	before := filesUnder(t, disk, "/data")
	o := small(t, disk)
	o.Accept = func(d Disk) error { return errors.Join(raise(d.State, "half"), refusal) }
	if _, err := Open("/data", o); !errors.Is(err, refusal) || !maps.Equal(before, filesUnder(t, disk, "/data")) {
		t.Errorf("the folder has changed, or the error is %v", err)
	}
}

// The process dies at each write of two conversions in turn, with and without a power loss.
func TestAConversionIsAllOrNothing(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	earlierFolder(t, sound, "/data")
	sound = sound.CrashClone(vfs.CrashCloneCfg{})
	before := filesUnder(t, sound, "/data/current")
	for writes, done := 0, false; !done; writes++ {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		err := Convert("/data", small(t, dieAfter(disk, writes)), EmptyLogs, func(d Disk) error {
			return errors.Join(step(d.State, earlierSteps), d.Facts.Put(Changes{Era: {1}}))
		})
		if done = err == nil; !done && !errors.Is(err, syscall.EIO) {
			t.Fatalf("after %d writes: %v", writes, err)
		}
		lost := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: writes % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(writes), 0))})
		for _, left := range []*vfs.MemFS{lost, disk} {
			now := filesUnder(t, left, "/data/current")
			delete(now, "/data/current/FORMAT.tmp") // no release reads it
			if format, err := readFormat(left, "/data/current/FORMAT"); err != nil {
				t.Fatalf("after %d writes an earlier release would start empty: %v", writes, err)
			} else if format == 3 && !maps.Equal(before, now) {
				t.Fatalf("after %d writes the earlier release's disk has changed", writes)
			}
			f, err := Open("/data", small(t, left))
			if err != nil {
				t.Fatalf("after %d writes: %v", writes, err)
			}
			keys, err := keysIn(f.Blocks)
			got := fmt.Sprintf("%d %d %d", len(contents(t, f.State))/keysPerStep-earlierSteps, keys, f.Facts.Get(Era))
			if check(t, errors.Join(err, f.Close())); got != "1 [] [1]" && (done || got != "0 [1] []") {
				t.Fatalf("after %d writes the new steps, blocks and era are %s", writes, got)
			}
		}
	}
}

func beginEra(d Disk) error {
	return errors.Join(step(d.State, earlierSteps), d.Facts.Put(Changes{Era: {1}}))
}

// The draft must have what the folder had yet to sync. On a slow disk, the time goes by the syncs that follow one another.
func TestARenewalKeepsTheLastWritesAndMakesFewSyncsInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, slow := vfs.NewCrashableMem(), new(atomic.Bool)
		o := small(t, syncingInASecond(disk, slow))
		f, err := Open("/var/lib/data", o)
		check(t, err)
		for n := range earlierSteps {
			check(t, step(f.State, n))
		}
		var unsynced Batch
		unsynced.Set([]byte("last"), []byte("write"))
		check(t, errors.Join(f.State.Write(&unsynced), f.Blocks.Append(1, []byte("block"))))
		synctest.Wait()
		slow.Store(true)
		began := time.Now()
		check(t, f.Renew(o, beginEra))
		if syncs := time.Since(began) / time.Second; syncs > 30 {
			t.Errorf("%d syncs follow one another", syncs)
		}
		f, err = Open("/var/lib/data", small(t, disk.CrashClone(vfs.CrashCloneCfg{})))
		check(t, err)
		blocks, err := keysIn(f.Blocks)
		if keys := len(contents(t, f.State)); keys != (earlierSteps+1)*keysPerStep+1 || len(blocks) > 0 {
			t.Errorf("it has %d keys, and the blocks %d", keys, blocks)
		}
		check(t, errors.Join(err, f.Close()))
	})
}

// At 100 ms each, 30 syncs take the 3 s for which an era's end may stop payments.
func TestAnErasEndAndTheNextStartMakeFewSyncsInARow(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "syncs follow one another")
	synctest.Test(t, func(t *testing.T) {
		slow := new(atomic.Bool)
		o := small(t, syncingInASecond(vfs.NewCrashableMem(), slow))
		f, err := Open("/var/lib/data", o)
		check(t, err)
		check(t, step(f.State, 0))
		synctest.Wait()
		slow.Store(true)
		began := time.Now()
		check(t, f.Renew(o, beginEra))
		f, err = Open("/var/lib/data", o)
		check(t, err)
		if syncs := time.Since(began) / time.Second; syncs > 30 {
			t.Errorf("%d syncs follow one another", syncs)
		}
		check(t, f.Close())
	})
}

func syncingInASecond(disk vfs.FS, slow *atomic.Bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		locked := strings.Contains(op.Path, "/current/state/") // a wait for the index's locks would stop the test's clock
		if slow.Load() && !locked && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			time.Sleep(time.Second)
		}
		return nil
	}))
}

// The process dies at each write of a renewal in turn, with and without a power loss.
func TestARenewalIsAllOrNothingAndKeepsNoDisk(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	earlierFolder(t, sound, "/data")
	check(t, Convert("/data", small(t, sound), KeepLogs, func(Disk) error { return nil }))
	sound = sound.CrashClone(vfs.CrashCloneCfg{})
	kept := filesUnder(t, sound, "/data/current/replaced")
	for writes, done := 0, false; !done; writes++ {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		o := small(t, dieAfter(disk, writes))
		f, err := Open("/data", o)
		if err == nil {
			err = f.Renew(o, beginEra)
		}
		if done = err == nil; !done && !errors.Is(err, syscall.EIO) {
			t.Fatalf("after %d writes: %v", writes, err)
		}
		lost := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: writes % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(writes), 0))})
		for _, left := range []*vfs.MemFS{lost, disk} {
			f, err := Open("/data", small(t, left))
			if err != nil {
				t.Fatalf("after %d writes: %v", writes, err)
			}
			keys, err := keysIn(f.Blocks)
			got := fmt.Sprintf("%d %d %d", len(contents(t, f.State))/keysPerStep-earlierSteps, keys, f.Facts.Get(Era))
			if check(t, errors.Join(err, f.Close())); got != "1 [] [1]" && (done || got != "0 [1] []") {
				t.Fatalf("after %d writes the new steps, blocks and era are %s", writes, got)
			}
			if !maps.Equal(kept, filesUnder(t, left, "/data/current/replaced")) {
				t.Fatalf("after %d writes the folder keeps other disks than it did", writes)
			}
		}
	}
}

// otherFileSystem returns an empty folder that no rename from the test's own can reach, if the machine has one.
func otherFileSystem(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "quorate-test-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	return dir
}

func TestAnyPartOfAFolderCanLieOnADiskOfItsOwn(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"", "current", "current/state", "current/blocks", "current/history", "current/replaced", "damaged"} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			dir, elsewhere := filepath.Join(t.TempDir(), "main"), otherFileSystem(t)
			link, o := filepath.Join(dir, part), small(t, vfs.Default)
			check(t, errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(elsewhere, link), os.Mkdir(elsewhere+"/lost+found", 0o700)))
			want := func(after string, steps int) {
				f, err := Open(dir, o)
				check(t, err)
				found := 0
				for has(t, f.State, fmt.Sprint("00/", found)) {
					found++
				}
				if target, _ := os.Readlink(link); found != steps || target != elsewhere || f.Facts.Get(Copied) != nil {
					t.Errorf("after %s it has %d steps, or has left its disk, or passes for a copy", after, found)
				}
				check(t, errors.Join(f.DropReplaced(), f.Close()))
			}
			check(t, Create(dir, o, aSigner, func(d Disk) error { return step(d.State, 0) }))
			want("its creation", 1)
			check(t, Convert(dir, o, KeepLogs, func(d Disk) error { return step(d.State, 1) }))
			want("a conversion", 2)
			for _, name := range []string{stateDir, blocksDir, historyDir} {
				check(t, os.Remove(filepath.Join(DiskDir(dir), name, markFile)))
			}
			_, err := Salvage(dir, o, func(Facts) uint64 { return 0 })
			check(t, err)
			want("a repair", 2)
			check(t, SetAside(dir))
			want("it was set aside", 0)
			if kept, err := WasSetAside(dir); !kept {
				t.Errorf("the disk that was set aside is gone: %v", err)
			}
			var aside string
			check(t, ReadAside(dir, o, func(path string, _ Disk) error { aside = path; return nil }))
			check(t, TakeBack(dir, o, aside))
			if part == "current" || part == "current/blocks" { // their seals may have crossed file systems, and so be copies
				f, err := Open(dir, o)
				check(t, err)
				check(t, errors.Join(f.Facts.Put(Changes{Copied: nil}), f.Close()))
			}
			want("it was taken back", 2)
		})
	}
}
