package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func contents(t *testing.T, r Reader) map[string]string {
	t.Helper()
	all := map[string]string{}
	check(t, r.Scan([]byte{1}, nil, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	}))
	return all
}

// agedFolder returns a closed folder and its keys. Its first volumes are reclaimed, so that many keys are only in the
// tables. Those were compacted once, and later ones overwrite and delete some of their keys. The last batches are
// only in a volume, and the very last changes nothing.
func agedFolder(t *testing.T) (*vfs.MemFS, map[string]string) {
	disk, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	f, err := Open("/data", small(t, disk))
	check(t, err)
	kv := f.State.(*diskKV)
	key := func() []byte { return fmt.Appendf(nil, "key %04d", rng.IntN(2000)) }
	for n := range 245 {
		var b Batch
		for range 20 {
			b.Set(key(), noise(rng.Uint64(), 20))
		}
		b.Set([]byte("large"), noise(rng.Uint64(), 4000))
		if b.Delete(key()); n%10 == 0 {
			from := key()
			b.DeleteRange(from, append(from[:len(from)-1:len(from)-1], '9'))
		}
		if n == 240 { // a volume's size is drawn at random, and the last one is to hold several batches
			kv.volumes.size = 1
		} else if n > 240 {
			kv.volumes.size = 1 << 30
		}
		check(t, kv.Write(&b))
		if kv.reclaimer.Wait(); n%40 == 0 {
			check(t, kv.flushIndex())
		}
		if n == 120 {
			check(t, kv.db.Compact(t.Context(), []byte("\x00"), []byte("z"), false))
		}
	}
	var last Batch
	last.Delete([]byte("\x00no such entry"))
	check(t, kv.Write(&last))
	want := contents(t, kv)
	check(t, f.Close())
	if _, err := disk.Stat(kv.volumes.path(1)); err == nil {
		t.Fatal("the first volume is still there")
	}
	check(t, syncDir(disk, statePath))
	return disk, want
}

func filesOf(t *testing.T, disk vfs.FS, dir string) map[string]string {
	names, err := disk.List(dir)
	check(t, err)
	files := map[string]string{}
	for _, name := range names {
		files[name] = string(contentOf(t, disk, filepath.Join(dir, name)))
	}
	return files
}

// lastFile returns the path of the state's last file with a text in its name.
func lastFile(t *testing.T, disk vfs.FS, text string) string {
	names, err := listFiles(disk, statePath, func(name string) bool { return strings.Contains(name, text) })
	check(t, err)
	return filepath.Join(statePath, names[len(names)-1])
}

// wantSalvaged starts a damaged folder, writes to it, and starts it again. It must have exactly the wanted keys.
func wantSalvaged(t *testing.T, what string, disk vfs.FS, want map[string]string, forgot bool) {
	t.Helper()
	for range 2 {
		f, err := startSalvaged(t, disk)
		if err != nil {
			t.Errorf("%s: %v", what, err)
			return
		}
		if found := contents(t, f.State); !maps.Equal(found, want) || (f.Facts.Get(Forgot) != nil) != forgot {
			t.Errorf("%s: it has %d keys for %d, and forgot: %v", what, len(found), len(want), f.Facts.Get(Forgot) != nil)
		}
		check(t, f.Facts.Put(Changes{Suspect: nil}))
		check(t, f.Close())
	}
}

// eachHarm visits copies of a disk in which a file is gone, or is flipped, cut or zeroed at various places.
func eachHarm(t *testing.T, sound *vfs.MemFS, path string, places int, visit func(what string, disk *vfs.MemFS)) {
	content, disk := contentOf(t, sound, path), sound.CrashClone(vfs.CrashCloneCfg{})
	check(t, disk.Remove(path))
	visit(path+" gone", disk)
	for at := 0; at < len(content); at += 1 + len(content)/places {
		flipped := bytes.Clone(content)
		flipped[at] ^= 4
		for harm, left := range map[string][]byte{
			"flipped": flipped, "cut": bytes.Clone(content[:at]), "zeroed": append(content[:at:at], make([]byte, len(content)-at)...),
		} {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			check(t, writeFile(disk, path, left))
			visit(fmt.Sprintf("%s %s at %d", path, harm, at), disk)
		}
	}
}

func TestDamageThatLeavesTheDataWholeLosesNothing(t *testing.T) {
	t.Parallel()
	sound, want := agedFolder(t)
	for path, places := range map[string]int{
		lastFile(t, sound, "MANIFEST-"): 25, lastFile(t, sound, "OPTIONS-"): 3, lastFile(t, sound, "marker.manifest"): 1,
		lastFile(t, sound, "marker.format"): 1, statePath + "/" + markFile: 3, "/data/current/FORMAT": 2,
	} {
		eachHarm(t, sound, path, places, func(what string, disk *vfs.MemFS) { wantSalvaged(t, what, disk, want, false) })
	}
}

