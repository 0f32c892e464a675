package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// After each sync the power goes, and the mark's file is lost. So is the last sync's record, in each way, or it is not.
func TestALogWithoutItsMarkIsBoundedOnlyIfItsEndIsWhole(t *testing.T) {
	t.Parallel()
	live := vfs.NewCrashableMem()
	l := newLog(t, live)
	bounded := 0
	for key := range uint64(43) {
		before := l.last
		l.Note(10 * key)
		fill(t, l, key)
		l.background.Wait()
		check(t, l.write(l.spill))
		path := segmentPath("/log", before.number)
		for name, harm := range map[string]func(*vfs.MemFS){
			"none":    func(*vfs.MemFS) {},
			"restart": func(disk *vfs.MemFS) { check(t, reopenLog(t, disk).Close()) },
			"zeros":   func(disk *vfs.MemFS) { zero(t, disk, path, int(before.size), segmentSize) },
			"cut":     func(disk *vfs.MemFS) { check(t, writeFile(disk, path, contentOf(t, disk, path)[:before.size])) },
			"gone":    func(disk *vfs.MemFS) { check(t, disk.Remove(path)) },
		} {
			disk := live.CrashClone(vfs.CrashCloneCfg{})
			harm(disk)
			check(t, disk.Remove("/log/"+markFile))
			s, whole := salvage(t, disk, anyRecord), name == "none" || name == "restart"
			// A later segment's stamp bounds what is lost before it.
			if !s.forgot && (!whole && l.last.number == before.number || s.gaps != Bounds{key, 10 * key}) || whole && s.forgot {
				t.Errorf("%s after record %d: %+v", name, key, s)
			}
			if !s.forgot {
				bounded++
			}
		}
	}
	if check(t, l.Close()); bounded < 60 || l.last.number < 3 {
		t.Errorf("%d were bounded, in %d segments", bounded, l.last.number)
	}
}

// A healthy group's history is like this. The process is killed, so what it has written stays.
func TestALogThatHasSyncedNoRecordHasAnEnd(t *testing.T) {
	t.Parallel()
	for _, flushed := range []bool{false, true} {
		live := vfs.NewCrashableMem()
		l := newLog(t, live)
		l.Note(0)
		check(t, l.Sync())
		kept := 0
		if flushed {
			check(t, errors.Join(l.Append(1, recordFor(1)), l.write(l.spill)))
			kept = 100
		}
		disk := live.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(1, 1))})
		check(t, errors.Join(l.Close(), disk.Remove("/log/"+markFile)))
		if s := salvage(t, disk, anyRecord); s.forgot {
			t.Errorf("flushed %v: %+v", flushed, s)
		}
	}
}

func TestADamagedRecordDoesNotHideTheEnd(t *testing.T) {
	t.Parallel()
	sound, last := notedLog(t, 3)
	path := segmentPath("/log", last.number)
	content, bounded := contentOf(t, sound, path), 0
	for start := segmentHeaderSize; start < last.size; start += recordSize(content[start:]) {
		for _, at := range []uint64{0, 4, 8, recordHeaderSize, recordSize(content[start:]) - 1} {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			flip(t, disk, path, int(start+at))
			check(t, disk.Remove("/log/"+markFile))
			if s, inLength := salvage(t, disk, anyRecord), at == 4; s.forgot != inLength || !s.forgot && s.gaps != (Bounds{2, 20}) {
				t.Errorf("byte %d of the record at %d: %+v", at, start, s)
			}
		}
		bounded++
	}
	if bounded < 2 {
		t.Errorf("the last segment has %d records", bounded)
	}
}

// A liar's block holds a stamp that names its own place, and all after that is zeroed.
func TestAStampWithinARecordIsNoEnd(t *testing.T) {
	t.Parallel()
	disk, last := notedLog(t, 1)
	l := reopenLog(t, disk)
	l.packer.off = true
	l.Note(50)
	at := last.size + recordHeaderSize
	check(t, errors.Join(l.Append(5, append(stamp(1, last.number, at, 0, 0), "the rest"...)), l.Close()))
	zero(t, disk, segmentPath("/log", last.number), int(at+endSize), segmentSize)
	check(t, disk.Remove("/log/"+markFile))
	if s := salvage(t, disk, anyRecord); !s.forgot {
		t.Errorf("got %+v", s)
	}
}
