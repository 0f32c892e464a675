package checkpoint

import (
	"errors"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// A state says which of its keys are settled: its machine will never read or write them again. A segment of only
// such keys may be absent, which means that the manifest lists it and the disk has none of its pages.
//
// Nothing else marks an absence, so there is no mark to lose. Any other segment that has no pages is damaged.

// keySettled is replicated, and has a branch to itself.
const keySettled = FirstKey + "settled"

// probesInStep is how many segments are looked for on the disk in about a millisecond.
const probesInStep = 64

// Settled is the ranges of a state's settled keys. Their ends are keys of one length.
type Settled []store.Range

// Declare adds to a batch for a [Store] that these are the settled keys. They must include all that were before.
func (s Settled) Declare(b *store.Batch) {
	var whole Settled // so that the page changes only when a segment settles
	for _, r := range s {
		if r.To, _ = segmentOf([]byte(r.To)); r.From < r.To {
			whole = append(whole, r)
		}
	}
	if whole != nil {
		b.Set([]byte(keySettled), whole.encode())
	}
}

func (s Settled) encode() (data []byte) {
	for _, r := range s {
		data = codec.AppendBytes(codec.AppendBytes(data, r.From), r.To)
	}
	return data
}

func decodeSettled(data []byte) (s Settled) {
	for r := codec.NewReader(data); r.Len() > 0 && r.Err() == nil; {
		s = append(s, store.Range{From: string(r.Bytes(MaxKey)), To: string(r.Bytes(MaxKey))})
	}
	return s
}

// ReadSettled returns those of a state. A wrong answer could lose live pages, so it checks the page against the
// manifest, and returns a [store.BadValue] unless they match.
func ReadSettled(state store.Reader) (Settled, error) {
	id, slot := segmentOf([]byte(keySettled))
	listed, err := Listed(state, id)
	if err != nil || listed.Size == 0 {
		return nil, err
	}
	data, err := state.Get([]byte(keySettled))
	if err != nil {
		return nil, err
	}
	if (pages{newPage(slot, data)}).segment(id) != listed {
		return nil, &store.BadValue{Key: []byte(keySettled), Cause: ErrMismatch}
	}
	return decodeSettled(data), nil
}

// Covers reports whether all keys of the segment with an id are settled.
func (s Settled) Covers(id string) bool { return len(s) > 0 && id != "" && s.coversRange(rangeOf(id)) }

func (s Settled) coversRange(k keyRange) bool {
	return slices.ContainsFunc(s, func(r store.Range) bool { return r.From <= k.from && k.to <= r.To })
}

func (s Settled) reaches(k keyRange) bool {
	return slices.ContainsFunc(s, func(r store.Range) bool { return r.From < k.to && k.from < r.To })
}

// with returns the keys that either has. Ranges grow only at their ends.
func (s Settled) with(more Settled) Settled {
	for _, r := range more {
		if i := slices.IndexFunc(s, func(own store.Range) bool { return own.From == r.From }); i >= 0 {
			s[i].To = max(s[i].To, r.To)
		} else {
			s = append(s, r)
		}
	}
	return s
}

func rangeOf(id string) keyRange { return keyRange{id, string(keyOf(id, segmentKeys-1)) + "\x00"} }

// firstKey returns the first key in a range, even if its value is bad, or nil.
func firstKey(disk store.Reader, k keyRange) (first []byte, err error) {
	err = disk.Scan([]byte(k.from), []byte(k.to), func(key, _ []byte) bool {
		first = slices.Clone(key)
		return false
	})
	if bad, ok := errors.AsType[*store.BadValue](err); ok {
		return bad.Key, nil
	}
	return first, err
}

// keyAfter is [firstKey] for a range that most likely begins with the segment after id's. It looks there first,
// because a longer scan reads 64 KiB of values before it shows a key.
func keyAfter(disk store.Reader, id string, k keyRange) ([]byte, error) {
	if id == "" {
		return firstKey(disk, k)
	}
	next := keyOf(id, segmentKeys-1)
	for i := len(next) - 1; i >= 0; i-- {
		if next[i]++; next[i] != 0 {
			break
		}
	}
	if key, err := firstKey(disk, keyRange{k.from, min(string(next)+"\x00", k.to)}); key != nil || err != nil {
		return key, err
	}
	return firstKey(disk, k)
}

// Present returns the ids of the settled segments of which a disk has any page, in order.
func (s Settled) Present(disk store.Reader) ([]string, error) { return s.present(disk, func() {}) }

func (s Settled) present(disk store.Reader, rest func()) (ids []string, _ error) {
	for _, r := range s {
		for id, from := "", r.From; ; {
			key, err := keyAfter(disk, id, keyRange{from, r.To})
			if err != nil {
				return nil, err
			} else if key == nil {
				break
			}
			id, _ = segmentOf(key)
			if from = rangeOf(id).to; s.Covers(id) {
				ids = append(ids, id)
			}
			if len(ids)%probesInStep == 0 {
				rest()
			}
		}
	}
	slices.Sort(ids)
	return ids, nil
}

// Absences shows each absent segment of a frozen state. It calls rest between steps: a disk without a backup has
// every settled segment, and each takes a read.
func Absences(state store.Reader, rest func(), each func(Segment)) error {
	settled, err := ReadSettled(state)
	if err != nil {
		return err
	}
	present, err := settled.present(state, rest)
	for i := 0; i < len(settled) && err == nil; i++ {
		err = state.Scan([]byte(prefixManifest+settled[i].From), []byte(prefixManifest+settled[i].To), func(_, entry []byte) bool {
			s := readEntry(codec.NewReader(entry))
			if _, held := slices.BinarySearch(present, s.ID); !held && settled.Covers(s.ID) {
				each(s)
			}
			return true
		})
	}
	return err
}

// Evict makes those of the segments absent that the disk's state lists and has settled.
func Evict(disk store.KV, segments []Segment) error {
	settled, err := ReadSettled(disk)
	if err != nil {
		return err
	}
	var batch store.Batch
	for _, s := range segments {
		if listed, err := Listed(disk, s.ID); err != nil {
			return err
		} else if listed == s && settled.Covers(s.ID) {
			dropPages(&batch, s.ID)
		}
	}
	return disk.Write(&batch)
}

func dropPages(b *store.Batch, id string) {
	for slot := range byte(segmentKeys) {
		b.Delete(keyOf(id, slot))
	}
	storeHint(b, id, nil)
}

// Bring undoes [Evict] for a segment that the disk lists, or returns [ErrMismatch].
func Bring(disk store.KV, s Segment, data []byte) error {
	var batch store.Batch
	if err := replace(disk, &batch, s, data); err != nil {
		return err
	}
	return disk.Write(&batch)
}

// Settled returns the settled keys of the state on the disk.
func (s *Store) Settled() Settled { return s.settled }