// The ledger node has no peers, and never salvages.
func TestAStartThatMeetsADamagedManifestChangesNothing(t *testing.T) {
	t.Parallel()
	sound, _ := agedFolder(t)
	refused := 0
	eachHarm(t, sound, lastFile(t, sound, "MANIFEST-"), 25, func(what string, disk *vfs.MemFS) {
		before := filesOf(t, disk, statePath)
		if f, err := Open("/data", small(t, disk)); err == nil {
			check(t, f.Close())
		} else if refused++; !errors.Is(err, ErrCorrupt) || !maps.Equal(before, filesOf(t, disk, statePath)) {
			t.Errorf("%s: the files have changed, or the error is wrong: %v", what, err)
		}
	})
	if refused == 0 {
		t.Error("no start met damage")
	}
}

func TestASalvageKeepsWhatItReplacesUntouched(t *testing.T) {
	t.Parallel()
	disk, _ := agedFolder(t)
	var replaced []map[string]string
	for range 2 {
		volume := lastFile(t, disk, volumeSuffix)
		check(t, writeFile(disk, volume, append(contentOf(t, disk, volume), "unreadable batches"...)))
		check(t, disk.Remove(statePath+"/"+markFile))
		replaced = append(replaced, filesOf(t, disk, statePath))
		f, err := startSalvaged(t, disk)
		check(t, err)
		if f.Facts.Get(Suspect) == nil {
			t.Error("it has neither the mark nor the volume's end, and is not suspect")
		}
		check(t, errors.Join(step(f.State, 0), f.Close()))
	}
	for i, name := range []string{"state", "state.2"} {
		if !maps.Equal(replaced[i], filesOf(t, disk, "/data/current/replaced/"+name)) {
			t.Errorf("%s has changed", name)
		}
	}
	f, err := Open("/data", small(t, disk))
	check(t, err)
	check(t, f.DropReplaced())
	if _, err := disk.Stat("/data/current/replaced"); err == nil || len(contents(t, f.State)) == 0 {
		t.Error("the wrong files were dropped")
	}
	check(t, f.Close())
}

// The newest table is lost with its volumes. An older one must not speak for a key that nobody checks.
func TestALostTableBringsNoUncheckedKeyBack(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	f, err := Open("/data", small(t, sound))
	check(t, err)
	kv := f.State.(*diskKV)
	for _, value := range []string{"old", "new"} {
		check(t, errors.Join(raise(kv, "\x01unchecked", []byte(value)...), kv.flushIndex()))
	}
	table := lastFile(t, sound, ".sst")
	for range 3 {
		check(t, raise(kv, "large", make([]byte, 1<<20)...))
		check(t, kv.flushIndex())
		kv.reclaimer.Wait()
	}
	check(t, errors.Join(f.Close(), syncDir(sound, statePath)))
	eachHarm(t, sound, table, 10, func(what string, disk *vfs.MemFS) {
		_, err := Salvage("/data", checking(t, disk), func(Facts) uint64 { return 0 })
		check(t, err)
		f, err := Open("/data", checking(t, disk))
		check(t, err)
		if found := contents(t, f.State); found["\x01unchecked"] == "old" || found["large"] == "" {
			t.Errorf("%s: it has %q among %d keys", what, found["\x01unchecked"], len(found))
		}
		check(t, f.Close())
	})
}

func TestAShortVolumeCostsOnlyItsEnd(t *testing.T) {
	t.Parallel()
	sound, want := agedFolder(t)
	path := lastFile(t, sound, volumeSuffix)
	content := contentOf(t, sound, path)
	disk := sound.CrashClone(vfs.CrashCloneCfg{})
	check(t, writeFile(disk, path, bytes.Clone(content[:len(content)-10])))
	wantSalvaged(t, "one batch", disk, want, false)

	disk = sound.CrashClone(vfs.CrashCloneCfg{})
	check(t, writeFile(disk, path, content[:len(content)-100]))
	f, err := startSalvaged(t, disk)
	check(t, err)
	if found := contents(t, f.State); len(found) < len(want)-20 || f.Facts.Get(Forgot) != nil || f.Facts.Get(Suspect) == nil {
		t.Errorf("without two batches it has %d of %d keys, or the wrong flags", len(found), len(want))
	}
	check(t, f.Close())
}

func TestEveryBlockOfATableIsCheckedAndABadFilterLosesNothing(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f, err := Open("/data", small(t, disk))
	check(t, err)
	kv := f.State.(*diskKV)
	check(t, errors.Join(raise(kv, "first"), kv.flushIndex()))
	check(t, errors.Join(kv.db.Set([]byte("far"), []byte("value"), pebble.NoSync), kv.flushIndex())) // a table that no start seeks in
	check(t, f.Close())
	path := lastFile(t, disk, ".sst")
	o := small(t, disk)
	defer o.fillIn()()
	check(t, useTable(o, path, func(r *sstable.Reader, _ *probedFile) error {
		layout, err := r.Layout()
		check(t, err)
		flip(t, disk, path, int(layout.Filter[0].Offset))
		return nil
	}))
	if parts, err := Salvage("/data", o, func(Facts) uint64 { return 0 }); err != nil || !slices.Equal(parts, []string{stateDir}) {
		t.Fatalf("salvaged %v: %v", parts, err)
	}
	wantSalvaged(t, "a bad filter", disk, map[string]string{"first": "", "far": "value"}, false)
}
