package checkpoint

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/crypto/shalanes"
)

// page sums up one value.
type page struct {
	slot byte
	size uint32 // with its slot and length
	hash [32]byte
}

func newPage(slot byte, value []byte) page { return hashedPage(slot, value, sha256.Sum256(value)) }

func hashedPage(slot byte, value []byte, hash [32]byte) page {
	var room [binary.MaxVarintLen64]byte
	return page{slot, uint32(1 + len(codec.AppendInt(room[:0], len(value))) + len(value)), hash}
}

func hashValues(ops []store.Op) [][32]byte {
	return shalanes.SumUneven(len(ops),
		func(i int) int { return len(ops[i].Value) },
		func(dst []byte, i int) []byte { return append(dst, ops[i].Value...) })
}

// pages are those of one segment, by ascending slot.
type pages []page

func (ps pages) with(p page) pages {
	if i := int(p.slot); i < len(ps) && ps[i].slot == p.slot { // most segments have no gap, and a search waits for memory at each step
		ps[i] = p
		return ps
	}
	i, found := slices.BinarySearchFunc(ps, p.slot, func(p page, slot byte) int { return cmp.Compare(p.slot, slot) })
	if !found {
		return slices.Insert(ps, i, p)
	}
	ps[i] = p
	return ps
}

func (ps pages) segment(id string) Segment {
	var room [segmentKeys * (1 + sha256.Size)]byte
	return Segment{id, ps.size(), sha256.Sum256(ps.appendHashes(room[:0]))}
}

// segmentsOf returns the segment of each id, in order.
func segmentsOf(byID map[string]pages) []Segment {
	segments, lists := make([]Segment, len(byID)), make([]pages, len(byID))
	for i, id := range slices.Sorted(maps.Keys(byID)) {
		segments[i].ID, lists[i] = id, byID[id]
	}
	hashes := shalanes.SumUneven(len(lists),
		func(i int) int { return len(lists[i]) },
		func(dst []byte, i int) []byte { return lists[i].appendHashes(dst) })
	for i := range segments {
		segments[i].Size, segments[i].Hash = lists[i].size(), hashes[i]
	}
	return segments
}

// appendHashes appends what a segment's hash is the hash of.
func (ps pages) appendHashes(dst []byte) []byte {
	for i := range ps {
		dst = append(append(dst, ps[i].slot), ps[i].hash[:]...)
	}
	return dst
}

func (ps pages) size() (size uint64) {
	for i := range ps {
		size += uint64(ps[i].size)
	}
	return size
}

// storeHint adds to b a list of a segment's pages, which saves reading them all when one changes. It is
// stored only when the segment is likely to rest, and is used only while it has the segment's hash.
func storeHint(b *store.Batch, id string, ps pages) {
	if len(ps) == 0 {
		b.Delete([]byte(prefixHint + id))
		return
	}
	var text []byte
	for i := range ps {
		text = append(codec.AppendInt(append(text, ps[i].slot), int(ps[i].size)), ps[i].hash[:]...)
	}
	b.Set([]byte(prefixHint+id), text)
}

// readHint returns the pages of s, or nil if no hint is up to date.
func readHint(disk store.Reader, s Segment) (ps pages, err error) {
	text, err := disk.Get([]byte(prefixHint + s.ID))
	if store.IsBadValue(err) {
		return nil, nil
	}
	for r := codec.NewReader(text); r.Len() > 0 && len(ps) < segmentKeys; {
		p := page{slot: r.Byte(), size: uint32(r.Uvarint())}
		r.Fill(p.hash[:])
		ps = append(ps, p)
	}
	if ps.segment(s.ID) != s {
		return nil, err
	}
	return ps, err
}
