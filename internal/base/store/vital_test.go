package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func guarding(t *testing.T, disk vfs.FS) Options {
	o := checking(t, disk)
	o.Vital = []string{"\x01vital"}
	o.Own = func(record []byte) bool { return string(record) == "own" }
	return o
}

// A vital key changes between two runs of small batches, and the power goes. Then any stretch of the volume is lost.
func TestLostBatchesTakeNoVitalKeyAndAreBoundedLikeAGap(t *testing.T) {
	t.Parallel()
	live := vfs.NewCrashableMem()
	f, err := Open("/data", guarding(t, live))
	check(t, err)
	for _, value := range []string{"old", "new"} {
		check(t, raise(f.State, "\x01vital", []byte(value)...))
		for n := range 20 {
			check(t, raise(f.State, fmt.Sprint("\x10", value, n), noise(1, 20)...))
		}
	}
	f.Blocks.Note(5)
	check(t, errors.Join(f.Blocks.Append(6, []byte("own")), f.Blocks.Append(7, []byte("a peer's")), f.Blocks.Sync()))
	sound := live.CrashClone(vfs.CrashCloneCfg{})
	check(t, f.Close())

	path, bounded := lastFile(t, sound, volumeSuffix), 0
	for at := 0; at < len(contentOf(t, sound, path)); at += 100 {
		disk, content := sound.CrashClone(vfs.CrashCloneCfg{}), contentOf(t, sound, path)
		clear(content[at:min(at+512, len(content))])
		check(t, writeFile(disk, path, content))
		_, err := Salvage("/data", guarding(t, disk), func(Reader) uint64 { return 0 })
		check(t, err)
		f, err := Open("/data", guarding(t, disk))
		check(t, err)
		gaps, err := f.State.Get([]byte(KeyGaps))
		check(t, err)
		found := contents(t, f.State)
		if gaps != nil {
			bounded++
		}
		if found["\x01vital"] != "new" || has(t, f.State, KeyForgot) || has(t, f.State, keyBehind) ||
			(gaps != nil || len(found) < 40) && (DecodeBounds(gaps) != Bounds{7, 6} || !has(t, f.State, KeySuspect)) {
			t.Errorf("zeros at %d: it has %q, %d keys, and the gaps %v", at, found["\x01vital"], len(found), DecodeBounds(gaps))
		}
		check(t, f.Close())
	}
	if bounded == 0 {
		t.Error("no batch was lost")
	}
}

// An earlier release guards nothing, and neither does a run without the option.
func TestBatchesOfAnUnguardedRunAreForgotten(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	for _, o := range []Options{guarding(t, disk), checking(t, disk)} {
		f, err := Open("/data", o)
		check(t, err)
		check(t, errors.Join(raise(f.State, "\x01vital"), raise(f.State, "\x10a"), f.Close()))
	}
	path := lastFile(t, disk, volumeSuffix)
	content := contentOf(t, disk, path)
	check(t, writeFile(disk, path, content[:len(content)-40]))
	_, err := Salvage("/data", guarding(t, disk), func(Reader) uint64 { return 0 })
	check(t, err)
	f, err := Open("/data", guarding(t, disk))
	check(t, err)
	if !has(t, f.State, KeyForgot) {
		t.Error("it has not forgotten")
	}
	check(t, f.Close())
}

func TestTheOnlyVolumeIsLost(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f, err := Open("/data", guarding(t, disk))
	check(t, err)
	check(t, errors.Join(raise(f.State, "\x01vital"), raise(f.State, "\x10a"), raise(f.State, "\x10b"), f.Close()))
	check(t, disk.Remove(lastFile(t, disk, volumeSuffix)))
	_, err = Salvage("/data", guarding(t, disk), func(Reader) uint64 { return 0 })
	check(t, err)
	f, err = Open("/data", guarding(t, disk))
	check(t, err)
	if !has(t, f.State, "\x01vital") || !has(t, f.State, KeyGaps) || has(t, f.State, KeyForgot) {
		t.Errorf("it has %q, or the wrong flags", contents(t, f.State))
	}
	check(t, f.Close())
}

