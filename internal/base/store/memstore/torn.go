package memstore

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/store"
)

const (
	sectorSize = 512
	// tornBytes is how much the records of a torn sync take. The real log syncs that much together with its mark.
	tornBytes = 4 << 10
)

// TearBlocks cuts the power in the middle of a sync of the log of blocks. The real log makes that sync, and any of
// the sectors that it writes may have reached the disk. The real store decides what is left, and must find no damage.
func (d *Disk) TearBlocks(rng Rand) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.blocks
	if l.unsynced == 0 || l.unsynced > tornBytes/32 {
		return nil
	}
	synced := len(l.records) - l.unsynced
	files, err := l.tornCopy(rng)
	if err != nil {
		return err
	}
	told, err := l.keepSalvaged(files)
	if err == nil && (told.Get(store.Gaps) != nil || told.Get(store.Forgot) != nil || len(l.records) < synced) {
		return errors.New("a power loss alone has damaged the log of blocks")
	}
	return err
}

func (l *log) tornCopy(rng Rand) (*vfs.MemFS, error) {
	live := vfs.NewCrashableMem()
	f, err := openUsed(live)
	if err != nil {
		return nil, err
	}
	var before *vfs.MemFS
	f.Blocks.Note(l.marked.Note)
	for place, r := range l.records {
		if place == len(l.records)-l.unsynced {
			err = errors.Join(err, f.Blocks.Sync())
			before = live.CrashClone(vfs.CrashCloneCfg{})
			f.Blocks.Note(l.bounds.Note)
		}
		data := binary.AppendUvarint(nil, uint64(place))
		for before != nil && len(data) < tornBytes/l.unsynced {
			data = append(data, byte(rng.IntN(256)))
		}
		err = errors.Join(err, f.Blocks.Append(r.key, data))
	}
	err = errors.Join(err, f.Blocks.Sync())
	for _, path := range []string{copiedSegment, copiedMark} {
		err = errors.Join(err, writeSome(rng, live, before, path))
	}
	return before, errors.Join(err, f.Close())
}

// writeSome gives a file none, some or all of the sectors of its later version.
func writeSome(rng Rand, later, disk vfs.FS, path string) error {
	written, laterErr := readFile(later, path)
	content, err := readFile(disk, path)
	if err := errors.Join(laterErr, err); err != nil {
		return err
	}
	content = append(content, make([]byte, len(written)-len(content))...)
	eighths, at := []int{0, 4, 7, 8}[rng.IntN(4)], 0
	for sector := range slices.Chunk(written, sectorSize) {
		if rng.IntN(8) < eighths {
			copy(content[at:], sector)
		}
		at += sectorSize
	}
	return writeFile(disk, path, content)
}

// openUsed opens an empty folder whose mark's file has its full size, as after a few seconds of use.
func openUsed(files vfs.FS) (*store.Folder, error) {
	f, err := store.Open(copyDir, store.Options{FS: files})
	if err != nil {
		return nil, err
	}
	if err := f.Close(); err != nil {
		return nil, err
	}
	mark, err := readFile(files, copiedMark)
	if err := errors.Join(err, writeFile(files, copiedMark, append(mark, make([]byte, 512<<10)...))); err != nil {
		return nil, err
	}
	return store.Open(copyDir, store.Options{FS: files})
}
