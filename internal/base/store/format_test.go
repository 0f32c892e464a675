package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"unicode"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quorate/internal/lab/knownbug"
)

const blocksMark = blocksPath + "/" + markFile

func salvageAndOpen(t *testing.T, o Options) *Folder {
	t.Helper()
	_, err := Salvage("/data", o, func(Facts) uint64 { return 0 })
	check(t, err)
	f, err := Open("/data", o)
	check(t, err)
	t.Cleanup(func() { check(t, f.Close()) })
	return f
}

func zero(t *testing.T, disk *vfs.MemFS, path string, from, to int) {
	content := contentOf(t, disk, path)
	clear(content[from:min(to, len(content))])
	check(t, writeFile(disk, path, content))
}

// afterFormat2 returns a folder that this program has used, and after it one of format 2, which has synced block 2 and
// changed a vital key. It has left the mark's second sector and [keyGuarded] as they were. Block 2 begins at tail.
func afterFormat2(t *testing.T) (disk *vfs.MemFS, tail int) {
	disk = vfs.NewCrashableMem()
	var before []byte
	for key := range uint64(3) {
		o := checking(t, disk)
		if key == 2 {
			before = contentOf(t, disk, blocksMark)
		}
		f, err := Open("/data", o)
		check(t, err)
		tail = int(f.Blocks.(*segmentLog).last.size)
		f.Blocks.Note(key)
		check(t, errors.Join(f.Blocks.Append(key, recordFor(key)), f.Blocks.Sync(), raise(f.State, "\x00"+string(earlierHalt), byte(key)), raise(f.State, "\x10a")))
		if kv := f.State.(*diskKV); key < 2 {
			check(t, errors.Join(kv.db.Set([]byte(keyGuarded), nil, pebble.NoSync), kv.flushIndex()))
		}
		left := disk.CrashClone(vfs.CrashCloneCfg{})
		check(t, f.Close())
		disk = left
	}
	check(t, writeFile(disk, blocksMark, slices.Concat(contentOf(t, disk, blocksMark)[:pageSize], before[min(pageSize, len(before)):])))
	zero(t, disk, blocksMark, stampsSize, pageSize) // programs of that time wrote no overlap
	zero(t, disk, blocksMark, pageSize+stampsSize, 2*pageSize)
	makeEarlier(t, disk, "/data", 2)
	return disk, tail
}

// The power goes before each step of the first start, and then the damage comes.
func TestNothingThatFormat2LeftStaleIsBelieved(t *testing.T) {
	t.Parallel()
	live, tail := afterFormat2(t)
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	rng := rand.New(rand.NewPCG(1, 1))
	f, err := Open("/data", checking(t, errorfs.Wrap(live, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, live.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(3) * 50, RNG: rng}))
		}
		return nil
	}))))
	check(t, err)
	check(t, f.Close())
	if format := string(contentOf(t, live, "/data/current/FORMAT")); format != fmt.Sprintf(formatText+formatText, 4, 4) {
		t.Errorf("a program of format 2 would still open it: %s", format)
	}
	for i, cut := range append(cuts, live) {
		check(t, settleSwap(cut, "/data/current")) // so that the damage hits the disk that the next start uses
		disk := cut.CrashClone(vfs.CrashCloneCfg{})
		zero(t, disk, blocksMark, 0, pageSize)
		zero(t, disk, segmentPath(blocksPath, 1), tail, segmentSize)
		facts := salvageAndOpen(t, checking(t, disk)).Facts
		if gaps := facts.Get(Gaps); facts.Get(Forgot) == nil && DecodeBounds(gaps).Note != 2 {
			t.Errorf("cut %d: block 2 is lost, and the bounds are %v", i, DecodeBounds(gaps))
		}

		disk = cut.CrashClone(vfs.CrashCloneCfg{})
		path := lastFile(t, disk, volumeSuffix)
		zero(t, disk, path, len(contentOf(t, disk, path))-60, segmentSize)
		facts = salvageAndOpen(t, checking(t, disk)).Facts
		if vital := string(facts.Get(earlierHalt)); facts.Get(Forgot) == nil && vital != "\x02" {
			t.Errorf("cut %d: the vital key has gone back to %q unnoticed", i, vital)
		}
	}
}

// A start counts the records that a crash left beyond the mark, before the owner has made a note.
func TestTheMarksSecondSectorFollowsARunWithoutANote(t *testing.T) {
	t.Parallel()
	disk, last := notedLog(t, 3)
	l := reopenLog(t, disk)
	fill(t, l, 3)
	check(t, l.Close())
	zero(t, disk, "/log/"+markFile, 0, pageSize)
	zero(t, disk, segmentPath("/log", last.number), int(last.size), segmentSize)
	if s := salvage(t, disk, anyRecord); !s.forgot {
		t.Errorf("got %+v", s)
	}
}

