package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const replayedKey = "\x10b"

var replayedPage = bytes.Repeat([]byte("page"), 70)

func checking(t *testing.T, disk vfs.FS) Options {
	o := small(t, disk)
	o.Checked = func(key []byte) bool { return len(key) > 0 && key[0] >= 0x10 }
	return o
}

// replayedDisk returns a disk whose next start replays two pages and then a deletion, with the
// volume's path and where each page's batch ends.
func replayedDisk(t *testing.T) (disk vfs.FS, volume string, ends [2]int) {
	disk = vfs.NewMem()
	f, err := Open("/data", checking(t, disk))
	check(t, err)
	kv := f.State.(*diskKV)
	for i, key := range []string{replayedKey, "\x10c"} {
		var b Batch
		b.Set([]byte(key), replayedPage)
		check(t, kv.Write(&b))
		ends[i] = int(kv.volumes.end().offset)
	}
	var last Batch
	last.Delete([]byte("\x01own"))
	check(t, kv.Write(&last))
	check(t, f.Close())
	return disk, kv.volumes.path(1), ends
}

func TestAFlipInAReplayedBatchIsUndoneOrMakesTheStateSuspect(t *testing.T) {
	t.Parallel()
	for at := range int(batchHeaderSize) + 10 { // the header, the framing, the key and the value
		disk, volume, _ := replayedDisk(t)
		flip(t, disk, volume, at)
		f, err := Open("/data", checking(t, disk))
		if err != nil {
			t.Fatalf("byte %d: %v", at, err)
		}
		page, err := f.State.Get([]byte(replayedKey))
		check(t, err)
		whole, suspect := bytes.Equal(page, replayedPage), f.Facts.Get(Suspect) != nil
		if whole != (at < int(batchHeaderSize)) || suspect == whole || f.Facts.Get(Forgot) != nil || !has(t, f.State, "\x10c") {
			t.Errorf("byte %d: whole %v, suspect %v", at, whole, suspect)
		}
		check(t, f.Facts.Put(Changes{Suspect: nil}))
		check(t, f.Close())

		f, err = Open("/data", checking(t, disk))
		check(t, err)
		if f.Facts.Get(Suspect) != nil {
			t.Errorf("byte %d: the same damage is met twice", at)
		}
		check(t, f.Close())
	}
}

func TestALostBatchBesideADamagedOneCostsNoFact(t *testing.T) {
	t.Parallel()
	disk, volume, ends := replayedDisk(t)
	flip(t, disk, volume, ends[0]-len(replayedPage)-1) // the value's length
	flip(t, disk, volume, ends[1]-1)
	f, err := Open("/data", checking(t, disk))
	check(t, err)
	if f.Facts.Get(Suspect) == nil || f.Facts.Get(Forgot) != nil {
		t.Error("the flags are wrong")
	}
	check(t, f.Close())
}

func TestAHeaderWithManyBadFieldsCostsAtMostItsOwnBatch(t *testing.T) {
	t.Parallel()
	for _, length := range []int{17, 21, int(batchHeaderSize)} { // both checksums are left, or one, or none
		for _, filler := range []byte{0, 0xa5} {
			disk, volume, _ := replayedDisk(t)
			content := contentOf(t, disk, volume)
			copy(content, bytes.Repeat([]byte{filler}, length))
			check(t, writeFile(disk, volume, content))
			f, err := Open("/data", checking(t, disk))
			if err != nil {
				t.Fatalf("%d bytes of %x: %v", length, filler, err)
			}
			if found := contents(t, f.State); len(found) != 2 || f.Facts.Get(Forgot) != nil || (f.Facts.Get(Suspect) != nil) != (length > 21) {
				t.Errorf("%d bytes of %x: %d keys, or the wrong flags", length, filler, len(found))
			}
			check(t, f.Close())
		}
	}
}

func TestABatchInsideADamagedOneSetsNoUncheckedKey(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f, err := Open("/data", checking(t, disk))
	check(t, err)
	var forged Batch
	forged.Set([]byte("\x01forged"), nil)
	check(t, raise(f.State, "\x10a", slices.Concat(replayedPage, batchHeader(2, forged.data), forged.data)...))
	check(t, errors.Join(raise(f.State, "\x10b"), raise(f.State, "\x10c"), f.Close()))
	volume := lastFile(t, disk, volumeSuffix)
	content := contentOf(t, disk, volume)
	copy(content, bytes.Repeat([]byte{0xff}, 100))
	check(t, writeFile(disk, volume, content))
	_, err = Salvage("/data", checking(t, disk), func(Facts) uint64 { return 0 })
	check(t, err)
	f, err = Open("/data", checking(t, disk))
	check(t, err)
	if has(t, f.State, "\x01forged") || f.Facts.Get(Suspect) == nil {
		t.Errorf("it has %q", contents(t, f.State))
	}
	check(t, f.Close())
}

// One bit makes a Set into a DeleteRange that ends at its value.
func TestADamagedBatchDeletesNoRange(t *testing.T) {
	t.Parallel()
	for _, rebuilt := range []bool{false, true} {
		disk := vfs.NewMem()
		o := small(t, disk)
		o.Checked = func(key []byte) bool { return string(key) != "own" }
		f, err := Open("/data", o)
		check(t, err)
		kv := f.State.(*diskKV)
		check(t, errors.Join(raise(kv, "own"), raise(kv, "page"), kv.flushIndex()))
		kind := int(kv.volumes.end().offset) + int(batchHeaderSize)
		check(t, errors.Join(raise(kv, "entry", 'z'), f.Close()))
		content := contentOf(t, disk, kv.volumes.path(1))
		content[kind] = byte(DeleteRange)
		check(t, writeFile(disk, kv.volumes.path(1), content))
		if rebuilt {
			free := o.fillIn()
			o.facts, err = openSuperblock(disk, "/data/current")
			check(t, err)
			check(t, rebuildState(kv.volumes.dir, o))
			defer free()
		}
		f, err = Open("/data", o)
		check(t, err)
		if !has(t, f.State, "own") || !has(t, f.State, "page") || f.Facts.Get(Suspect) == nil {
			t.Errorf("rebuilt %v: it has %q", rebuilt, contents(t, f.State))
		}
		check(t, f.Close())
	}
}
