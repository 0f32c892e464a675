package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const smallSegment = 32 << 10

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newLog(t testing.TB, files vfs.FS) *segmentLog {
	t.Helper()
	check(t, createLog(files, "/log"))
	return reopenLog(t, files)
}

func reopenLog(t testing.TB, files vfs.FS) *segmentLog {
	t.Helper()
	l, err := openLog(files, "/log", smallSegment)
	check(t, err)
	return l
}

// recordFor gives each key its own length and content. One in five can be packed.
func recordFor(key uint64) []byte {
	record := bytes.Repeat(fmt.Appendf(nil, "%d,", key), int(key*7919%1500))
	if key%5 == 0 {
		return record
	}
	return noise(key, len(record))
}

func noise(seed uint64, size int) []byte {
	b, rng := make([]byte, size), rand.New(rand.NewPCG(seed, 0))
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

// keysOf reads a log whose records come from recordFor.
func keysOf(l Log, from uint64) (keys []uint64, err error) {
	var wrong error
	err = l.Read(from, func(key uint64, record []byte) bool {
		if keys = append(keys, key); !bytes.Equal(record, recordFor(key)) {
			wrong = fmt.Errorf("record %d has other content", key)
		}
		return true
	})
	return keys, errors.Join(err, wrong)
}

// fill appends and syncs the keys, and lets each full segment be sealed.
func fill(t testing.TB, l *segmentLog, keys ...uint64) {
	t.Helper()
	for _, key := range keys {
		check(t, l.Append(key, recordFor(key)))
		check(t, l.Sync())
		l.background.Wait()
	}
}

func upTo(n uint64) (keys []uint64) {
	for key := range n {
		keys = append(keys, key)
	}
	return keys
}

func gapless(keys []uint64) bool {
	return len(keys) == 0 || slices.IsSorted(keys) && keys[len(keys)-1]-keys[0] == uint64(len(keys)-1)
}

func contentOf(t testing.TB, files vfs.FS, path string) []byte {
	file, err := files.Open(path)
	check(t, err)
	defer release(file)
	content, err := io.ReadAll(file)
	check(t, err)
	return content
}

// Power is cut before a random disk operation, again and again on the same log.
func TestLogKeepsWhatWasSyncedThroughPowerLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		rng, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		check(t, createLog(disk, "/log"))
		var next, synced, pruned uint64
		for range 8 {
			var crashed atomic.Pointer[vfs.MemFS]
			var countdown atomic.Int64
			countdown.Store(1 << 40)
			torn := vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(101), RNG: rand.New(rand.NewPCG(rng.Uint64(), 0))}
			l := reopenLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if countdown.Add(-1) == 0 {
					crashed.Store(disk.CrashClone(torn))
				}
				return nil
			})))
			keys, err := keysOf(l, 0)
			check(t, err)
			if next = pruned; len(keys) > 0 {
				next = keys[len(keys)-1] + 1
			}
			if !gapless(keys) || next < synced || len(keys) > 0 && keys[0] > pruned {
				t.Fatalf("seed %d: synced up to %d and pruned below %d, but found %v", seed, synced, pruned, keys)
			}
			pruned = min(pruned, next)
			for countdown.Store(1 + rng.Int64N(150)); crashed.Load() == nil; l.background.Wait() {
				check(t, l.Append(next, recordFor(next)))
				switch next++; rng.IntN(10) {
				case 0:
					pruned = max(pruned, synced/2)
					check(t, l.Prune(pruned, 0))
				case 1, 2, 3:
					if check(t, l.Sync()); crashed.Load() == nil {
						synced = next
					}
				}
			}
			disk = crashed.Load()
		}
	}
}

