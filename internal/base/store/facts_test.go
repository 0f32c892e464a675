package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// raise sets a key durably.
func raise(state KV, key string, value ...byte) error {
	var b Batch
	b.Set([]byte(key), value)
	return errors.Join(state.Write(&b), state.Sync())
}

// A fact changes between two runs of small batches, and the power goes. Then any stretch of the volume is lost, or
// all of it, with or without the tables.
func TestNoDamageToTheStateTouchesAFact(t *testing.T) {
	t.Parallel()
	live := vfs.NewCrashableMem()
	f, err := Open("/data", checking(t, live))
	check(t, err)
	for _, changes := range []Changes{{Era: []byte("old"), "gone": {}}, {Era: []byte("new"), "gone": nil}} {
		check(t, errors.Join(f.State.(*diskKV).flushIndex(), f.Facts.Put(changes)))
		for n := range 20 {
			check(t, raise(f.State, fmt.Sprintf("\x10%s%d", changes[Era], n), noise(1, 20)...))
		}
	}
	sound := live.CrashClone(vfs.CrashCloneCfg{})
	check(t, f.Close())

	path := lastFile(t, sound, volumeSuffix)
	for at := -100; at < len(contentOf(t, sound, path)); at += 100 {
		for _, andTables := range []bool{false, true} {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			if at < 0 && !andTables {
				check(t, disk.Remove(path))
			} else {
				zero(t, disk, path, max(at, 0), at+512)
			}
			if andTables {
				spoilFooters(t, disk)
			}
			f := salvageAndOpen(t, checking(t, disk))
			if string(f.Facts.Get(Era)) != "new" || f.Facts.Get("gone") != nil || f.Facts.Get(Forgot) != nil ||
				len(contents(t, f.State)) < 40 && f.Facts.Get(Suspect) == nil {
				t.Errorf("zeros at %d, tables %t: the facts are %q", at, andTables, *f.Facts.(*superblock).facts.Load())
			}
		}
	}
}

const earlierHalt Fact = "replica/halt"

// Release 0.4.0 put each change of a fact in the tables, and said so. Then the end of the volume is lost.
func TestTheFactsOfFormat3AreLiftedPastLostBatches(t *testing.T) {
	t.Parallel()
	for _, guarded := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		f, err := Open("/data", checking(t, disk))
		check(t, err)
		kv := f.State.(*diskKV)
		if guarded {
			check(t, kv.db.Set([]byte(keyGuarded), nil, pebble.NoSync))
		}
		check(t, errors.Join(raise(kv, "\x00"+string(earlierHalt), 7), raise(kv, "\x00"+string(Gaps), 5, 4), kv.flushIndex()))
		end := kv.volumes.end()
		check(t, errors.Join(raise(kv, "\x10a"), raise(kv, "\x10b"), f.Close()))
		makeEarlier(t, disk, "/data", formatTwinMarks)
		zero(t, disk, lastFile(t, disk, volumeSuffix), int(end.offset), segmentSize)
		f = salvageAndOpen(t, checking(t, disk))
		if string(f.Facts.Get(earlierHalt)) != "\x07" || DecodeBounds(f.Facts.Get(Gaps)) != (Bounds{5, 4}) ||
			(f.Facts.Get(Forgot) == nil) != guarded || has(t, f.State, "\x00"+string(earlierHalt)) {
			t.Errorf("guarded %t: the facts are %q", guarded, *f.Facts.(*superblock).facts.Load())
		}
	}
}

func TestOnlyALedgerNodeOutlivesItsWholeSuperblock(t *testing.T) {
	t.Parallel()
	for _, owner := range []Owner{aSigner, aLedger} {
		o := Options{FS: folderOf(t, owner, formatVersion), Owner: owner}
		for _, name := range superFiles {
			check(t, o.FS.Remove("/data/current/"+name))
		}
		if owner == aLedger && !has(t, salvageAndOpen(t, o).State, "00/0") {
			t.Error("the ledger's state is gone")
		}
		if _, err := Salvage("/data", o, func(Facts) uint64 { return 0 }); errors.Is(err, ErrCorrupt) != (owner == aSigner) {
			t.Errorf("kind %d: %v", owner.Kind, err)
		}
	}
}

func TestAnOldBackupOverAnUpgradedFolderIsACopyWithNoEra(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	earlierFolder(t, vfs.Default, home+"/data")
	shell(t, home, "cp -a data backup")
	check(t, Convert(home+"/data", Options{}, KeepLogs, func(d Disk) error { return d.Facts.Put(Changes{Era: {1}}) }))
	shell(t, home, "cp -a backup/. data")
	if era, err := ReadFact(home+"/data", Era); era != nil || err != nil || !runOn(t, home+"/data") {
		t.Errorf("it passes for an original, or has the era %v (%v)", era, err)
	}
}

// The first rebuild leaves the torn batch in its volume, and gives its number to another.
func TestABatchThatWasTornBeforeARebuildIsNoDamageInTheNext(t *testing.T) {
	t.Parallel()
	for _, ownVolume := range []bool{false, true} {
		disk := vfs.NewMem()
		o := checking(t, disk)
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
			_, err := Salvage("/data", o, func(Facts) uint64 { return 0 })
			check(t, err)
			f, err := Open("/data", o)
			check(t, err)
			if !has(t, f.State, "\x01vital") || f.Facts.Get(Forgot) != nil || rebuild > 0 && !has(t, f.State, "\x01later") {
				t.Errorf("own volume %v: rebuild %d leaves %q, and forgot is %v", ownVolume, rebuild, contents(t, f.State), f.Facts.Get(Forgot) != nil)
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
