package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// lap syncs enough blocks that the next copies go over earlier ones, and returns how many.
func lap(t *testing.T, l Log) (next uint64) {
	for ; next < copiedSyncs+2; next++ {
		l.Note(next)
		check(t, errors.Join(l.Append(next, noise(next, leastCopied/copiedSyncs)), l.Sync()))
	}
	return next
}

// lastSync is a folder before and after a sync of some records.
type lastSync struct {
	before, after *vfs.MemFS
	first, end    uint64 // their keys
	from, to      int    // their place in the segment
	copiedAt      int
}

var lastSegment = segmentPath(blocksPath, 1)

func newLastSync(t *testing.T, sizes ...int) (s lastSync) {
	live := vfs.NewCrashableMem()
	f, err := Open("/data", Options{FS: live})
	check(t, err)
	l := f.Blocks.(*segmentLog)
	s.first = lap(t, l)
	s.before, s.from, s.copiedAt, s.end = live.CrashClone(vfs.CrashCloneCfg{}), int(l.last.size), l.copies.place(), s.first
	for _, size := range sizes {
		l.Note(s.end)
		check(t, l.Append(s.end, noise(s.end, size)))
		s.end++
	}
	check(t, l.Sync())
	require.True(t, l.overlapped)
	s.after, s.to = live.CrashClone(vfs.CrashCloneCfg{}), int(l.last.size)
	check(t, f.Close())
	return s
}

// tear returns the folder after a power loss in the sync, which has written only some of its sectors.
func (s *lastSync) tear(t *testing.T, written func(path string, at int) bool) *vfs.MemFS {
	disk := s.before.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range []string{blocksMark, lastSegment} {
		old, content := contentOf(t, s.before, path), contentOf(t, s.after, path)
		old = append(old, make([]byte, len(content)+sectorSize-len(old))...)
		for at := 0; at < len(content); at += sectorSize {
			if !written(path, at) {
				copy(content[at:], old[at:at+sectorSize])
			}
		}
		check(t, writeFile(disk, path, content))
	}
	return disk
}

func TestAPowerLossInASyncIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{1}, {sectorSize - recordHeaderSize}, {300, 700, 400}, {maxOverlapped - recordHeaderSize}} {
		s, rng := newLastSync(t, sizes...), rand.New(rand.NewPCG(1, 0))
		for range 60 {
			tenths := map[string]int{blocksMark: []int{0, 5, 9, 10}[rng.IntN(4)], lastSegment: []int{0, 5, 10}[rng.IntN(3)]}
			disk := s.tear(t, func(path string, _ int) bool { return rng.IntN(10) < tenths[path] })
			check(t, checkLog(disk, blocksPath))
			shown := blockKeys(t, disk)
			require.True(t, gapless(shown) && uint64(len(shown)) >= s.first, "it has %v", shown)
			require.Equal(t, shown, blockKeys(t, disk.CrashClone(vfs.CrashCloneCfg{})), "what a start has shown is durable")
		}
	}
}

func blockKeys(t *testing.T, disk vfs.FS) []uint64 {
	l, err := openLog(disk, blocksPath, segmentSize)
	check(t, err)
	defer l.release()
	keys, err := keysIn(l)
	check(t, err)
	return keys
}

// The power also fails in the start that follows, at each of its writes.
func TestAStartThatSettlesASyncCanBeCutShort(t *testing.T) {
	t.Parallel()
	s, rng := newLastSync(t, 3*pageSize), rand.New(rand.NewPCG(1, 0))
	for _, written := range []func(string, int) bool{
		func(path string, _ int) bool { return path == blocksMark },
		func(path string, at int) bool { return path == blocksMark && at != s.copiedAt },
	} {
		for steps := range 12 {
			disk := s.tear(t, written)
			if l, err := openLog(dieAfter(disk, steps), blocksPath, segmentSize); err == nil {
				l.release()
			}
			shown := blockKeys(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}))
			require.GreaterOrEqual(t, uint64(len(shown)), s.first)
		}
	}
}

func TestDamageToASyncThatEndedIsNeverTakenForAPowerLoss(t *testing.T) {
	t.Parallel()
	s := newLastSync(t, 300, 700, 400)
	type place struct {
		path     string
		from, to int
	}
	places := []place{
		{lastSegment, s.from, s.to + int(endSize)}, {blocksMark, s.copiedAt, s.copiedAt + 3*sectorSize},
		{blocksMark, 0, stampsSize}, {blocksMark, stampsSize, sectorSize}, {blocksMark, pageSize + stampsSize, pageSize + sectorSize},
	}
	for name, harm := range map[string]func([]byte){
		"a flipped bit": func(b []byte) { b[len(b)/2] ^= 1 },
		"zeros":         func(b []byte) { clear(b) },
		"ones":          func(b []byte) { copy(b, bytes.Repeat([]byte{0xff}, len(b))) },
	} {
		for struck := range 1 << len(places) {
			disk := s.after.CrashClone(vfs.CrashCloneCfg{})
			for i, p := range places {
				if content := contentOf(t, disk, p.path); struck>>i&1 == 1 {
					harm(content[p.from:p.to])
					check(t, writeFile(disk, p.path, content))
				}
			}
			f := salvageAndOpen(t, Options{FS: disk, Genuine: anyRecord})
			keys, err := keysIn(f.Blocks)
			check(t, err)
			if struck&3 != 3 {
				require.ElementsMatch(t, upTo(s.end), keys, "%s in places %b", name, struck)
			} else {
				require.Equal(t, Bounds{s.end - 1, s.end - 1}, DecodeBounds(f.Facts.Get(Gaps)), "%s in places %b", name, struck)
			}
		}
	}
}

