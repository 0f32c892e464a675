package store

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/sched"
)

const volumeSuffix = ".volume"

// A volume is a file of batches. Each has a stamp of its number, its size and its CRC-32C before it.
var batchHeaderSize = uint64(stampSize(3))

// position is the place after a batch. Batches and volumes count from 1.
type position struct{ batch, volume, offset uint64 }

func (p position) stamp() []byte { return stamp(p.batch, p.volume, p.offset) }

// after returns the position after the next batch.
func (p position) after(batch []byte) position {
	return position{p.batch + 1, p.volume, p.offset + batchHeaderSize + uint64(len(batch))}
}

// volumes are the files that a [diskKV] appends to. Only one caller appends at a time, and it waits
// for no fsync. Lock syncing before mu. No disk operation runs under mu.
type volumes struct {
	files   vfs.FS
	dir     string
	size    uint64 // a volume takes no more batches once it holds this much
	pins    pins
	bad     BadKeys
	readers [mostReaders]volumeReader // by number, wrapping around
	more    int                       // than leastReaders are in use

	syncing sync.Mutex
	synced  uint64 // batches
	mark    mark   // holds synced
	failure error  // of an fsync: another try could succeed though the data is lost

	mu      sync.Mutex
	last    position
	head    vfs.File   // the volume of last, if there is one
	left    []vfs.File // earlier ones that may be unsynced
	renamed bool       // so may the folder's list of names
}

// volumeReader keeps the volume open that it read last.
type volumeReader struct {
	sync.Mutex
	number uint64
	file   vfs.File
}

func openVolumes(files vfs.FS, dir string, cache *Cache) (_ *volumes, err error) {
	vs := &volumes{files: files, dir: dir, size: cache.volumeSize(), more: cache.readers}
	vs.mark, err = openMark(files, dir, &vs.synced)
	return vs, err
}

func (vs *volumes) path(number uint64) string {
	return filepath.Join(vs.dir, fmt.Sprintf("%010d%s", number, volumeSuffix))
}

func (vs *volumes) end() position {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return vs.last
}

// append adds a batch, and returns the position after it.
func (vs *volumes) append(batch []byte, rest func()) (at position, err error) {
	at, file := vs.last, vs.head
	if file == nil || at.offset >= vs.size {
		at.volume, at.offset = at.volume+1, 0
		if file, err = vs.files.Create(vs.path(at.volume), vfs.WriteCategoryUnspecified); err != nil {
			return at, err
		}
	}
	if err = writeBatch(file, at, batch, rest); err == nil {
		at = at.after(batch)
	}
	vs.advance(file, at)
	return at, err
}

func batchHeader(number uint64, batch []byte) []byte {
	return stamp(number, uint64(len(batch)), uint64(crc32.Checksum(batch, castagnoli)))
}

// parseBatchHeader reads the header with which b begins, if it does.
func parseBatchHeader(b []byte) (number, length, sum uint64, ok bool) {
	err := parseStamp(b[:min(uint64(len(b)), batchHeaderSize)], "", &number, &length, &sum)
	return number, length, sum, err == nil
}

func writeBatch(file vfs.File, at position, batch []byte, rest func()) error {
	if _, err := file.WriteAt(batchHeader(at.batch+1, batch), int64(at.offset)); err != nil {
		return err
	}
	offset := int64(at.offset + batchHeaderSize)
	for ; rest != nil && len(batch) > behindBytes; batch, offset = batch[behindBytes:], offset+behindBytes {
		if _, err := file.WriteAt(batch[:behindBytes], offset); err != nil {
			return err
		}
		rest()
	}
	_, err := file.WriteAt(batch, offset)
	return err
}

// advance notes that the volumes now end in the given file, which it takes over.
func (vs *volumes) advance(file vfs.File, to position) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if file != vs.head && vs.head != nil {
		vs.left = append(vs.left, vs.head)
	}
	vs.renamed = vs.renamed || file != vs.head
	vs.head, vs.last = file, to
}

func (vs *volumes) sync() error {
	vs.syncing.Lock()
	defer vs.syncing.Unlock()
	if vs.failure == nil && vs.end().batch > vs.synced {
		vs.failure = vs.syncFiles()
	}
	return vs.failure
}

func (vs *volumes) syncFiles() (err error) {
	vs.mu.Lock()
	last, head, left, renamed := vs.last, vs.head, vs.left, vs.renamed
	vs.left, vs.renamed = nil, false
	vs.mu.Unlock()
	for _, file := range left {
		err = cmp.Or(err, sched.SyncData(file))
		release(file)
	}
	if head != nil {
		err = cmp.Or(err, sched.SyncData(head))
	}
	if err == nil && renamed {
		err = syncDir(vs.files, vs.dir)
	}
	if err != nil {
		return err
	}
	vs.synced = last.batch
	return vs.mark.set(stamp(last.batch))
}

// read returns the value that p points to, in room if it fits.
func (vs *volumes) read(room []byte, p pointer) ([]byte, error) {
	value, err := vs.readAt(room, p.volume, p.offset, int(p.size))
	if err == nil && !p.fits(value) {
		return nil, damage("%s has a bad value at byte %d", vs.path(uint64(p.volume)), p.offset)
	}
	return value, err
}

func (p pointer) fits(value []byte) bool { return crc32.Checksum(value, castagnoli) == p.sum }

// readAt is like read for any bytes of a volume, and checks nothing.
func (vs *volumes) readAt(room []byte, volume, offset uint32, size int) ([]byte, error) {
	data := slices.Grow(room[:0], size)[:size]
	err := vs.use(volume, func(file vfs.File) error {
		_, err := file.ReadAt(data, int64(offset))
		return err
	})
	if err != nil {
		return nil, missingIsDamage(fmt.Errorf("%s: %w", vs.path(uint64(volume)), err))
	}
	return data, nil
}

// use lends a volume's file for reading.
func (vs *volumes) use(volume uint32, read func(vfs.File) error) (err error) {
	number := uint64(volume)
	r := vs.reader(number)
	r.Lock()
	defer r.Unlock()
	if r.number != number {
		r.close()
		if r.file, err = vs.files.Open(vs.path(number)); err != nil {
			return err
		}
		r.number = number
	}
	return read(r.file)
}

func (vs *volumes) reader(number uint64) *volumeReader {
	return &vs.readers[number%uint64(leastReaders+vs.more)]
}

func (r *volumeReader) close() {
	if r.number != 0 {
		release(r.file)
		r.number = 0
	}
}

// remove deletes a volume that nobody will read again.
func (vs *volumes) remove(number uint64) error {
	r := vs.reader(number)
	r.Lock()
	r.close()
	r.Unlock()
	return vs.files.Remove(vs.path(number))
}

// release closes all files. Nothing may run beside it.
func (vs *volumes) release() {
	for i := range vs.readers {
		vs.readers[i].close()
	}
	for _, file := range vs.left {
		release(file)
	}
	if release(vs.mark); vs.head != nil {
		release(vs.head)
	}
}
