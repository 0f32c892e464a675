package checkpoint

import (
	"encoding/binary"

	"quorate/internal/base/codec"
)

// An outline lists a manifest's branches, and is a thousandth of an old one's size. A copy begins with that, and
// then fetches only the branches that differ from its own.
//
// It is a length, and then a row for each branch: its prefix, size and hash.
// The digest covers only the hashes. The rest of a row is proven by the branch's entries, a peer's or the disk's own.

func (m *Manifest) outline() []byte {
	m.Summary()
	var rows []byte
	for _, b := range m.branches {
		rows = append(binary.AppendUvarint(codec.AppendBytes(rows, b.prefix), b.size), b.hash[:]...)
	}
	return codec.AppendBytes(nil, rows)
}

// OutlineSize returns the size of the outline that a peer has begun to send for a summary, or a bound before it has.
// The start must have 10 bytes, or be all.
func OutlineSize(start []byte, of Summary) uint64 {
	if len(start) == 0 {
		return of.ManifestSize
	}
	rows, n := binary.Uvarint(start)
	return uint64(max(n, 0)) + min(rows, of.ManifestSize) // a row is shorter than an entry
}

// DecodeOutline undoes [ManifestReader.ReadOutline]. It returns [ErrMismatch] unless the result has the summary want.
func DecodeOutline(data []byte, want Summary) (*Manifest, error) {
	m, all := new(Manifest), codec.NewReader(data)
	r := codec.NewReader(all.Bytes(len(data)))
	for r.Len() > 0 {
		b := &branch{prefix: string(r.Bytes(MaxKey)), size: r.Uvarint(), resting: true}
		r.Fill(b.hash[:])
		last := len(m.branches) - 1
		if b.size == 0 || b.size > maxBranchSize || b.hash == [32]byte{} || last >= 0 && m.branches[last].prefix >= b.prefix {
			return nil, ErrMismatch
		}
		m.branches, m.size = append(m.branches, b), m.size+b.size
	}
	if all.Close() != nil || r.Close() != nil || m.Summary() != want {
		return nil, ErrMismatch
	}
	return m, nil
}

// maxBranchSize allows for the branch without a prefix, whose ids have two lengths.
const maxBranchSize = (256 + 1) * 256 / segmentKeys * (entrySize + MaxKey)

// Branch names a part of a manifest.
type Branch struct {
	Prefix string
	Size   uint64 // of its entries
}

// fill gives a branch of an outline its entries, or returns [ErrMismatch].
func (b *branch) fill(data []byte) error {
	filled, r := branch{size: b.size}, codec.NewReader(data)
	for r.Len() > 0 {
		s := readEntry(r)
		if filled.segments = append(filled.segments, s); prefixOf(s.ID) != b.prefix {
			return ErrMismatch
		}
	}
	if r.Close() != nil || uint64(len(data)) != b.size || filled.sum() != b.hash {
		return ErrMismatch
	}
	b.segments, b.resting = filled.segments, false
	return nil
}
