package checkpoint

import (
	"errors"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// Harm says how a segment on the disk differs from its entry in the manifest. The values are stored.
type Harm byte

// The kinds of harm.
const (
	Unharmed   Harm = iota
	Unreadable      // reads of some pages fail, so the rest of the state may stay in use
	Wrong           // reads may give wrong pages, so the state must not be used
)

// Damaged returns the segments that were found harmed, and have not been mended, by id.
func Damaged(disk store.Reader) (map[string]Harm, error) {
	damaged := map[string]Harm{}
	err := scanPrefix(disk, prefixDamaged, func(id string, value []byte) {
		if damaged[id] = Wrong; string(value) == string([]byte{byte(Unreadable)}) {
			damaged[id] = Unreadable
		}
	})
	return damaged, err
}

func storeHarm(b *store.Batch, id string, h Harm) {
	if h == Unharmed {
		b.Delete([]byte(prefixDamaged + id))
	} else {
		b.Set([]byte(prefixDamaged+id), []byte{byte(h)})
	}
}

// SegmentID returns the id of a key's segment, unless the key is the signer's own.
func SegmentID(key []byte) (id string, ok bool) {
	if string(key) < FirstKey || len(key) > MaxKey {
		return "", false
	}
	id, _ = segmentOf(key)
	return id, true
}

// Listed returns a segment's entry in a disk's manifest. One that holds nothing has only its id.
func Listed(disk store.Reader, id string) (Segment, error) {
	entry, err := disk.Get([]byte(prefixManifest + id))
	if entry == nil {
		return Segment{ID: id}, err
	}
	s := readEntry(codec.NewReader(entry))
	s.ID = id
	return s, nil
}

// foundSegment returns the entry for those of a segment's pages that can be read, and whether that is all.
func foundSegment(disk store.Reader, id string) (s Segment, readable bool, err error) {
	var found pages
	bad, err := salvageSegment(disk, id, func(slot byte, value []byte) { found = append(found, newPage(slot, value)) })
	if len(found) == 0 {
		return Segment{ID: id}, len(bad) == 0, err
	}
	return found.segment(id), len(bad) == 0, err
}

// inspect reads a segment, and compares it with its entry.
func inspect(disk store.Reader, s Segment) (Harm, error) {
	found, readable, err := foundSegment(disk, s.ID)
	switch {
	case !readable:
		return Unreadable, err
	case found == s || found.Size == 0 && s.Size == 0:
		return Unharmed, err
	case found.Size == 0 && err == nil:
		// While the page that says so is damaged, nothing is loaded. The machine notices if it then lacks a page.
		if settled, err := ReadSettled(disk); settled.Covers(s.ID) || store.IsBadValue(err) && s.ID != SettledID {
			return Unharmed, nil
		}
	}
	return Wrong, err
}

// Examine reads a segment, and lists it as damaged or takes it off that list. Nothing else may write meanwhile.
func Examine(disk store.KV, id string) (Harm, error) {
	s, err := Listed(disk, id)
	harm, inspectErr := inspect(disk, s)
	before, beforeErr := disk.Get([]byte(prefixDamaged + id))
	if err := errors.Join(err, inspectErr, beforeErr); err != nil {
		return Unharmed, err
	}
	if before == nil && harm == Unharmed || before != nil && harm == Unreadable { // a bad page may hide a wrong one
		return harm, nil
	}
	var batch store.Batch
	storeHarm(&batch, id, harm)
	return harm, disk.Write(&batch)
}

// Mend repairs a segment from a peer's encoding of it, or returns [ErrMismatch]. The result has the hash that
// the disk's own manifest lists. The peer may be at another checkpoint, if the bad pages are the same there,
// and its own segment may be damaged in other pages.
func Mend(disk store.KV, id string, data []byte) error {
	s, err := Listed(disk, id)
	if err != nil {
		return err
	}
	if _, mismatch := s.decode(data, func(byte, []byte) {}); mismatch != nil && s.Size > 0 {
		if data, err = patch(disk, s, data); err != nil {
			return err
		}
	}
	var batch store.Batch
	if err := replace(disk, &batch, s, data); err != nil {
		return err
	}
	if err := disk.Write(&batch); err != nil {
		return err
	}
	return disk.Sync()
}

// maxGuessed is how many pages may differ from the peer's, for every choice among them to be tried.
const maxGuessed = 8

// patch returns the encoding of s, from the disk's pages and a peer's. Where both can be read and differ, only
// the hash tells which is right.
func patch(disk store.Reader, s Segment, theirs []byte) ([]byte, error) {
	var own, offered variant
	bad, err := salvageSegment(disk, s.ID, own.set)
	if err != nil {
		return nil, err
	}
	for r, n := codec.NewReader(theirs), 0; r.Len() > 0 && n < segmentKeys; n++ {
		offered.set(r.Byte()%segmentKeys, r.Bytes(len(theirs)))
	}
	for _, value := range bad {
		_, slot := segmentOf(value.Key)
		own[slot] = offered[slot]
	}
	var differing []int
	for slot := range own {
		if own[slot].page != offered[slot].page {
			differing = append(differing, slot)
		}
	}
	for choice := range choices(len(differing)) {
		mixed := own
		for i, slot := range differing {
			if choice>>i&1 == 1 {
				mixed[slot] = offered[slot]
			}
		}
		if data, ok := mixed.encodeAs(s); ok {
			return data, nil
		}
	}
	return nil, ErrMismatch
}

// choices yields subsets of n things, as bits: all of them if there are few, and otherwise those of one at most.
func choices(n int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for choice := uint64(0); yield(choice); {
			if choice++; n > maxGuessed && choice > 2 {
				choice = (choice - 1) << 1
			}
			if choice == 0 || bits.Len64(choice) > n {
				return
			}
		}
	}
}