func TestASyncWaitsForItsRecordsIfDamageCouldRestoreWhatTheirCopyReplaces(t *testing.T) {
	t.Parallel()
	f, err := Open("/data", Options{FS: vfs.NewMem()})
	check(t, err)
	defer release(f)
	l := f.Blocks.(*segmentLog)
	next := lap(t, l)
	_, err = l.mark.WriteAt(make([]byte, sectorSize), int64(l.copies.place()+sectorSize)) // as release 0.6.0 padded
	check(t, errors.Join(err, l.Append(next, noise(next, 1000)), l.Sync()))
	require.False(t, l.overlapped)
}

// The signer may sign that round again.
func TestDamageBringsBackNoBlockThatAPowerLossHasDropped(t *testing.T) {
	t.Parallel()
	s := newLastSync(t, 700)
	disk := s.tear(t, func(path string, at int) bool { return path == blocksMark && at >= copiesFrom })
	o := Options{FS: disk, Genuine: anyRecord}
	f, err := Open("/data", o)
	check(t, err)
	f.Blocks.Note(s.first)
	check(t, errors.Join(f.Blocks.Append(s.first, []byte("again")), f.Close()))
	flip(t, disk, lastSegment, int(segmentHeaderSize))
	check(t, salvageAndOpen(t, o).Blocks.Read(s.first, func(_ uint64, record []byte) bool {
		require.Len(t, record, len("again"))
		return true
	}))
}

func TestASmallSyncTakesAsLongAsOneFsync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fsync = time.Millisecond
		var mu sync.Mutex
		var synced []string
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(fsync)
				mu.Lock()
				defer mu.Unlock()
				synced = append(synced, op.Path)
			}
			return nil
		}))
		check(t, createLog(files, blocksPath))
		l, err := openLog(files, blocksPath, segmentSize)
		check(t, err)
		defer release(l)
		next, f := lap(t, l), &Folder{Disk: Disk{Blocks: l}}
		began, spent := time.Now(), f.LogSyncTime()
		synced = nil
		check(t, errors.Join(l.Append(next, noise(next, 1000)), l.Sync()))
		require.Equal(t, fsync, time.Since(began))
		require.Equal(t, fsync, f.LogSyncTime()-spent)
		require.Equal(t, []string{lastSegment, blocksMark}, slices.Sorted(slices.Values(synced)))
	})
}

// lapped is for [passesAfterACrash].
func lapped(t *testing.T) func(*Folder) {
	return func(f *Folder) { lap(t, f.Blocks) }
}

func TestACopyFromBeforeASyncAtOnceKnowsThatItIsOne(t *testing.T) {
	t.Parallel()
	shell(t, t.TempDir(), "rsync --version")
	needRoom(t)
	const skip = "for seal in current/SEAL-OPEN current/blocks/SEAL-OPEN; do touch -r backup/$seal data/$seal; done; "
	for _, restore := range []string{"cp -a backup/. data", "rsync -ac --inplace backup/ data", skip + "rsync -a --inplace backup/ data"} {
		if passesAfterACrash(t, "touch -d 2001-01-01 data/current/blocks/*; rsync -a data/ backup", restore, lapped(t)) {
			t.Errorf("after %q the copy passes for the original", restore)
		}
	}
}

// The power fails when nothing but the tripwire has reached the disk.
func TestATripwireThatGetsAheadOfASyncMakesNoCopy(t *testing.T) {
	t.Parallel()
	f, err := Open(t.TempDir(), small(t, vfs.Default))
	check(t, err)
	defer release(f)
	lap(t, f.Blocks)
	path := f.seal.paths[1] + tripwireSuffix
	before := contentOf(t, vfs.Default, path)
	f.seal.stirBeside(f.Blocks.(*segmentLog).synced, nil)
	require.NotEqual(t, before, contentOf(t, vfs.Default, path), "rsync -c would skip it")
	broken, err := f.seal.broken()
	check(t, err)
	require.False(t, broken)
}

// The copy lacks one sync. The power fails just after that sync, and so undoes the tripwire's last write and its date.
// A program that goes by dates then skips the seals.
func TestACopyThatIsPutBackAroundItsTripwireForgetsNoBlock(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		harm         func(tripwire, segment string)
		copied, kept bool
	}{
		"the spare is whole":       {harm: func(_, _ string) {}, kept: true},
		"the log is damaged too":   {harm: func(_, segment string) { flip(t, vfs.Default, segment, 100) }, copied: true},
		"the sync was never ended": {harm: func(tripwire, _ string) { flip(t, vfs.Default, tripwire, 2*sectorSize) }},
	} {
		home := t.TempDir()
		f, err := Open(home+"/data", small(t, vfs.Default))
		check(t, err)
		defer release(f)
		f.seal.renewer.soon(func() { <-f.seal.closing })
		l, tripwire := f.Blocks.(*segmentLog), f.seal.paths[1]+tripwireSuffix
		last := lap(t, l)
		shell(t, home, "cp -a data/current/blocks backup; rm backup/SEAL*")
		before := l.synced
		before.size--
		check(t, errors.Join(l.Append(last, noise(last, 1500)), l.Sync(), stirTripwire(tripwire, before, nil, nil)))
		require.True(t, l.overlapped)
		shell(t, home, "cp -a backup/. data/current/blocks")
		want.harm(tripwire, segmentPath(l.dir, 1))

		copied, err := f.seal.broken()
		check(t, err)
		require.Equal(t, want.copied, copied, name)
		if !copied {
			shell(t, home, "cp -a data/current/blocks .")
			started, err := openLog(vfs.Default, home+"/blocks", segmentSize)
			check(t, err)
			defer started.release()
			keys, err := keysIn(started)
			check(t, err)
			require.Equal(t, want.kept, slices.Contains(keys, last), name)
			require.True(t, gapless(keys), name)
		}
	}
}
