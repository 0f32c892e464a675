package checkpoint

import (
	"bytes"
	"fmt"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// recalledBytes bounds each of the four maps of a [Recalled].
const recalledBytes = 8 << 20

// Absent is the error of a read that needs an absent segment. The read succeeds after [Recalled.Add].
type Absent struct {
	Segment
	Slot   byte   // of the page that was read
	Reader string // whose read it was, if the caller has said so; readers take turns at the archive
}

func (a *Absent) Error() string {
	return fmt.Sprintf("the old records in segment %x are not on this disk", a.ID)
}

func (a *Absent) Unwrap() error { return store.ErrAbsent }

// Recalled keeps absent segments in memory for a while. The pages that were read outlast their segments, so a read of
// one page in each of a thousand segments can be repeated until it has them all. The zero value is empty.
type Recalled struct {
	// Fetch, if set, is called in place of returning [Absent]. It is for a program that may wait.
	Fetch func(Segment) ([]byte, error)

	segments, pages generations
}

// Add takes a segment's encoding, which the caller has checked.
func (c *Recalled) Add(s Segment, data []byte) { c.segments.put(place{hash: s.Hash}, data) }

// Supply is [Recalled.Add] for a read that is not made again at once. Its page is kept, though further segments may
// displace this one meanwhile.
func (c *Recalled) Supply(lacked *Absent, data []byte) {
	c.Add(lacked.Segment, data)
	c.keepPage(lacked.Segment, lacked.Slot, data)
}

// page returns a page of an absent segment, or nil if that has none in the slot.
func (c *Recalled) page(s Segment, slot byte) ([]byte, error) {
	if page, ok := c.pages.get(place{s.Hash, slot}); ok {
		return bytes.Clone(page), nil
	}
	data, ok := c.segments.get(place{hash: s.Hash})
	if !ok && c.Fetch == nil {
		return nil, &Absent{Segment: s, Slot: slot}
	} else if !ok {
		var err error
		if data, err = c.Fetch(s); err != nil {
			return nil, err
		}
		c.Add(s, data)
	}
	return bytes.Clone(c.keepPage(s, slot, data)), nil
}

func (c *Recalled) keepPage(s Segment, slot byte, data []byte) (page []byte) {
	for r := codec.NewReader(data); r.Len() > 0; {
		if at, value := r.Byte(), r.Bytes(len(data)); at == slot {
			page = append([]byte{}, value...)
		}
	}
	c.pages.put(place{s.Hash, slot}, page)
	return page
}

type place struct {
	hash [32]byte
	slot byte
}

// generations is a cache. When its newer map is full, that becomes the older.
type generations struct {
	newer, older map[place][]byte
	size         int // of newer
}

func (g *generations) get(p place) ([]byte, bool) {
	data, ok := g.newer[p]
	if !ok {
		if data, ok = g.older[p]; ok {
			g.put(p, data)
		}
	}
	return data, ok
}

func (g *generations) put(p place, data []byte) {
	const entryCost = 128
	if g.newer == nil || g.size >= recalledBytes {
		*g = generations{newer: map[place][]byte{}, older: g.newer}
	}
	g.newer[p], g.size = data, g.size+len(data)+entryCost
}

// getStored is the disk's Get, except that it never takes an absent page for one that doesn't exist.
func (s *Store) getStored(key []byte) ([]byte, error) {
	value, err := s.beneath.Get(key)
	if value != nil || err != nil || len(s.settled) == 0 {
		return value, err
	}
	id, slot := segmentOf(key)
	if !s.settled.Covers(id) {
		return nil, nil
	}
	listed, err := Listed(s.KV, id)
	if err != nil || listed.Size == 0 {
		return nil, err
	}
	if other, err := firstKey(s.KV, rangeOf(id)); other != nil || err != nil {
		return nil, err
	}
	return s.Recalled.page(listed, slot)
}