// variant is someone's version of a segment, by slot.
type variant [segmentKeys]struct {
	page
	value []byte
}

func (v *variant) set(slot byte, value []byte) {
	v[slot].page, v[slot].value = newPage(slot, value), slices.Clone(value)
}

// encodeAs returns the variant's encoding, if it is the segment s.
func (v *variant) encodeAs(s Segment) (data []byte, ok bool) {
	var ps pages
	for slot := range v {
		if v[slot].size > 0 {
			ps = append(ps, v[slot].page)
		}
	}
	if ps.segment(s.ID) != s {
		return nil, false
	}
	for _, p := range ps {
		data = codec.AppendBytes(append(data, p.slot), v[p.slot].value)
	}
	return data, true
}

// Scrubbed is the result of one step of a scrub.
type Scrubbed struct {
	Next    string // where the next step begins; empty at the end of a pass
	Bytes   uint64
	Damaged []string // segments' ids
}

// Scrub checks the segments of a snapshot against its manifest, from an id on, until it has read about the
// given number of bytes. It changes nothing, and may run in any goroutine.
func Scrub(state store.Reader, from string, bytes uint64) (done Scrubbed, err error) {
	var failed error
	err = state.Scan([]byte(prefixManifest+from), endOf(prefixManifest), func(key, entry []byte) bool {
		id := string(key[len(prefixManifest):])
		if done.Bytes >= bytes {
			done.Next = id
			return false
		}
		s := readEntry(codec.NewReader(entry))
		s.ID = id
		var harm Harm
		if harm, failed = inspect(state, s); harm != Unharmed {
			done.Damaged = append(done.Damaged, id)
		}
		done.Bytes += s.Size
		return failed == nil
	})
	return done, errors.Join(err, failed)
}

// MendOwn deals with a bad value under one of this package's own keys. A hint is dropped. The status is
// written again, if the caller knows the certificate of a whole state, and otherwise the state becomes [Partial].
func MendOwn(disk store.KV, key, certificate []byte) error {
	if _, err := disk.Get(key); !store.IsBadValue(err) {
		return err
	}
	var batch store.Batch
	switch name := string(key); {
	case strings.HasPrefix(name, prefixHint):
		batch.Delete(key)
	case name == keyStatus && certificate != nil:
		setStatus(&batch, Whole, certificate)
	case name == keyStatus:
		discard(&batch)
		setStatus(&batch, Partial, nil)
	default:
		return nil
	}
	return disk.Write(&batch)
}

// RestoreStatus makes the disk [Whole] with the given certificate, if its manifest has the given summary, and reports
// whether it did. The lost status may have been [Installing], so it drops what a copy has staged.
func RestoreStatus(disk store.KV, want Summary, certificate []byte) (bool, error) {
	m := &lazyManifest{disk: disk}
	if err := m.makeTable(); err != nil || m.Summary() != want {
		return false, err
	}
	var batch store.Batch
	discard(&batch)
	setStatus(&batch, Whole, certificate)
	err := disk.Write(&batch)
	return err == nil, err
}
