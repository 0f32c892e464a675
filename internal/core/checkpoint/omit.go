package checkpoint

import (
	"bytes"

	"quorate/internal/base/store"
)

// A copy omits the settled segments, so they are absent once it is installed. It first fetches the page that says which
// those are.
//
// An earlier copy, or the disk's own state, may have had more settled than the present target has. The disk then lists
// segments that it lacks and the target needs. So a copy stores where anything may be absent, and looks at the pages there.

// keyOmitted holds those ranges.
const keyOmitted = "\x00checkpoint/omitted"

// stagedAbsent is the staged data of an omitted segment. No encoding is so short.
var stagedAbsent = []byte{0xff}

// SettledID is the id of the segment that says which others are settled.
var SettledID, _ = segmentOf([]byte(keySettled))

// DecodeSettled returns what the encoding of that segment says.
func (s Segment) DecodeSettled(data []byte) (settled Settled, err error) {
	_, err = s.decode(data, func(_ byte, page []byte) { settled = decodeSettled(page) })
	return settled, err
}

func (c *Copy) learn(settled Settled) error {
	c.settled, c.knowsSettled = settled, true
	return c.noteOmitted(settled)
}

// askSettled is [Copy.Missing] until the copy knows what is settled. It fetches that even if the disk has it, since the
// disk's page may be damaged.
func (c *Copy) askSettled() (missing []Segment, asks bool) {
	b := c.target.branchAt(prefixOf(SettledID))
	switch {
	case b == nil || c.knowsSettled:
		return nil, false
	case b.resting:
		c.unlisted = []*branch{b}
		return nil, true
	}
	return []Segment{b.get(SettledID)}, true
}

// noteOmitted comes before any segment in the ranges is omitted, or their page is replaced.
func (c *Copy) noteOmitted(more Settled) error {
	stored, err := c.disk.Get([]byte(keyOmitted))
	if c.omitted = decodeSettled(stored).with(more); store.IsBadValue(err) {
		c.omitted = everything()
	} else if err != nil || len(more) == 0 {
		return err
	}
	var batch store.Batch
	batch.Set([]byte(keyOmitted), c.omitted.encode())
	return c.disk.Write(&batch)
}

func everything() Settled { return Settled{{From: FirstKey, To: "\xff\xff"}} }

// Omit takes settled segments as absent, in place of [Copy.Put].
func (c *Copy) Omit(segments []Segment) error {
	batch := &c.batch
	batch.Reset()
	for _, s := range segments {
		if c.staged {
			batch.Set([]byte(prefixStagedData+s.ID), stagedAbsent)
			storeEntry(batch, prefixStagedEntry, s)
		} else if err := makeAbsent(c.disk, batch, s); err != nil {
			return err
		}
	}
	if len(segments) == 0 {
		return nil
	}
	return c.disk.Write(batch)
}

func makeAbsent(disk store.Reader, b *store.Batch, s Segment) error {
	key, err := firstKey(disk, rangeOf(s.ID))
	if key != nil {
		dropPages(b, s.ID)
	}
	storeHarm(b, s.ID, Unharmed)
	storeEntry(b, prefixManifest, s)
	return err
}

// doubts reports whether the disk may list segments in a range that it lacks and the target needs.
func (c *Copy) doubts(k keyRange) bool { return c.omitted.reaches(k) && !c.settled.coversRange(k) }

// hollow reports whether a segment that is listed, or else staged, is such a one.
func (c *Copy) hollow(id string, staged bool) (bool, error) {
	if len(c.omitted) == 0 || !c.doubts(rangeOf(id)) {
		return false, nil
	}
	if !staged {
		key, err := firstKey(c.disk, rangeOf(id))
		return key == nil, err
	}
	data, err := c.disk.Get([]byte(prefixStagedData + id))
	if store.IsBadValue(err) {
		return true, nil
	}
	return bytes.Equal(data, stagedAbsent), err
}
