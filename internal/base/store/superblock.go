package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/codec"
	"quorate/internal/base/sched"
)

// The superblock lies in two files, each with two copies that share no sector. A copy is a stamp of its
// sequence number, its length and its CRC-32C, and then the facts in the order of their names.
var superFiles = [...]string{"SUPERBLOCK.1", "SUPERBLOCK.2"}

const (
	copiesInFile = 2
	copySpacing  = 64 << 10
)

// superblock is the [Facts] on disk.
//
// Invariant: every sound copy has all that a finished Put stored, so any one of them is enough. The second
// file is written only once the first is synced, so a crash tears at most one.
type superblock struct {
	files vfs.FS
	disk  string
	facts atomic.Pointer[Changes] // never changed in place, so Get waits for no write

	writing  sync.Mutex
	sequence uint64
	err      error // permanent
}

// createSuperblock replaces whatever superblock a disk has.
func createSuperblock(files vfs.FS, disk string, facts Changes) error {
	for _, name := range superFiles {
		if err := writeFile(files, filepath.Join(disk, name), encodeFacts(0, facts)); err != nil {
			return err
		}
	}
	return nil
}

// hasSuperblock reports whether a disk has any of its files, sound or not.
func hasSuperblock(files vfs.FS, disk string) (bool, error) {
	names, err := files.List(disk)
	return slices.Contains(names, superFiles[0]) || slices.Contains(names, superFiles[1]), err
}

// readSuperblock takes the latest sound copy, and changes nothing.
func readSuperblock(files vfs.FS, disk string) (*superblock, error) {
	s := &superblock{files: files, disk: disk}
	for _, name := range superFiles {
		content, err := readFile(files, filepath.Join(disk, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for stored := range slices.Chunk(content, copySpacing) {
			if sequence, facts, sound := decodeFacts(stored); sound && (s.facts.Load() == nil || sequence > s.sequence) {
				s.sequence = sequence
				s.facts.Store(&facts)
			}
		}
	}
	if s.facts.Load() == nil {
		return nil, damage("%s has no sound copy of its superblock", disk)
	}
	return s, nil
}

// openSuperblock also writes all copies again. That mends the damaged ones, and finishes a Put that a crash cut short.
func openSuperblock(files vfs.FS, disk string) (*superblock, error) {
	s, err := readSuperblock(files, disk)
	if err != nil {
		return nil, err
	}
	one := encodeFacts(s.sequence, *s.facts.Load())
	for _, name := range superFiles { // not in place, since the only sound copy may be in this file
		content := make([]byte, (copiesInFile-1)*copySpacing+len(one))
		for i := range copiesInFile {
			copy(content[i*copySpacing:], one)
		}
		if err := writeFile(files, filepath.Join(disk, name), content); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *superblock) Get(fact Fact) []byte { return bytes.Clone((*s.facts.Load())[fact]) }

func (s *superblock) Put(changes Changes) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	facts := s.facts.Load().With(changes)
	if s.err != nil || maps.EqualFunc(facts, *s.facts.Load(), bytes.Equal) {
		return s.err
	}
	one := encodeFacts(s.sequence+1, facts)
	if len(one) > copySpacing {
		return fmt.Errorf("facts of %d bytes are above the limit of %d", len(one), copySpacing)
	}
	for _, name := range superFiles {
		if s.err = s.overwrite(name, one); s.err != nil {
			return s.err
		}
	}
	s.sequence++
	s.facts.Store(&facts)
	return nil
}

// overwrite keeps no file open, since a host has hundreds of folders, and most facts seldom change.
func (s *superblock) overwrite(name string, one []byte) error {
	file, err := s.files.OpenReadWrite(filepath.Join(s.disk, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer release(file)
	for i := range copiesInFile {
		if _, err := file.WriteAt(one, int64(i*copySpacing)); err != nil {
			return err
		}
	}
	return sched.SyncData(file)
}

// Close returns the failure, if there was one.
func (s *superblock) Close() (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	err, s.err = s.err, errClosed
	return err
}

func encodeFacts(sequence uint64, facts Changes) []byte {
	var body []byte
	for _, fact := range slices.Sorted(maps.Keys(facts)) {
		body = codec.AppendBytes(codec.AppendBytes(body, []byte(fact)), facts[fact])
	}
	return wholeSectors(append(batchHeader(sequence, body), body...))
}

func decodeFacts(stored []byte) (sequence uint64, facts Changes, sound bool) {
	sequence, length, sum, sound := parseBatchHeader(stored)
	if !sound || length > uint64(len(stored))-batchHeaderSize {
		return 0, nil, false
	}
	body := stored[batchHeaderSize:][:length]
	if uint64(crc32.Checksum(body, castagnoli)) != sum {
		return 0, nil, false
	}
	facts = Changes{}
	r := codec.NewReader(body)
	for r.Len() > 0 {
		fact := Fact(r.Bytes(copySpacing))
		facts[fact] = append([]byte{}, r.Bytes(copySpacing)...)
	}
	return sequence, facts, r.Close() == nil
}
