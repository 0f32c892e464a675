package store

import (
	"errors"
	"fmt"
	"maps"
	"strings"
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
			if _, err := Salvage("/data", o, func(Reader) uint64 { return 0 }); err != nil {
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
