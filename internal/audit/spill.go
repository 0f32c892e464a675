package audit

import (
	"fmt"
	"hash/maphash"
	"os"

	"quorate/internal/codec"
)

const (
	parts = 256
	// blockSize is how much of a part waits in memory before it is written.
	blockSize = 32 << 10
)

// partSeed is shared, so that equal keys fall in the same part of any spill.
var partSeed = maphash.MakeSeed()

// spill sorts records into parts by key. They share one nameless file, which
// a small audit never needs. It keeps its first error.
type spill struct {
	dir     string
	file    *os.File
	size    int64
	err     error
	blocks  [parts][]block
	pending [parts][]byte
}

type block struct {
	offset int64
	size   int
}

func newSpill(dir string) *spill { return &spill{dir: dir} }

func (s *spill) add(key, record []byte) {
	part := maphash.Bytes(partSeed, key) % parts
	if len(s.pending[part])+len(record) > blockSize {
		s.write(part)
	}
	s.pending[part] = append(s.pending[part], record...)
}

func (s *spill) write(part uint64) {
	data := s.pending[part]
	s.pending[part] = data[:0]
	if s.file == nil && s.err == nil {
		if s.file, s.err = os.CreateTemp(s.dir, "audit-"); s.err == nil {
			s.err = os.Remove(s.file.Name())
		}
	}
	if s.err == nil {
		_, s.err = s.file.Write(data)
		s.blocks[part] = append(s.blocks[part], block{s.size, len(data)})
		s.size += int64(len(data))
	}
}

// each calls read once for each record of a part, in the order added.
func (s *spill) each(part int, read func(*codec.Reader)) error {
	if s.err != nil {
		return fmt.Errorf("write the audit's temporary file: %w", s.err)
	}
	size := len(s.pending[part])
	for _, b := range s.blocks[part] {
		size += b.size
	}
	data := make([]byte, 0, size)
	for _, b := range s.blocks[part] {
		data = data[:len(data)+b.size]
		if _, err := s.file.ReadAt(data[len(data)-b.size:], b.offset); err != nil {
			return fmt.Errorf("read the audit's temporary file: %w", err)
		}
	}
	r := codec.NewReader(append(data, s.pending[part]...))
	for r.Len() > 0 && r.Err() == nil {
		read(r)
	}
	return r.Close()
}

func (s *spill) close() {
	if s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
}
