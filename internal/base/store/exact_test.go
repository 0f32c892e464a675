package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each file of a state is harmed in turn. With churn, the first volumes have been freed.
func TestAnExactSalvageLosesNothingOrRefuses(t *testing.T) {
	t.Parallel()
	for _, churn := range []bool{false, true} {
		sound := vfs.NewCrashableMem()
		for run := range 3 {
			f, err := Open("/data", small(t, sound))
			check(t, err)
			var b Batch
			for n := range 200 {
				b.Set(fmt.Appendf(nil, "%d/%03d", run, n), noise(uint64(n), 3*n))
				b.Delete(fmt.Appendf(nil, "%d/%03d", run-1, 2*n))
			}
			check(t, f.State.Write(&b))
			for n := uint64(0); churn && run == 0 && exists(sound, (&volumes{dir: statePath}).path(1)); n++ {
				check(t, raise(f.State, "churn", noise(n, 1<<20)...))
			}
			check(t, errors.Join(f.State.(*diskKV).flushIndex(), f.Close()))
		}
		exactly := func(disk vfs.FS) (map[string]string, error) {
			o := small(t, disk)
			o.Exact = true
			if _, err := Salvage("/data", o, func(Facts) uint64 { return 0 }); err != nil {
				return nil, err
			}
			f, err := Open("/data", o)
			if err != nil {
				return nil, err
			}
			found := map[string]string{}
			return found, errors.Join(f.State.Scan(nil, nil, func(key, value []byte) bool {
				found[string(key)] = string(value)
				return true
			}), f.Close())
		}
		want, err := exactly(sound.CrashClone(vfs.CrashCloneCfg{}))
		check(t, err)
		names, err := sound.List(statePath)
		check(t, err)
		refused := 0
		for _, name := range names {
			path := statePath + "/" + name
			size := len(contentOf(t, sound, path))
			for _, at := range []int{-1, 0, size / 2, size - 20} {
				disk := sound.CrashClone(vfs.CrashCloneCfg{})
				if at < 0 || at >= size {
					check(t, disk.Remove(path))
				} else {
					flip(t, disk, path, at)
				}
				found, err := exactly(disk)
				if errors.Is(err, ErrCorrupt) && (churn || name == markFile || strings.HasSuffix(name, volumeSuffix)) {
					refused++
				} else if err != nil || !maps.Equal(found, want) {
					t.Errorf("churn %v, %s at %d: %d keys of %d: %v", churn, name, at, len(found), len(want), err)
				}
			}
		}
		if refused == 0 {
			t.Errorf("churn %v: nothing was refused", churn)
		}
	}
}

func exists(disk vfs.FS, path string) bool {
	_, err := disk.Stat(path)
	return err == nil
}

// weakTables is a file system on which one read of a table fails, and so does that block until the table is closed.
type weakTables struct {
	vfs.FS
	left *atomic.Int64 // reads, up to that one
}

func (w weakTables) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(path, options...)
	if err != nil || !isTable(filepath.Base(path)) {
		return file, err
	}
	return &weakTable{File: file, left: w.left}, nil
}

type weakTable struct {
	vfs.File
	left *atomic.Int64
	bad  atomic.Int64 // the offset, plus one
}

func (w *weakTable) ReadAt(p []byte, offset int64) (int, error) {
	if w.left.Add(-1) == 0 {
		w.bad.Store(offset + 1)
	}
	if offset+1 == w.bad.Load() {
		return 0, syscall.EIO
	}
	return w.File.ReadAt(p, offset)
}

// A rebuild reads each table twice, and the first volume, which could make up for a loss, has been freed.
func TestAnExactRebuildLosesNothingToAWeakSector(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	f, err := Open("/data", small(t, sound))
	check(t, err)
	const keys = 200
	for n := range uint64(keys) {
		check(t, raise(f.State, fmt.Sprintf("kept/%03d", n), noise(n, 20)...))
	}
	for n := uint64(0); exists(sound, (&volumes{dir: statePath}).path(1)); n++ {
		check(t, raise(f.State, "churn", noise(n, 1<<20)...))
	}
	check(t, errors.Join(f.State.(*diskKV).flushIndex(), f.Close()))
	for failing, left := int64(1), new(atomic.Int64); left.Load() <= 0; failing++ {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		left.Store(failing)
		o := small(t, weakTables{disk, left})
		o.Exact = true
		free := o.fillIn()
		rebuilt := rebuildState(statePath, o)
		free()
		if rebuilt != nil && (left.Load() > 0 || !errors.Is(rebuilt, ErrCorrupt)) {
			t.Fatalf("read %d: %v", failing, rebuilt)
		}
		f, err := Open("/data", small(t, disk))
		check(t, err)
		found := 0
		check(t, errors.Join(f.State.Scan([]byte("kept/"), []byte("kept0"), func(_, _ []byte) bool { found++; return true }), f.Close()))
		if found != keys {
			t.Fatalf("if read %d fails, the rebuild ends with %v, and %d keys of %d are left", failing, rebuilt, found, keys)
		}
	}
}

// Pebble searches a bad block for a flipped bit at each read, which takes seconds in all.
func TestASurveyReadsABadBlockOnlyAFewTimes(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	f, err := Open("/data", small(t, disk))
	check(t, err)
	for n := range uint64(200) {
		check(t, raise(f.State, fmt.Sprintf("kept/%03d", n), noise(n, 100)...))
	}
	check(t, errors.Join(f.State.(*diskKV).flushIndex(), f.Close()))
	names, err := listFiles(disk, statePath, isTable)
	check(t, err)
	damaged, reads := table{path: statePath + "/" + names[len(names)-1]}, new(atomic.Int64)
	flip(t, disk, damaged.path, 10)
	o := small(t, weakTables{disk, reads}) // which counts down from 0, and so fails none
	defer o.fillIn()()
	if check(t, damaged.survey(o)); len(damaged.lost) == 0 {
		t.Fatal("nothing is damaged")
	}
	if -reads.Load() > 100 {
		t.Errorf("it takes %d reads", -reads.Load())
	}
}
