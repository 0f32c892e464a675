package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheLastSyncsOfTheLogOfBlocksOutlastItsEndReadingAsZeros(t *testing.T) {
	t.Parallel()
	loseLastSyncs(t, 4, leastCopied/copiedSyncs)
	loseLastSyncs(t, 2*copiedSyncs, 100)
}

func loseLastSyncs(t *testing.T, lost uint64, size int) {
	for syncs := lost + 1; syncs < 3*copiedSyncs; syncs++ {
		live := vfs.NewCrashableMem()
		f, err := Open("/data", Options{FS: live})
		check(t, err)
		l := f.Blocks.(*segmentLog)
		var from uint64
		for key := range syncs {
			if key == syncs-lost {
				from = l.last.size
			}
			l.Note(key)
			check(t, errors.Join(l.Append(key, noise(key, size+int(key%5))), l.Sync()))
		}
		check(t, l.Append(syncs, noise(syncs, 100))) // never synced, so it must not come back
		disk := live.CrashClone(vfs.CrashCloneCfg{})
		check(t, f.Close())
		path := segmentPath(l.dir, 1)
		content, err := readFile(disk, path)
		clear(content[from:])
		check(t, errors.Join(err, writeFile(disk, path, content)))

		o := Options{FS: disk, Genuine: anyRecord}
		_, err = Salvage("/data", o, func(Facts) uint64 { return 0 })
		check(t, err)
		f, err = Open("/data", o)
		check(t, err)
		var keys []uint64
		check(t, f.Blocks.Read(0, func(key uint64, _ []byte) bool {
			keys = append(keys, key)
			return true
		}))
		if !slices.Equal(keys, upTo(syncs)) {
			t.Errorf("after %d syncs it has %v", syncs, keys)
		}
		check(t, f.Close())
	}
}

func TestASalvagedLogOfBlocksHasSecondCopies(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	o := Options{FS: disk, Genuine: anyRecord}
	f, err := Open("/data", o)
	check(t, err)
	f.Blocks.Note(1)
	check(t, errors.Join(f.Blocks.Append(1, recordFor(1)), f.Close()))
	for range 2 {
		zero(t, disk, segmentPath(blocksPath, 1), int(segmentHeaderSize), segmentSize)
		_, err = Salvage("/data", o, func(Facts) uint64 { return 0 })
		check(t, err)
	}
	if keys, err := keysIn(salvageAndOpen(t, o).Blocks); len(keys) != 1 || err != nil {
		t.Errorf("it has %v, %v", keys, err)
	}
}
