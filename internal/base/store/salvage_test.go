package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func flip(t *testing.T, files vfs.FS, path string, at int) {
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.WriteAt([]byte{contentOf(t, files, path)[at] ^ 1}, int64(at))
	check(t, errors.Join(err, file.Close()))
}

func has(t *testing.T, r Reader, key string) bool {
	value, err := r.Get([]byte(key))
	check(t, err)
	return value != nil
}

func TestReclaimingListsABadValueAndGoesOn(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f, err := Open("/data", small(t, disk))
	check(t, err)
	kv := f.State.(*diskKV)
	write := func(key string) {
		var b Batch
		b.Set([]byte(key), bytes.Repeat([]byte(key), 1000))
		check(t, kv.Write(&b))
	}
	write("bad")
	write("good")
	flip(t, disk, kv.volumes.path(1), 500)
	for range 500 {
		write("churn")
	}
	kv.reclaimer.Wait()
	if keys := kv.TakeBadKeys(); len(keys) != 1 || string(keys[0]) != "bad" || !has(t, kv, "good") {
		t.Fatalf("the bad keys are %q", keys)
	}
	if _, err := kv.Get([]byte("bad")); !IsBadValue(err) {
		t.Fatalf("got %v", err)
	}
	write("bad")
	for range 500 {
		write("churn")
	}
	kv.reclaimer.Wait()
	if _, err := disk.Stat(kv.volumes.path(1)); err == nil || !has(t, kv, "bad") {
		t.Error("the volume stays after the repair")
	}
	check(t, f.Close())
}

// The oldest volumes are gone, as if reclaimed, so most keys can come only from the damaged table.
func TestSalvageLosesOnlyTheDamagedPartOfTheIndex(t *testing.T) {
	t.Parallel()
	const keys = 20_000
	disk := vfs.NewMem()
	f, err := Open("/data", small(t, disk))
	check(t, err)
	kv := f.State.(*diskKV)
	for n := range keys {
		var b Batch
		b.Set(fmt.Appendf(nil, "key %06d", n), make([]byte, 50))
		check(t, kv.Write(&b))
	}
	check(t, kv.db.Compact(t.Context(), []byte("\x00"), []byte("z"), false))
	before := kv.volumes.path(kv.volumes.end().volume - 1)
	check(t, f.Close())
	_ = disk.Remove(before) // unless it was reclaimed
	names, err := disk.List("/data/current/state")
	check(t, err)
	hit := false
	for _, name := range names {
		path := "/data/current/state/" + name
		if at := bytes.Index(contentOf(t, disk, path), []byte("key 005")); isTable(name) && at >= 0 {
			flip(t, disk, path, at)
			hit = true
		}
	}
	parts, err := Salvage("/data", small(t, disk), func(Facts) uint64 { return 0 })
	check(t, err)
	f, err = Open("/data", small(t, disk))
	check(t, err)
	found := 0
	check(t, f.State.Scan([]byte("key"), nil, func(_, _ []byte) bool { found++; return true }))
	if !hit || !slices.Equal(parts, []string{stateDir}) || found < keys-300 || found == keys || f.Facts.Get(Suspect) == nil {
		t.Errorf("salvaged %v, and found %d of %d keys", parts, found, keys)
	}
	check(t, f.Close())
}

// A checkpoint's certificate has that epoch's key, and follows later epochs. A payload may look like a record.
func TestSalvagedHistoryAsksForItsLastEpochWhateverWasLost(t *testing.T) {
	t.Parallel()
	const needed = 10
	log := []uint64{8, 9, 10, 11, 12, needed, 13}
	record := func(i int) []byte { return appendRecord(noise(uint64(i), maxPack), 11, []byte("made up")) }
	for bad := range log {
		disk := vfs.NewMem()
		f, err := Open("/data", small(t, disk))
		check(t, err)
		for i, key := range log {
			check(t, errors.Join(f.History.Append(key, record(i)), f.History.Sync()))
		}
		check(t, f.Close())
		path := segmentPath("/data/current/history", 1)
		flip(t, disk, path, bytes.Index(contentOf(t, disk, path), record(bad)))
		_, err = Salvage("/data", small(t, disk), func(Facts) uint64 { return needed })
		check(t, err)
		f, err = Open("/data", small(t, disk))
		check(t, err)
		keys, keysErr := keysIn(f.History)
		gaps := f.Facts.Get(Gaps)
		check(t, keysErr)
		if !slices.Equal(keys, log[2:max(bad, 2)]) || DecodeBounds(gaps) != (Bounds{Key: 14}) || f.Facts.Get(Forgot) != nil {
			t.Errorf("with record %d bad, it kept %v, and has the gaps %v", bad, keys, DecodeBounds(gaps))
		}
		check(t, f.Close())
	}
}

func keysIn(l Log) (keys []uint64, err error) {
	err = l.Read(0, func(key uint64, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	return keys, err
}
