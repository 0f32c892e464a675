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

	"quorate/internal/base/codec"
)

const (
	fileMagic  = "quorate filters 1\n"
	headerSize = 4096
	// absentSlots is how many new ids a file remembers. An epoch is planned on trial, and then again.
	absentSlots = 1 << 13
)

// file is a header, and then the rows of a layout. It never changes once it has its name.
type file struct {
	layout
	vfs.File
	damaged atomic.Bool // a row could not be read

	// These are for the index's goroutine.
	row    []byte
	absent [absentSlots]uint64 // hashes that no column holds, by their last bits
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
	return &file{layout: l, File: opened, row: make([]byte, l.rowSize)}, nil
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

func (f *file) lacks(hash uint64) bool { return f.absent[hash%absentSlots] == hash && hash != 0 }

func (f *file) expect(hash uint64) {
	if f != nil && !f.lacks(hash) {
		_ = f.Prefetch(f.offset(f.rowOf(hash)), int64(f.rowSize)) // the read will only take longer
	}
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
	if p.read = true; f.lacks(p.hash) {
		return
	}
	if !f.read(f.row, f.rowOf(p.hash)) {
		p.file = nil
		return
	}
	mask := maskOf(p.hash)
	for i := range f.columns {
		if c := &f.columns[i]; c.line(f.row, p.hash).mayHold(p.hash, mask) {
			p.holders = append(p.holders, c.run)
		}
	}
	if p.holders == nil {
		f.absent[p.hash%absentSlots] = p.hash
	}
}