func TestLogReportsDamage(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	l := newLog(t, sound)
	fill(t, l, upTo(43)...)
	last, end := segmentPath("/log", l.last.number), int(l.last.size)
	if l.last.number < 3 || end == int(segmentHeaderSize) {
		t.Fatal("the test needs three segments, with records in the last")
	}
	check(t, l.Close())

	flip := func(at int) func([]byte) []byte { return func(b []byte) []byte { b[at] ^= 1; return b } }
	cut := func(size int) func([]byte) []byte { return func(b []byte) []byte { return b[:size] } }
	for name, c := range map[string]struct {
		path string
		harm func([]byte) []byte // nil removes the file
	}{
		"first segment gone":       {segmentPath("/log", 1), nil},
		"middle segment gone":      {segmentPath("/log", 2), nil},
		"last segment gone":        {last, nil},
		"mark gone":                {"/log/" + markFile, nil},
		"bit in the mark":          {"/log/" + markFile, flip(3)},
		"bit in a header":          {segmentPath("/log", 2), flip(12)},
		"bit in a sealed record":   {segmentPath("/log", 2), flip(5000)},
		"bit in the newest record": {last, flip(end - 1)},
		"sealed segment cut":       {segmentPath("/log", 1), cut(5000)},
		"last segment cut":         {last, cut(end - 1)},
		"last segment emptied":     {last, cut(0)},
		"segment overwritten":      {segmentPath("/log", 2), func([]byte) []byte { return contentOf(t, sound, segmentPath("/log", 1)) }},
	} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		if c.harm == nil {
			check(t, disk.Remove(c.path))
		} else {
			check(t, writeFile(disk, c.path, c.harm(contentOf(t, disk, c.path))))
		}
		l, err := openLog(disk, "/log", smallSegment)
		if err == nil {
			_, err = keysOf(l, 0)
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// A sound record behind a torn one must not return when the gap is later filled exactly.
func TestLogErasesATornWrite(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	l := newLog(t, disk)
	fill(t, l, 1)
	torn := appendRecord(appendRecord(nil, 2, recordFor(2)), 3, recordFor(3))
	torn[20]++
	_, err := l.file.WriteAt(torn, int64(l.last.size))
	check(t, err)

	fill(t, reopenLog(t, disk), 2)
	if keys, err := keysOf(reopenLog(t, disk), 0); err != nil || !slices.Equal(keys, []uint64{1, 2}) {
		t.Fatalf("got %v, %v", keys, err)
	}
}

func TestLogFailureIsPermanent(t *testing.T) {
	t.Parallel()
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var armed atomic.Bool
		l := newLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && armed.Swap(false) {
				return syscall.ENOSPC
			}
			return nil
		})))
		armed.Store(true)
		check(t, l.Append(1, nil))
		for i, err := range []error{l.Sync(), l.Sync(), l.Append(2, nil), l.Close()} {
			if !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("operation %d after failure %d: got %v", i, kind, err)
			}
		}
	}
}

func TestLogDropsOnlyWhatItMay(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	l := newLog(t, disk)
	all := slices.Insert(upTo(100), 30, 1000) // keys need not rise
	fill(t, l, all...)

	check(t, l.Prune(90, 0))
	keys, err := keysOf(l, 0)
	check(t, err)
	if !slices.Contains(keys, 1000) || keys[0] == 0 || !slices.Equal(keys, all[len(all)-len(keys):]) {
		t.Fatalf("after Prune: %v", keys)
	}
	if keys, _ := keysOf(l, 98); !slices.Equal(keys, []uint64{1000, 98, 99}) {
		t.Fatalf("from 98: %v", keys)
	}
	check(t, l.Prune(math.MaxUint64, 2*smallSegment))
	check(t, l.Close())
	if names, _ := disk.List("/log"); len(names) != 3 {
		t.Fatalf("after Trim: %v", names)
	}
	if keys, err := keysOf(reopenLog(t, disk), 0); err != nil || !gapless(keys) || keys[len(keys)-1] != 99 {
		t.Fatalf("after reopening: %v, %v", keys, err)
	}
}

func TestLogIsReadBesideWrites(t *testing.T) {
	t.Parallel()
	l := newLog(t, vfs.NewMem())
	var appended atomic.Uint64
	var others sync.WaitGroup
	const total = 3000
	others.Go(func() {
		for before := uint64(0); before < total; before = appended.Load() {
			if keys, err := keysOf(l, before-min(before, 200)); err != nil || !gapless(keys) {
				t.Errorf("got %v, %v", keys, err)
			}
		}
	})
	for key := range uint64(total) {
		check(t, l.Append(key, recordFor(key)))
		if appended.Add(1); key%50 == 0 {
			check(t, l.Prune(key-min(key, 100), 0))
		}
		if keys, err := keysOf(l, key); key%97 == 0 && (err != nil || len(keys) != 1) {
			t.Errorf("the unsynced record %d: got %v, %v", key, keys, err)
		}
	}
	others.Wait()
	check(t, l.Close())
}

