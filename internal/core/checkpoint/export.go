package checkpoint

import (
	"errors"
	"fmt"

	"quorate/internal/base/store"
)

// Root names a whole state. The outline has the hash of each branch, and a branch those of its segments.
type Root struct {
	Summary
	Outline     []byte
	Certificate []byte // empty for the state with which a group was founded
}

// Export shows each branch of a frozen state, with its entries both encoded and decoded.
func Export(state store.Reader, each func(hash [32]byte, entries []byte, segments []Segment) error) (Root, error) {
	status, certificate, err := ReadStatus(state)
	if err != nil {
		return Root{}, err
	} else if status != Whole {
		return Root{}, errors.New("the state is not whole")
	}
	m, err := openManifest(state)
	if err != nil {
		return Root{}, err
	}
	for _, b := range m.branches {
		found := branch{size: b.size}
		if found.segments, err = readEntries(state, prefixManifest, b); err != nil {
			return Root{}, err
		} else if found.sum() != b.hash {
			return Root{}, fmt.Errorf("%w: the state's manifest, at %x", store.ErrCorrupt, b.prefix)
		}
		if err := each(b.hash, appendEntries(nil, found.segments), found.segments); err != nil {
			return Root{}, err
		}
	}
	return Root{m.Summary(), m.outline(), certificate}, nil
}

// Manifest undoes [Export], given a way to read a branch's entries. It also returns all segments.
func (r Root) Manifest(read func(hash [32]byte) ([]byte, error)) (m *Manifest, segments []Segment, err error) {
	if m, err = DecodeOutline(r.Outline, r.Summary); err != nil {
		return nil, nil, err
	}
	for _, b := range m.branches {
		entries, err := read(b.hash)
		if err == nil {
			err = b.fill(entries)
		}
		if err != nil {
			return nil, nil, err
		}
		segments = append(segments, b.segments...)
	}
	return m, segments, nil
}

// Branches returns the hashes of those that [Root.Manifest] reads.
func (r Root) Branches() (hashes [][32]byte, _ error) {
	m, err := DecodeOutline(r.Outline, r.Summary)
	if err != nil {
		return nil, err
	}
	for _, b := range m.branches {
		hashes = append(hashes, b.hash)
	}
	return hashes, nil
}

// Matches reports whether data is the segment's encoding.
func (s Segment) Matches(data []byte) bool {
	_, err := s.decode(data, func(byte, []byte) {})
	return err == nil
}
