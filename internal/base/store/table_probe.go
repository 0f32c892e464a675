package store

import (
	"bytes"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// probeTries is how often a block must fail before it is not read again. A read may fail only now and then.
const probeTries = 3

// probedFile is a damaged table's file. A search for the end of the damage probes the same few blocks hundreds of
// times, and at each read of a bad one Pebble looks for a flipped bit. So it remembers how each block has fared.
type probedFile struct {
	vfs.File
	sound    map[int64][]byte // by offset
	failures map[int64]int

	read map[int64][]byte // by the present probe; nil outside one
	last int64
}

func (f *probedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.read == nil {
		return f.File.ReadAt(p, offset)
	}
	if f.last = offset; f.failures[offset] >= probeTries {
		return 0, damage("the block at byte %d is bad", offset)
	} else if len(f.sound[offset]) == len(p) {
		return copy(p, f.sound[offset]), nil
	}
	n, err := f.File.ReadAt(p, offset)
	f.read[offset] = bytes.Clone(p[:n])
	return n, err
}

// beginSearch forgets the last one's blocks.
func (f *probedFile) beginSearch() { f.sound, f.failures = map[int64][]byte{}, map[int64]int{} }

// probe reports whether some reads of the file succeed. If not, the last is to blame.
func (f *probedFile) probe(reads func() error) bool {
	f.read = map[int64][]byte{}
	defer func() { f.read = nil }()
	if reads() != nil {
		f.failures[f.last]++
		return false
	}
	maps.Copy(f.sound, f.read)
	return true
}