func TestLogSparesTheDisk(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	counts := map[errorfs.OpKind]int{}
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		counts[op.Kind]++
		return nil
	}))
	l := newLog(t, disk)
	clear(counts)
	for range 100 {
		check(t, l.Append(1, noise(1, 100)))
		check(t, l.Sync())
		check(t, l.Sync())
	}
	// The records and then the mark are written and synced once in each round, and zeros once, in five pages.
	if len(counts) != 2 || counts[errorfs.OpFileSyncData] != 200 || counts[errorfs.OpFileWriteAt] != 205 {
		t.Errorf("100 rounds took %v", counts)
	}
	fill(t, l, upTo(300)...)
	check(t, l.Close())
	clear(counts)
	l = reopenLog(t, disk)
	if reads := counts[errorfs.OpFileRead] + counts[errorfs.OpFileReadAt]; reads > len(l.sealed)+3 {
		t.Errorf("opening %d segments took %d reads", len(l.sealed)+1, reads)
	}
}

func TestLargeSyncsWriteEachByteOnce(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	l := newLog(t, disk)
	check(t, l.Append(1, noise(1, largeSync)))
	check(t, l.Sync())
	if size := len(contentOf(t, disk, segmentPath("/log", 1))); uint64(size) != l.last.size {
		t.Errorf("the file has %d bytes, and its records end at %d", size, l.last.size)
	}
}

func TestWhatRecordsOfOneSyncShareIsWrittenOnce(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	l := newLog(t, disk)
	want := []uint64{1, 2, 1, 2, 1, 2}
	for _, key := range want {
		check(t, l.Append(key, recordFor(key)))
	}
	check(t, l.Close())
	if once := len(recordFor(1)) + len(recordFor(2)); int(l.last.size) > once+200 {
		t.Errorf("three copies of %d bytes take %d", once, l.last.size)
	}
	l = reopenLog(t, disk)
	if keys, err := keysOf(l, 0); err != nil || !slices.Equal(keys, want) {
		t.Errorf("got %v, %v", keys, err)
	}
	visits := 0
	check(t, l.Read(2, func(uint64, []byte) bool { visits++; return visits < 2 }))
	if check(t, l.Close()); visits != 2 {
		t.Errorf("a read that stopped at its second record got %d", visits)
	}
	path := segmentPath("/log", 1)
	content := contentOf(t, disk, path)
	for at := int(segmentHeaderSize); at < int(l.last.size); at += 7 {
		changed := bytes.Clone(content)
		changed[at] ^= 0x80
		check(t, writeFile(disk, path, changed))
		if _, err := openLog(disk, "/log", segmentSize); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with byte %d changed: got %v", at, err)
		}
	}
}

func FuzzScanRecords(f *testing.F) {
	f.Add(append(appendRecord(appendRecord(nil, 1, nil), 2, []byte("two")), make([]byte, 20)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again []byte
		sound, err := scanRecords(bytes.NewReader(data), uint64(len(data)), func(key uint64, record []byte) bool {
			again = appendRecord(again, key, record)
			return true
		})
		if err != nil || !bytes.Equal(again, data[:sound]) {
			t.Fatalf("accepted %x as %x, %v", data[:sound], again, err)
		}
	})
}

func TestALaterLogFormatIsRefusedButNotCalledDamage(t *testing.T) {
	t.Parallel()
	for path, header := range map[string][]byte{segmentPath("/log", 1): stamp(1, 0, 0), "/log/" + markFile: stamp(1, 1, segmentHeaderSize)} {
		files := vfs.NewMem()
		check(t, createLog(files, "/log"))
		body := append([]byte{stampVersion + 1}, header[1:len(header)-4]...)
		check(t, writeFile(files, path, binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))))
		if _, err := openLog(files, "/log", smallSegment); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "has version 2") {
			t.Errorf("%s: got %v", path, err)
		}
	}
}

func TestLogForgetsOnlyTheOldestUnwrittenRecords(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	l := newLog(t, disk)
	fill(t, l, 1, 2)
	for _, key := range []uint64{3, 4, 6, 5, 7} {
		check(t, l.Append(key, recordFor(key)))
	}
	l.Forget(6)
	check(t, l.Close())
	keys, err := keysOf(reopenLog(t, disk), 0)
	if want := []uint64{1, 2, 6, 5, 7}; err != nil || !slices.Equal(keys, want) {
		t.Errorf("got %v, want %v: %v", keys, want, err)
	}
}
