package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/sched"
)

// Every round waits for a sync of the log of blocks. So a small one syncs the records and the mark at once, though
// the mark may then reach the disk alone. A start must tell that from damage, which is what the mark is for.
//
// The mark's file also gets the second copy of the records, over bytes that are known, and the mark says what those were.
// A power loss leaves each sector either as it was or as it was written, and damage doesn't bring back what it was. So:
//
//   - If a sector of the copy is as it was, the sync never ended, and nothing rests on it. The mark goes back.
//   - Otherwise the mark stands. If the log lacks the records, the copy has them, unless it is damaged. Then they count as lost.
//
// Damage to this evidence only makes the mark stand. See models/sync.pml and journal/one-sync-deep.md.

// sectorSize is the least that a disk writes whole.
const sectorSize = 512

// overlap is what a mark says of a sync that it didn't wait for. It fills the sector that the mark's stamps begin.
type overlap struct {
	Stamps, Before [stampsSize]byte // the mark's, and those of the last sync
	Records        uint32           // their checksum
	At             uint32           // where their copy begins in the mark's file
	Were           [87]uint32       // the checksums that its sectors had
	_              [4]byte
	Sum            uint32 // of all before it
}

// maxOverlapped is in bytes of records. Beside a larger sync, the second wait counts for little.
const maxOverlapped = len(overlap{}.Were) * sectorSize

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func (o *overlap) encode() []byte {
	sector, _ := binary.Append(nil, binary.LittleEndian, o) // its size is fixed
	body := sector[:sectorSize-crc32.Size]
	return binary.LittleEndian.AppendUint32(body, checksum(body))
}

func decodeOverlap(sector []byte) (o overlap, sound bool) {
	_, err := binary.Decode(sector, binary.LittleEndian, &o)
	return o, err == nil && o.Sum == checksum(sector[:sectorSize-crc32.Size])
}

// extents returns how far the log went before the sync, and after it.
func (o *overlap) extents() (from, to extent) {
	size := stampSize(3)
	_ = parseStamp(o.Before[:size], markFile, &from.first, &from.last, &from.size) // Sum covers both
	_ = parseStamp(o.Stamps[:size], markFile, &to.first, &to.last, &to.size)
	return from, to
}

// planOverlap returns nil if the next sync must wait for the records before it writes the mark.
func (l *segmentLog) planOverlap() *overlap {
	records := l.copies.fresh
	if uint64(len(records)) != l.last.size-l.synced.size || len(records) > maxOverlapped {
		return nil
	}
	at := l.copies.place()
	were := make([]byte, len(records)+-len(records)&(sectorSize-1))
	if n, _ := l.mark.ReadAt(were, int64(at)); n < len(were) { // the file is still growing, or the write must mend it
		return nil
	}
	o := &overlap{Before: l.stamps(), Records: checksum(records), At: uint32(at)}
	for i := range len(were) / sectorSize {
		was, rest := were[i*sectorSize:][:sectorSize], records[i*sectorSize:]
		blank := bytes.Count(was, was[:1]) == sectorSize // damage could bring that back
		if o.Were[i] = checksum(was); blank || len(rest) >= sectorSize && o.Were[i] == checksum(rest[:sectorSize]) {
			return nil
		}
	}
	return o
}

// syncAtOnce is syncLast with all fsyncs side by side. The stamps are written last, since a crash of the process keeps
// the writes in order.
func (l *segmentLog) syncAtOnce(o *overlap) error {
	if err := l.writeEnd(); err != nil {
		return err
	}
	before := l.synced
	l.synced = l.last
	l.updateBounds()
	o.Stamps = l.stamps()
	next := spare(slices.Concat(o.encode(), l.copies.fresh))
	if err := l.copies.write(&l.mark); err != nil {
		return err
	}
	if err := l.mark.writeTwice(next[:sectorSize:sectorSize]); err != nil {
		return err
	}
	syncs := []func() error{func() error { return l.syncer.SyncData(l.file) }, l.mark.sync}
	if l.seal != nil {
		syncs = append(syncs, func() error { l.seal.stirBeside(before, next); return nil })
	}
	records, mark := l.syncer.Spent(), l.mark.syncer.Spent()
	err := sched.Together(syncs...)
	l.spentAtOnce.Add(int64(min(l.syncer.Spent()-records, l.mark.syncer.Spent()-mark)))
	if err == nil && l.seal != nil {
		l.seal.movedOn(l.last)
	}
	l.overlapped = true
	return err
}

// settleOverlap leaves a log as if its last sync had waited for the records. What is damaged it leaves for the caller to find.
func settleOverlap(files vfs.FS, dir string) error {
	if !keepsCopies(dir) {
		return nil
	}
	content, _ := readFile(files, filepath.Join(dir, markFile))
	o, found := findOverlap(files, dir, content)
	if !found {
		return nil
	}
	from, to := o.extents()
	copied, size := content[min(int(o.At), len(content)):], int(to.size-from.size)
	stamps := o.Before
	if !o.cutShort(copied, size) {
		stamps = o.Stamps
		whole, err := o.rewriteRecords(files, segmentPath(dir, to.last), int(from.size), size, copied)
		if !whole {
			return err
		}
	}
	return rewriteMark(files, filepath.Join(dir, markFile), stamps[:])
}

func rewriteMark(files vfs.FS, path string, stamps []byte) error {
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer release(file)
	m := mark{File: file}
	if err := m.writeTwice(stamps); err != nil {
		return err
	}
	return m.sync()
}

// findOverlap returns the one that goes with the stamps in force. The mark's other sector may be from another write.
func findOverlap(files vfs.FS, dir string, content []byte) (overlap, bool) {
	for _, at := range []int{0, pageSize} {
		if o, sound := decodeOverlap(content[min(at, len(content)):]); sound {
			synced, _, _ := readMark(Options{FS: files}, dir)
			if _, to := o.extents(); to == synced {
				return o, true
			}
		}
	}
	return overlap{}, false
}

// cutShort reports whether a sector of the copy is as it was.
func (o *overlap) cutShort(copied []byte, size int) bool {
	for i := 0; i*sectorSize < size && (i+1)*sectorSize <= len(copied); i++ {
		if checksum(copied[i*sectorSize:][:sectorSize]) == o.Were[i] {
			return true
		}
	}
	return false
}

func (o *overlap) areRecords(b []byte, size int) bool {
	return len(b) >= size && checksum(b[:size]) == o.Records
}

// rewriteRecords makes the sync's records durable in their segment, if either place has them whole. Even the segment's
// own may be only in the kernel's cache.
func (o *overlap) rewriteRecords(files vfs.FS, path string, at, size int, copied []byte) (whole bool, _ error) {
	if _, err := files.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	defer release(file)
	content, err := io.ReadAll(file)
	if err != nil {
		return false, unlessDamage(err)
	}
	earlier := content[min(int(segmentHeaderSize), len(content)):min(at, len(content))]
	if sound, _ := scanSound(earlier, func(uint64, []byte, bool) error { return nil }, false); segmentHeaderSize+sound < uint64(at) {
		return false, nil // the salvage takes all the copies, in order
	}
	places := [][]byte{content[at:], copied}
	i := slices.IndexFunc(places, func(b []byte) bool { return o.areRecords(b, size) })
	if i < 0 {
		return false, nil
	}
	if _, err := file.WriteAt(places[i][:size], int64(at)); err != nil {
		return false, err
	}
	err = file.SyncData()
	return err == nil, err
}