// The keys were set in a volume that has been freed, by this run or by one that repeated nothing.
func TestVitalKeysOutlastTheTablesAndTheirFirstVolume(t *testing.T) {
	t.Parallel()
	for _, earlier := range []bool{false, true} {
		disk := vfs.NewMem()
		o := guarding(t, disk)
		o.Repeated = []string{"\x01repeated"}
		first := o
		if earlier {
			first.Vital = nil
		}
		f, err := Open("/data", first)
		check(t, err)
		check(t, errors.Join(raise(f.State, "\x01vital", 1), raise(f.State, "\x01repeated", 2)))
		for n := uint64(0); exists(disk, (&volumes{dir: statePath}).path(1)); n++ {
			check(t, raise(f.State, "\x10churn", noise(n, 100<<10)...))
		}
		check(t, errors.Join(f.State.(*diskKV).flushIndex(), f.Close()))
		if earlier {
			f, err = Open("/data", o)
			check(t, err)
			check(t, f.Close())
		}
		spoilFooters(t, disk)
		state := salvageAndOpen(t, o).State
		if !has(t, state, KeySuspect) || !has(t, state, "\x01vital") || !has(t, state, "\x01repeated") || has(t, state, KeyForgot) {
			t.Errorf("earlier %v: it has lost a key, or has the wrong flags", earlier)
		}
	}
}

// The first rebuild leaves the torn batch in its volume, and gives its number to another.
func TestABatchThatWasTornBeforeARebuildIsNoDamageInTheNext(t *testing.T) {
	t.Parallel()
	for _, ownVolume := range []bool{false, true} {
		disk := vfs.NewMem()
		o := guarding(t, disk)
		f, err := Open("/data", o)
		check(t, err)
		check(t, errors.Join(raise(f.State, "\x01vital"), f.State.(*diskKV).flushIndex(), f.Close()))
		vs := f.State.(*diskKV).volumes
		var b Batch
		b.Set([]byte("\x10torn"), noise(1, 1000))
		torn := append(batchHeader(vs.last.batch+1, b.data), make([]byte, b.Len())...)
		if ownVolume {
			check(t, writeFile(disk, vs.path(vs.last.volume+1), torn))
		} else {
			check(t, writeFile(disk, vs.path(vs.last.volume), append(contentOf(t, disk, vs.path(vs.last.volume)), torn...)))
		}
		for rebuild := range 2 {
			spoilFooters(t, disk)
			_, err := Salvage("/data", o, func(Reader) uint64 { return 0 })
			check(t, err)
			f, err := Open("/data", o)
			check(t, err)
			if !has(t, f.State, "\x01vital") || has(t, f.State, KeyForgot) || rebuild > 0 && !has(t, f.State, "\x01later") {
				t.Errorf("own volume %v: rebuild %d leaves %q, and forgot is %v", ownVolume, rebuild, contents(t, f.State), has(t, f.State, KeyForgot))
			}
			check(t, errors.Join(raise(f.State, "\x01later"), f.State.(*diskKV).flushIndex(), f.Close()))
		}
	}
}

func spoilFooters(t *testing.T, disk *vfs.MemFS) {
	tables, err := listFiles(disk, statePath, isTable)
	check(t, err)
	for _, name := range tables {
		flip(t, disk, statePath+"/"+name, len(contentOf(t, disk, statePath+"/"+name))-20)
	}
}

