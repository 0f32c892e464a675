package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// Summary stands for a whole state. The zero value stands for none.
type Summary struct {
	Digest       [32]byte
	ManifestSize uint64 // so that a liar's manifest can't go on for ever
}

// Manifest lists a state's segments. They are hashed in branches of up to 1,024 neighbours, so the
// cost of a new summary hardly grows with the records of past requests.
//
// A state can have a great many branches, so adding or emptying one moves no others. [Manifest.tidy] does that for all at once.
type Manifest struct {
	branches []*branch          // by prefix
	added    map[string]*branch // those that have yet to join them
	emptied  bool               // some of either may have no segment
	size     uint64
}

type branch struct {
	prefix   string
	segments []Segment // by id
	hash     [32]byte  // zero while it is out of date
	size     uint64    // of its entries
	resting  bool      // its segments are not in memory

	// These are for a [lazyManifest].
	listed bool // unless it rests: the table says that it doesn't
	usedAt int  // the checkpoint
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

func prefixOf(id string) string { return id[:max(len(id)-2, 0)] }

func (m *Manifest) search(prefix string) (index int, found bool) {
	return slices.BinarySearchFunc(m.branches, prefix, func(b *branch, prefix string) int { return strings.Compare(b.prefix, prefix) })
}

// branchAt returns the branch with a prefix, or nil.
func (m *Manifest) branchAt(prefix string) *branch {
	if i, found := m.search(prefix); found {
		return m.branches[i]
	}
	return m.added[prefix]
}

// branchFor returns an id's branch, and adds it if need be.
func (m *Manifest) branchFor(id string) *branch {
	if b := m.branchAt(prefixOf(id)); b != nil {
		return b
	}
	if m.added == nil {
		m.added = map[string]*branch{}
	}
	b := &branch{prefix: prefixOf(id)}
	m.added[b.prefix] = b
	return b
}

// tidy makes m.branches the list of all that have a segment. [Manifest.Summary] does so too.
func (m *Manifest) tidy() {
	if len(m.added) > 0 {
		merged := make([]*branch, 0, len(m.branches)+len(m.added))
		for _, prefix := range slices.Sorted(maps.Keys(m.added)) {
			i, _ := m.search(prefix)
			merged, m.branches = append(append(merged, m.branches[:i]...), m.added[prefix]), m.branches[i:]
		}
		m.branches, m.added = append(merged, m.branches...), nil
	}
	if m.emptied {
		m.branches, m.emptied = slices.DeleteFunc(m.branches, func(b *branch) bool { return b.size == 0 }), false
	}
}

func (b *branch) sum() [32]byte {
	return sha256.Sum256(appendEntries(make([]byte, 0, b.size), b.segments))
}

func appendEntries(dst []byte, segments []Segment) []byte {
	for _, s := range segments {
		dst = s.append(dst)
	}
	return dst
}

func (b *branch) find(id string) (int, bool) {
	return slices.BinarySearchFunc(b.segments, id, func(s Segment, id string) int { return strings.Compare(s.ID, id) })
}

// get returns the segment with the given id. One that holds nothing has only its id.
func (m *Manifest) get(id string) Segment {
	if b := m.branchAt(prefixOf(id)); b != nil {
		return b.get(id)
	}
	return Segment{ID: id}
}

func (b *branch) get(id string) Segment {
	if i, found := b.find(id); found {
		return b.segments[i]
	}
	return Segment{ID: id}
}

// set puts s in place of any segment with its id. One of size zero only removes that.
func (m *Manifest) set(s Segment) {
	b, size := m.branchFor(s.ID), uint64(entrySize+len(s.ID))
	m.size -= b.size
	j, found := b.find(s.ID)
	if found {
		b.segments, b.size = slices.Delete(b.segments, j, j+1), b.size-size
	}
	if s.Size > 0 {
		b.segments, b.size = slices.Insert(b.segments, j, s), b.size+size
	}
	b.hash, m.size = [32]byte{}, m.size+b.size
	m.emptied = m.emptied || b.size == 0
}

// Summary returns what signers attest of the state.
func (m *Manifest) Summary() Summary {
	m.tidy()
	top := sha256.New()
	var room [64 * sha256.Size]byte
	for some := range slices.Chunk(m.branches, len(room)/sha256.Size) {
		hashes := room[:0]
		for _, b := range some {
			if b.hash == [32]byte{} {
				b.hash = b.sum()
			}
			hashes = append(hashes, b.hash[:]...)
		}
		top.Write(hashes)
	}
	return Summary{[32]byte(top.Sum(nil)), m.size}
}

var errBadEntry = fmt.Errorf("%w: an entry of the state's manifest", store.ErrCorrupt)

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
		return nil, errBadEntry
	}
	m.tidy()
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
