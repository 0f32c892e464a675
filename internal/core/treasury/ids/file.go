package ids

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/aio"
	"quorate/internal/base/codec"
)

const (
	fileMagic  = "quorate filters 1\n"
	headerSize = 4096

	// A file remembers what it has read of the latest ids, from a block's arrival until its epoch.
	absentSlots = 1 << 16
	// With a lookahead a second read is dear, so it remembers them through any backlog.
	absentSlotsAhead = 1 << 18
	maxHeld          = 1 << 12
)

// file is a header, and then the rows of a layout. It never changes once it has its name.
type file struct {
	layout
	vfs.File
	damaged atomic.Bool // a row could not be read

	// These are for the index's goroutine.
	row    []byte
	absent []uint64          // hashes that no column holds, by their last bits
	held   map[uint64][]*run // other hashes, with the columns that may hold them
	ahead  *lookahead        // nil if the file is read through the kernel's cache
	opaque bool              // its file system doesn't say what is in that cache
}

// newHeader lists the runs by how many each level has. Its digest covers the owner, and all else that says what
// the rows mean.
func newHeader(owner []byte, g geometry, counts [levels]uint64) (header []byte, l layout) {
	header = codec.AppendInt(append([]byte(fileMagic), g.space), g.tableBits)
	var runs []*run
	var end uint64
	for level, count := range slices.Backward(counts[:]) {
		header = binary.LittleEndian.AppendUint16(header, uint16(count))
		for range count {
			runs = append(runs, g.place(level, end/g.runSize(level)))
			end += g.runSize(level)
		}
	}
	digest := sha256.Sum256(slices.Concat(header, owner))
	if len(runs) > 0 {
		l = newLayout(runs, binary.LittleEndian.Uint32(digest[:]))
	}
	return append(append(header, digest[:]...), make([]byte, headerSize-len(header)-len(digest))...), l
}

func openFile(path string, owner []byte, g geometry) (*file, error) {
	opened, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	stored := make([]byte, headerSize)
	if _, err := opened.ReadAt(stored, 0); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	var counts [levels]uint64
	for i := range counts {
		counts[levels-1-i] = uint64(binary.LittleEndian.Uint16(stored[len(fileMagic)+2+2*i:]))
	}
	header, l := newHeader(owner, g, counts)
	if !bytes.Equal(stored, header) || len(l.columns) == 0 {
		return nil, errors.Join(fmt.Errorf("%s has a bad header, or another owner's", path), opened.Close())
	}
	return &file{layout: l, File: opened, row: make([]byte, l.rowSize), absent: make([]uint64, absentSlots), held: map[uint64][]*run{}}, nil
}

// readAhead gives a file that nobody uses yet a lookahead. It calls alarm for each run that will have to be searched.
func (f *file) readAhead(path string, alarm func(r *run, hash uint64)) error {
	reader, err := aio.Open(path, f.rowSize)
	if err != nil {
		return err
	}
	f.absent = make([]uint64, absentSlotsAhead)
	f.ahead = &lookahead{reader: reader, pending: map[uint64]struct{}{}, offset: f.offsetOf, arrived: func(hash uint64, row []byte) {
		if row != nil && f.sound(row, f.rowOf(hash)) {
			for _, r := range f.note(hash, row) {
				alarm(r, hash)
			}
		}
	}}
	return nil
}

func (f *file) Close() (err error) {
	if f.ahead != nil {
		err = f.ahead.close()
	}
	return errors.Join(err, f.File.Close())
}

// end returns how many ids the file covers. It may be nil.
func (f *file) end() uint64 {
	if f == nil {
		return 0
	}
	return f.columns[len(f.columns)-1].end
}

func (f *file) offset(row uint64) int64 { return headerSize + int64(row)*int64(f.rowSize) }

// read fills rows from row n on, and reports whether they are sound.
func (f *file) read(rows []byte, n uint64) bool {
	if _, err := f.ReadAt(rows, f.offset(n)); err != nil || !f.sound(rows, n) {
		f.damaged.Store(true)
		return false
	}
	return true
}

func (f *file) offsetOf(hash uint64) int64 { return f.offset(f.rowOf(hash)) }

func (f *file) slot(hash uint64) *uint64 { return &f.absent[hash&uint64(len(f.absent)-1)] }

// note returns the columns that may hold a hash, by its row, and remembers them.
func (f *file) note(hash uint64, row []byte) (holders []*run) {
	mask := maskOf(hash)
	for i := range f.columns {
		if c := &f.columns[i]; c.line(row, hash).mayHold(hash, mask) {
			holders = append(holders, c.run)
		}
	}
	if holders == nil {
		*f.slot(hash) = hash
		return nil
	}
	if len(f.held) == maxHeld {
		clear(f.held)
	}
	f.held[hash] = holders
	return holders
}

// recall returns what note did, if that is still remembered.
func (f *file) recall(hash uint64) (holders []*run, known bool) {
	if *f.slot(hash) == hash && hash != 0 {
		return nil, true
	}
	holders, known = f.held[hash]
	return holders, known
}

func (f *file) unknown(hash uint64) bool {
	_, known := f.recall(hash)
	return !known
}

func (f *file) expect(hashes []uint64) {
	switch {
	case f == nil:
	case f.ahead != nil:
		f.ahead.expect(hashes, f.unknown)
	default:
		for _, hash := range hashes {
			if f.unknown(hash) {
				f.fetch(hash)
			}
		}
	}
}

// fetch notes a hash's row if the kernel has it, so that the id costs one system call in all. Otherwise it starts the disk.
func (f *file) fetch(hash uint64) {
	if !f.opaque {
		cached, err := aio.ReadCached(f.Fd(), f.row, f.offsetOf(hash))
		f.opaque = err != nil
		if cached && f.sound(f.row, f.rowOf(hash)) { // a look-up reports any damage
			f.note(hash, f.row)
			return
		}
	}
	_ = f.Prefetch(f.offsetOf(hash), int64(f.rowSize)) // the read will only take longer
}

// A probe asks a file about one hash. It reads the row once, and only if it has to.
type probe struct {
	file    *file
	hash    uint64
	read    bool
	holders []*run // the columns that may hold the hash
}

// mayHold is like [filter.mayHold] for r's filter, if the file knows. It may have the runs that r was merged from.
func (p *probe) mayHold(r *run) (maybe, known bool) {
	if r.end <= p.file.end() && !p.read {
		p.readRow()
	}
	if r.end > p.file.end() {
		return false, false
	}
	return slices.ContainsFunc(p.holders, func(h *run) bool { return h.first < r.end && r.first < h.end }), true
}

func (p *probe) readRow() {
	f := p.file
	if f.ahead != nil && f.unknown(p.hash) {
		f.ahead.await(p.hash)
	}
	if p.holders, p.read = f.recall(p.hash); p.read {
		return
	}
	if p.read = true; f.read(f.row, f.rowOf(p.hash)) {
		p.holders = f.note(p.hash, f.row)
	} else {
		p.file = nil
	}
}
