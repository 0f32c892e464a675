package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func anyRecord(uint64, []byte) bool { return true }

// salvaged is what is left of the log of blocks in /log.
type salvaged struct {
	keys   []uint64
	gaps   Bounds
	forgot bool
}

// salvage salvages the log in /log, which must be damaged.
func salvage(t *testing.T, disk *vfs.MemFS, genuine func(uint64, []byte) bool) (s salvaged) {
	t.Helper()
	if err := checkLog(disk, "/log"); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the log gives %v", err)
	}
	f, err := Open("/data", small(t, vfs.NewMem()))
	check(t, err)
	o := Options{FS: disk, Genuine: genuine, Own: func([]byte) bool { return false }}
	check(t, replaceLog(disk, "/log", func(to Log) error { return salvageBlocks(readRemains(o, "/log"), to, f.Facts, o) }))
	l := reopenLog(t, disk)
	keys, err := keysOf(l, 0)
	check(t, errors.Join(err, l.Close()))
	s = salvaged{keys, DecodeBounds(f.Facts.Get(Gaps)), f.Facts.Get(Forgot) != nil}
	check(t, f.Close())
	return s
}

// notedLog returns a closed log, in which the note is ten times the last key.
func notedLog(t *testing.T, records uint64) (disk *vfs.MemFS, last segment) {
	disk = vfs.NewCrashableMem()
	l := newLog(t, disk)
	for key := range records {
		l.Note(10 * key)
		fill(t, l, key)
	}
	check(t, l.Close())
	return disk, l.last
}

func TestAFlippedBitCostsTheLogOfBlocksOneRecordAtMost(t *testing.T) {
	t.Parallel()
	const records = 43
	sound, last := notedLog(t, records)
	places := map[string][]int{"/log/" + markFile: {0, 3, 12, 20, 28}}
	for number := uint64(1); number <= last.number; number++ {
		path, at := segmentPath("/log", number), int(segmentHeaderSize)
		places[path] = []int{0, 12}
		content := contentOf(t, sound, path)
		for startsWithRecord(content[at:]) {
			size, _ := scanRecords(bytes.NewReader(content[at:]), uint64(len(content)-at), func(uint64, []byte) bool { return false })
			places[path] = append(places[path], at, at+4, at+6, at+8, at+int(size)-1) // checksum, length, key and data
			at += int(size)
		}
	}
	for path, offsets := range places {
		for _, at := range offsets {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			flip(t, disk, path, at)
			if s := salvage(t, disk, anyRecord); len(s.keys) < records-1 || !slices.IsSorted(s.keys) || s.forgot || s.gaps != (Bounds{42, 420}) {
				t.Errorf("byte %d of %s leaves %+v", at, path, s)
			}
		}
	}
}

func TestLostFilesOfTheLogOfBlocks(t *testing.T) {
	t.Parallel()
	sound, last := notedLog(t, 43)
	for path, forgets := range map[string]bool{
		segmentPath("/log", 1): false, segmentPath("/log", 2): false, segmentPath("/log", last.number): false, "/log/" + markFile: false, "/log": true,
	} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		check(t, disk.RemoveAll(path))
		s := salvage(t, disk, anyRecord)
		if s.forgot != forgets || !forgets && s.gaps != (Bounds{42, 420}) || path != "/log" && len(s.keys) < 20 {
			t.Errorf("without %s: %+v", path, s)
		}
	}
}

// A run without a note is one of release 0.2.0, or a start that has yet to read the log.
func TestTheBoundsHoldOnlyForRecordsBeforeTheLastNote(t *testing.T) {
	t.Parallel()
	for bad, want := range map[uint64]string{3: "{9 50} false", 7: "{6 50} true", 9: "{8 50} true"} {
		disk, _ := notedLog(t, 6)
		l := reopenLog(t, disk)
		fill(t, l, 6, 7, 8, 9)
		check(t, l.Close())
		path := segmentPath("/log", 1)
		flip(t, disk, path, bytes.Index(contentOf(t, disk, path), recordFor(bad)))
		if s := salvage(t, disk, anyRecord); fmt.Sprint(s.gaps, s.forgot) != want || len(s.keys) < 7 {
			t.Errorf("with record %d bad: %+v", bad, s)
		}
	}
}

// After a crash between a sync and its mark, the mark is behind. The records beyond it count, and a torn one at the end is no damage.
func TestRecordsBeyondTheMarkRaiseTheBounds(t *testing.T) {
	t.Parallel()
	disk, last := notedLog(t, 6)
	path := segmentPath("/log", 1)
	content := appendRecord(appendRecord(contentOf(t, disk, path)[:last.size], 6, recordFor(6)), 7, recordFor(7))
	check(t, writeFile(disk, path, content[:len(content)-1]))
	flip(t, disk, path, bytes.Index(contentOf(t, disk, path), recordFor(3)))
	if s := salvage(t, disk, anyRecord); s.forgot || s.gaps != (Bounds{6, 50}) || !slices.Equal(s.keys, []uint64{0, 1, 2, 4, 5, 6}) {
		t.Errorf("got %+v", s)
	}
}

func TestRecordsInsideADamagedOneAreNotBelieved(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	l := newLog(t, disk)
	l.Note(1)
	madeUp := appendRecord(appendRecord(noise(1, maxPack), 1, []byte("forged")), 1<<40, recordFor(1<<40))
	check(t, errors.Join(l.Append(1, madeUp), l.Sync()))
	fill(t, l, 2)
	check(t, l.Close())
	flip(t, disk, segmentPath("/log", 1), 100)
	s := salvage(t, disk, func(key uint64, record []byte) bool { return bytes.Equal(record, recordFor(key)) })
	if !slices.Equal(s.keys, []uint64{2}) || s.gaps != (Bounds{2, 1}) {
		t.Errorf("got %+v", s)
	}
}

func TestALostSectorOfTheMarkCostsNothing(t *testing.T) {
	t.Parallel()
	disk, _ := notedLog(t, 43)
	content := contentOf(t, disk, "/log/"+markFile)
	clear(content[:min(pageSize, len(content))])
	check(t, writeFile(disk, "/log/"+markFile, content))
	if s := salvage(t, disk, anyRecord); s.forgot || s.gaps != (Bounds{42, 420}) || len(s.keys) != 43 {
		t.Errorf("got %+v", s)
	}
}
