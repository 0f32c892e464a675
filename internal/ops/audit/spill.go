package audit

import (
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/codec"
)

const (
	parts = 256
	// partsInFile is how many neighbouring parts share a file, which goes once they are all read.
	partsInFile = 16
	// blockSize is how much of a part waits in memory before it is written.
	blockSize = 32 << 10
)

// partSeed is shared, so that equal keys fall in the same part of any spill.
var partSeed = maphash.MakeSeed()

// spill sorts records into parts by key. They go to nameless files, which a
// small audit never needs. Records may be added concurrently, and after that
// each part may be read once, beside the others.
type spill struct {
	parts [parts]part
	files [parts / partsInFile]spillFile
}

type part struct {
	mu      sync.Mutex
	blocks  []block
	pending []byte
}

type block struct {
	offset int64
	size   int
}

// spillFile keeps its first error.
type spillFile struct {
	dir  string
	read atomic.Int32 // parts

	mu   sync.Mutex
	file *os.File
	size int64
	err  error
}

func newSpill(dir string) *spill {
	s := new(spill)
	for i := range s.files {
		s.files[i].dir = dir
	}
	return s
}

func (s *spill) add(key, record []byte) {
	number := maphash.Bytes(partSeed, key) % parts
	p := &s.parts[number]
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.pending)+len(record) > blockSize {
		p.blocks, p.pending = append(p.blocks, s.files[number/partsInFile].write(p.pending)), p.pending[:0]
	}
	p.pending = append(p.pending, record...)
}

func (f *spillFile) write(data []byte) block {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil && f.err == nil {
		if f.file, f.err = os.CreateTemp(f.dir, "audit-"); f.err == nil {
			f.err = os.Remove(f.file.Name())
		}
	}
	if f.err == nil {
		_, f.err = f.file.Write(data)
	}
	f.size += int64(len(data))
	return block{f.size - int64(len(data)), len(data)}
}

// each calls read once for each record of a part, in the order added. The
// records are in *buffer, until that is used again.
func (s *spill) each(number int, buffer *[]byte, read func(*codec.Reader)) error {
	p, f := &s.parts[number], &s.files[number/partsInFile]
	if f.err != nil {
		return fmt.Errorf("write the audit's temporary file: %w", f.err)
	}
	data := slices.Grow((*buffer)[:0], (len(p.blocks)+1)*blockSize)
	for _, b := range p.blocks {
		data = slices.Grow(data, b.size)[:len(data)+b.size]
		if _, err := f.file.ReadAt(data[len(data)-b.size:], b.offset); err != nil {
			return fmt.Errorf("read the audit's temporary file: %w", err)
		}
	}
	if f.read.Add(1) == partsInFile {
		f.close()
	}
	*buffer = append(data, p.pending...)
	r := codec.NewReader(*buffer)
	for r.Len() > 0 && r.Err() == nil {
		read(r)
	}
	return r.Close()
}

func (f *spillFile) close() {
	if f.file != nil {
		_ = f.file.Close()
		f.file = nil
	}
}

func (s *spill) close() {
	for i := range s.files {
		s.files[i].close()
	}
}