// A vital key changes twice, and one is deleted. Then a place in a table is damaged, and so is a stretch of the volume.
func TestLostBatchesBesideADamagedTableTakeNoVitalKey(t *testing.T) {
	t.Parallel()
	options := func(disk vfs.FS) Options {
		o := guarding(t, disk)
		o.Vital, o.Cache = append(o.Vital, "\x01gone"), nil // with room for all of it in one volume
		return o
	}
	sound := vfs.NewCrashableMem()
	f, err := Open("/data", options(sound))
	check(t, err)
	kv := f.State.(*diskKV)
	var pages, last Batch
	for n := range uint64(400) {
		pages.Set(fmt.Appendf(nil, "\x10%03d", n), noise(n, 200))
	}
	check(t, errors.Join(kv.Write(&pages), raise(kv, "\x01vital", 1), raise(kv, "\x01gone")))
	changed := int(kv.volumes.end().offset)
	last.Delete([]byte("\x01gone"))
	check(t, errors.Join(raise(kv, "\x01vital", 2), kv.Write(&last), kv.Sync(), kv.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	flushed := int(kv.volumes.end().offset)
	check(t, errors.Join(raise(kv, "\x10a"), raise(kv, "\x10b"), raise(kv, "\x10c"), f.Close(), syncDir(sound, statePath)))

	table, volume := lastFile(t, sound, ".sst"), lastFile(t, sound, volumeSuffix)
	size, o := len(contentOf(t, sound, table)), options(sound)
	defer o.fillIn()()
	var middle int // the start of a block, since Pebble takes long to find a bad bit further on
	check(t, useTable(o, table, func(r *sstable.Reader) error {
		layout, err := r.Layout()
		check(t, err)
		middle = int(layout.Data[len(layout.Data)/2].Offset)
		return nil
	}))
	for at, spared := range map[int]bool{0: false, middle: true, size - 20: false} {
		for _, lost := range [][2]int{{changed, flushed}, {changed, segmentSize}, {flushed, segmentSize}} {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			flip(t, disk, table, at)
			zero(t, disk, volume, lost[0], lost[1])
			state := salvageAndOpen(t, options(disk)).State
			vital, forgot := contents(t, state)["\x01vital"], has(t, state, KeyForgot)
			if forgot == spared || spared && (vital != "\x02" || has(t, state, "\x01gone") || !has(t, state, KeyGaps)) {
				t.Errorf("byte %d of %d, and %v: it has %q, and forgot is %v", at, size, lost, vital, forgot)
			}
		}
	}
}

// The end of the volume is lost with the deletion of a vital key, which a table has. That is repaired, and long after
// it the tables are lost.
func TestBatchesThatWereLostBeforeARepairCostNothingAtTheNext(t *testing.T) {
	t.Parallel()
	for _, lostAgain := range []bool{false, true} {
		disk := vfs.NewMem()
		o := guarding(t, disk)
		o.Vital = append(o.Vital, "\x01gone")
		loseBatches := func(f *Folder, first *Batch) {
			end := f.State.(*diskKV).volumes.end()
			check(t, errors.Join(f.State.Write(first), raise(f.State, "\x10a"), raise(f.State, "\x10b"), f.Close()))
			zero(t, disk, lastFile(t, disk, volumeSuffix), int(end.offset), segmentSize)
		}
		f, err := Open("/data", o)
		check(t, err)
		check(t, errors.Join(raise(f.State, "\x01vital", 1), raise(f.State, "\x01gone")))
		var b Batch
		b.Delete([]byte("\x01gone"))
		loseBatches(f, &b)

		f = salvageAndOpen(t, o)
		b.Reset()
		if b.Set([]byte("\x01vital"), []byte{2}); lostAgain {
			loseBatches(f, &b)
		} else {
			check(t, errors.Join(f.State.Write(&b), f.State.Sync(), f.Close()))
		}
		spoilFooters(t, disk)
		state := salvageAndOpen(t, o).State
		if found, forgot := contents(t, state), has(t, state, KeyForgot); forgot != lostAgain || !forgot && (found["\x01vital"] != "\x02" || has(t, state, "\x01gone")) {
			t.Errorf("lost again %v: it has %q, and forgot is %v", lostAgain, found, forgot)
		}
	}
}