// withoutEnd returns a folder of [afterFormat2] whose log has no end stamp, since such a program writes none.
func withoutEnd(t *testing.T) (disk *vfs.MemFS, tail int) {
	disk, tail = afterFormat2(t)
	path := segmentPath(blocksPath, 1)
	zero(t, disk, path, len(bytes.TrimRight(contentOf(t, disk, path), "\x00"))-8, segmentSize)
	return disk, tail
}

func TestTheFirstStartOnFormat2OutlivesAFlippedBitInTheMark(t *testing.T) {
	t.Parallel()
	sound, _ := withoutEnd(t)
	for at := range stampSize(3) + 1 {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		if at < stampSize(3) {
			flip(t, disk, blocksMark, at)
		} else {
			zero(t, disk, blocksMark, 0, 20)
		}
		facts := salvageAndOpen(t, checking(t, disk)).Facts
		if gaps := facts.Get(Gaps); facts.Get(Forgot) != nil || DecodeBounds(gaps) != (Bounds{2, 2}) {
			t.Errorf("byte %d: it has forgotten, or its bounds are %v", at, DecodeBounds(gaps))
		}
	}
}

// Release 0.2.0 has synced block 2 without moving the second stamp. That block is lost, and the first stamp is damaged:
// in any one byte, or so that it has the second's very numbers.
func TestADamagedFirstStampDoesNotVouchForAStaleSecond(t *testing.T) {
	t.Parallel()
	sound, tail := withoutEnd(t)
	zero(t, sound, segmentPath(blocksPath, 1), tail, segmentSize)
	mark := contentOf(t, sound, blocksMark)
	first, stale := mark[:stampSize(3)], mark[pageSize:]
	for at := range len(first) + 1 {
		disk, damaged := sound.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(first)
		if at == len(first) {
			copy(damaged, stale[:len(first)-4])
		} else if damaged[at] = stale[at]; first[at] == stale[at] {
			damaged[at] ^= 1
		}
		check(t, writeFile(disk, blocksMark, slices.Concat(damaged, stale[len(first):])))
		if salvageAndOpen(t, checking(t, disk)).Facts.Get(Forgot) == nil {
			t.Errorf("byte %d: block 2 is lost unnoticed", at)
		}
	}
}

// The folder is the same as one that had a block 3, and has lost that too.
func TestTheFirstStartOnFormat2OutlivesTheLossOfTheMark(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it has forgotten")
	disk, _ := withoutEnd(t)
	zero(t, disk, blocksMark, 0, pageSize)
	if salvageAndOpen(t, checking(t, disk)).Facts.Get(Forgot) != nil {
		t.Error("it has forgotten")
	}
}

// The lost batches could as well have changed the vital key, and such a program would have put that in no table.
func TestTheFirstStartOnFormat2OutlivesLostBatches(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it has forgotten")
	disk, _ := afterFormat2(t)
	var b Batch
	b.Set([]byte("\x10b"), nil)
	f, err := Open("/data", checking(t, disk))
	check(t, err)
	end := f.State.(*diskKV).volumes.end()
	check(t, errors.Join(f.State.Write(&b), f.State.Write(&b), f.Close(), writeFormat(disk, "/data/current", formatVolumes)))
	zero(t, disk, lastFile(t, disk, volumeSuffix), int(end.offset), segmentSize)
	if salvageAndOpen(t, checking(t, disk)).Facts.Get(Forgot) != nil {
		t.Error("it has forgotten")
	}
}

func TestNoFlippedBitPassesForALaterFormat(t *testing.T) {
	t.Parallel()
	const path = "/data/current/FORMAT"
	sound, want := agedFolder(t)
	for at, char := range contentOf(t, sound, path) {
		for bit := 0; bit < 8 && unicode.IsDigit(rune(char)); bit++ {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			text := contentOf(t, disk, path)
			text[at] ^= 1 << bit
			check(t, writeFile(disk, path, text))
			wantSalvaged(t, string(text), disk, want, false)
		}
	}
}

func TestALaterFormatIsRefusedWhateverBitOfItsRepeatFlips(t *testing.T) {
	t.Parallel()
	disk, _ := agedFolder(t)
	for _, repeated := range []int{5, 0, 6, 7} {
		check(t, writeFile(disk, "/data/current/FORMAT", fmt.Appendf(nil, formatText+formatText, 5, repeated)))
		if _, err := startSalvaged(t, disk); err == nil || errors.Is(err, ErrCorrupt) {
			t.Errorf("5 and %d: got %v", repeated, err)
		}
	}
}
