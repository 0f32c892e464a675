package checkpoint

import (
	"errors"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

const (
	// FirstKey is the lowest replicated key.
	FirstKey = "\x01"
	// MaxKey bounds a replicated key's length.
	MaxKey = 64
	// segmentKeys divides 256. Keys that differ only in that many values of their last byte share a
	// segment, so pages with consecutive numbers do.
	segmentKeys = 64
)

// Segment describes some neighbouring keys and their values.
type Segment struct {
	ID   string // the lowest key that it could hold
	Size uint64 // of its encoding
	Hash [32]byte
}

// segmentOf returns the id of a key's segment, and the key's place in it.
func segmentOf(key []byte) (id string, slot byte) {
	last := len(key) - 1
	var room [MaxKey]byte
	return string(append(append(room[:0], key[:last]...), key[last]-key[last]%segmentKeys)), key[last] % segmentKeys
}

func sameSegment(a, b []byte) bool {
	last := len(a) - 1
	return len(b) == len(a) && a[last]/segmentKeys == b[last]/segmentKeys && string(a[:last]) == string(b[:last])
}

func keyOf(id string, slot byte) []byte {
	key := []byte(id)
	key[len(key)-1] += slot
	return key
}

// scanSegment visits a segment's values in order. It returns a [store.BadValue] only after all the others.
func scanSegment(state store.Reader, id string, each func(slot byte, value []byte)) error {
	bad, err := salvageSegment(state, id, each)
	if err == nil && len(bad) > 0 {
		return bad[0]
	}
	return err
}

// salvageSegment visits those of a segment's values that can be read, and returns the others.
func salvageSegment(state store.Reader, id string, each func(slot byte, value []byte)) (bad []*store.BadValue, err error) {
	for from := []byte(id); ; {
		err := state.Scan(from, append(keyOf(id, segmentKeys-1), 0), func(key, value []byte) bool {
			if len(key) == len(id) { // a longer key may sort between them
				each(key[len(key)-1]%segmentKeys, value)
			}
			return true
		})
		unread, ok := errors.AsType[*store.BadValue](err)
		if !ok {
			return bad, err
		}
		if len(unread.Key) == len(id) {
			bad = append(bad, unread)
		}
		from = append(slices.Clone(unread.Key), 0)
	}
}

// AppendSegment appends the encoding of the segment with the given id, which a peer may have made up.
// It reads only what the manifest lists: the range of a short id can hold the whole state. With a
// [store.BadValue] it has appended the other pages, which may be those that the peer lacks.
func AppendSegment(dst []byte, state store.Reader, id string) ([]byte, error) {
	entry, err := state.Get([]byte(prefixManifest + id))
	if entry == nil || err != nil {
		return dst, err
	}
	return Segment{ID: id}.Append(dst, state)
}

// Append is [AppendSegment] for one that the state's manifest is known to list.
func (s Segment) Append(dst []byte, state store.Reader) ([]byte, error) {
	err := scanSegment(state, s.ID, func(slot byte, value []byte) { dst = codec.AppendBytes(append(dst, slot), value) })
	return dst, err
}

// ErrMismatch means that a peer's bytes are not those that were certified.
var ErrMismatch = errors.New("the data doesn't have the certified hash")

// decode calls each for the values in a segment's encoding, and returns their pages if they were s's.
func (s Segment) decode(data []byte, each func(slot byte, value []byte)) (pages, error) {
	found, values := make(pages, 0, segmentKeys), make([]store.Op, 0, segmentKeys)
	r := codec.NewReader(data)
	for r.Len() > 0 && len(found) < segmentKeys {
		slot, value := r.Byte(), r.Bytes(len(data))
		found, values = append(found, page{slot: slot}), append(values, store.Op{Value: value})
		each(slot, value)
	}
	for i, hash := range hashValues(values) {
		found[i] = hashedPage(found[i].slot, values[i].Value, hash)
	}
	if r.Close() != nil || found.segment(s.ID) != s {
		return nil, ErrMismatch
	}
	return found, nil
}
