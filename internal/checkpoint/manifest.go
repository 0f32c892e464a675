package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"quorate/internal/codec"
	"quorate/internal/store"
)

// Summary stands for a whole state. The zero value stands for none.
type Summary struct {
	Digest       [32]byte
	ManifestSize uint64 // so that a liar's manifest can't go on for ever
}

// Manifest lists a state's segments. They are hashed in branches of up to 1,024 neighbours, so the
// cost of a new summary hardly grows with the records of past requests.
type Manifest struct {
	branches []*branch // by prefix
	size     uint64
}

type branch struct {
	prefix   string
	segments []Segment // by id
	hash     [32]byte  // zero while it is out of date
}

// entrySize is the length of a segment's entry, without its id.
const entrySize = 1 + 8 + sha256.Size

func (s Segment) append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint64(codec.AppendBytes(dst, s.ID), s.Size), s.Hash[:]...)
}

func readEntry(r *codec.Reader) Segment {
	s := Segment{ID: string(r.Bytes(MaxKey))}
	var size [8]byte
	r.Fill(size[:])
	r.Fill(s.Hash[:])
	s.Size = binary.BigEndian.Uint64(size[:])
	return s
}

func (m *Manifest) branchOf(id string) (index int, prefix string, found bool) {
	prefix = id[:max(len(id)-2, 0)]
	index, found = slices.BinarySearchFunc(m.branches, prefix, func(b *branch, prefix string) int { return strings.Compare(b.prefix, prefix) })
	return index, prefix, found
}

func (b *branch) find(id string) (int, bool) {
	return slices.BinarySearchFunc(b.segments, id, func(s Segment, id string) int { return strings.Compare(s.ID, id) })
}

// get returns the segment with the given id. One that holds nothing has only its id.
func (m *Manifest) get(id string) Segment {
	if i, _, found := m.branchOf(id); found {
		if j, found := m.branches[i].find(id); found {
			return m.branches[i].segments[j]
		}
	}
	return Segment{ID: id}
}

// set puts s in place of any segment with its id. One of size zero only removes that.
func (m *Manifest) set(s Segment) {
	i, prefix, found := m.branchOf(s.ID)
	if !found {
		m.branches = slices.Insert(m.branches, i, &branch{prefix: prefix})
	}
	b, size := m.branches[i], uint64(entrySize+len(s.ID))
	j, found := b.find(s.ID)
	if found {
		b.segments, m.size = slices.Delete(b.segments, j, j+1), m.size-size
	}
	if s.Size > 0 {
		b.segments, m.size = slices.Insert(b.segments, j, s), m.size+size
	}
	b.hash = [32]byte{}
	if len(b.segments) == 0 {
		m.branches = slices.Delete(m.branches, i, i+1)
	}
}

func (m *Manifest) all() iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		for _, b := range m.branches {
			for _, s := range b.segments {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// Summary returns what signers attest of the state.
func (m *Manifest) Summary() Summary {
	top := sha256.New()
	var text []byte
	for _, b := range m.branches {
		if b.hash == [32]byte{} {
			text = text[:0]
			for _, s := range b.segments {
				text = s.append(text)
			}
			b.hash = sha256.Sum256(text)
		}
		top.Write(b.hash[:])
	}
	return Summary{[32]byte(top.Sum(nil)), m.size}
}

// DecodeManifest undoes [ReadManifest]. It returns [ErrMismatch] unless the result has the summary want.
func DecodeManifest(data []byte, want Summary) (*Manifest, error) {
	m, r, last := new(Manifest), codec.NewReader(data), ""
	for r.Len() > 0 {
		s := readEntry(r)
		if s.ID <= last { // also keeps the insertions cheap
			return nil, ErrMismatch
		}
		m.set(s)
		last = s.ID
	}
	if r.Close() != nil || m.Summary() != want {
		return nil, ErrMismatch
	}
	return m, nil
}

// ReadManifest returns the encoding of the manifest that a disk, or a snapshot of one, holds.
func ReadManifest(disk store.Reader) (data []byte, err error) {
	err = scanPrefix(disk, prefixManifest, func(_ string, entry []byte) { data = append(data, entry...) })
	return data, err
}

// loadEntries reads the manifest whose entries are stored under a prefix.
func loadEntries(disk store.Reader, prefix string) (*Manifest, error) {
	m, damaged := new(Manifest), false
	err := scanPrefix(disk, prefix, func(id string, entry []byte) {
		r := codec.NewReader(entry)
		s := readEntry(r)
		damaged = damaged || r.Close() != nil || s.ID != id
		m.set(s)
	})
	if damaged {
		return nil, fmt.Errorf("%w: an entry of the state's manifest", store.ErrCorrupt)
	}
	return m, err
}

// storeEntry adds s's entry under a prefix to b, or the entry's removal if s holds nothing.
func storeEntry(b *store.Batch, prefix string, s Segment) {
	if s.Size == 0 {
		b.Delete([]byte(prefix + s.ID))
	} else {
		b.Set([]byte(prefix+s.ID), s.append(nil))
	}
}
