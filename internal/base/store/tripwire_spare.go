package store

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spare is the [overlap] of a sync, and then its records. The tripwire beside the log gets it, and is synced with the log.
//
// A start may find a whole spare beside a log that ends just before it. Either the power failed when only the tripwire
// had reached the disk, or the sync ended, and then a copy was put back around the tripwire. No start can tell which, and
// none needs to: it gives the log those records, and then nothing is forgotten. See models/sync.pml.
type spare []byte

const spareSize = sectorSize + maxOverlapped

// restore appends the records to a log that ends just before them. They are lost if that log is damaged too.
func (s spare) restore(dir string) (lost bool, _ error) {
	o, sound := decodeOverlap(s)
	if !sound {
		return false, nil
	}
	from, to := o.extents()
	records, size := s[sectorSize:], int(to.size-from.size)
	synced, _, _ := readMark(Options{FS: vfs.Default}, dir)
	if synced.last != from.last || synced.size != from.size || !o.areRecords(records, size) {
		return false, nil
	}
	if synced.first != from.first { // no power loss undoes that
		return true, nil
	}
	if whole, err := o.rewriteRecords(vfs.Default, segmentPath(dir, to.last), int(from.size), size, records); !whole {
		return true, err
	}
	return false, rewriteMark(vfs.Default, filepath.Join(dir, markFile), o.Stamps[:])
}
