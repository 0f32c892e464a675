package store

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// One bad sector can take many batches that the index doesn't have yet. The owner can check and fetch most of what they
// held, but not what it must remember of itself. So a sync puts each change of such a key in the index's tables too:
// see [Options.Vital]. Lost batches can then only have set the state back, which the logs bound like any gap.
const (
	// keyGuarded says that no synced batch beyond the index's end changes a vital key.
	keyGuarded = prefixReserved + "guarded"
	// keyBehind says that the state may have gone back. [Open] turns it into [KeyGaps].
	keyBehind = "\x00store/behind"
)

// vitalKeys counts the changes of vital keys.
type vitalKeys struct {
	owners           []string // none if the store doesn't guard any
	repeated         []string
	repeating        bool // under the lock for writing
	indexed, flushed atomic.Uint64
}

var vitalFlags = []string{KeySuspect, KeyForgot, KeyGaps, keyBehind}

func (v *vitalKeys) changedBy(b *Batch) bool {
	if len(v.owners) == 0 || v.repeating {
		return false
	}
	for op := range b.Ops() {
		if slices.Contains(vitalFlags, string(op.Key)) || slices.Contains(v.owners, string(op.Key)) {
			return true
		}
	}
	return false
}

// repeatVital writes the vital and repeated keys again, at each start and in each new volume. A rebuilt index can
// rely only on the latest volumes, and the batch that set such a key may have been freed long ago. It deletes those
// that are absent, so that the batch says all about them: see [coversAll]. It needs the lock.
func (s *diskKV) repeatVital() error {
	v := &s.vital
	if len(v.owners) == 0 || v.repeating {
		return nil
	}
	var b Batch
	for _, key := range slices.Concat(vitalFlags, v.owners, v.repeated) {
		entry, err := s.entry([]byte(key))
		if err != nil {
			return err
		}
		if _, large := asPointer(entry); entry == nil {
			b.Delete([]byte(key))
		} else if !large {
			b.Set([]byte(key), entry)
		}
	}
	v.repeating = true
	defer func() { v.repeating = false }()
	return s.write(&b)
}

// coversAll reports whether a batch sets or deletes each of some keys. What earlier ones did to those no longer matters.
func coversAll(b *Batch, keys []string) bool {
	left := slices.Clone(keys)
	for op := range b.Ops() {
		if op.Kind != DeleteRange {
			left = slices.DeleteFunc(left, func(key string) bool { return key == string(op.Key) })
		}
	}
	return len(left) == 0
}

// flushVital makes the index durable, if it has a vital change that is not.
func (s *diskKV) flushVital() error {
	indexed := s.vital.indexed.Load()
	if indexed == s.vital.flushed.Load() {
		return nil
	}
	if err := s.flushIndex(); err != nil {
		return err
	}
	s.vital.flushed.Store(indexed) // if that takes it back, the next sync flushes once more
	return nil
}

// isGuarded reports whether an index has [keyGuarded].
func (v *view) isGuarded() (bool, error) {
	entry, err := v.entry([]byte(keyGuarded))
	return entry != nil, err
}

// settleGuard ends a start. It makes [keyGuarded] true of this run.
func (s *diskKV) settleGuard(was bool) (err error) {
	switch guards := len(s.vital.owners) > 0; {
	case guards == was:
		return s.flushVital()
	case guards:
		err = s.db.Set([]byte(keyGuarded), nil, pebble.NoSync)
	default:
		err = s.db.Delete([]byte(keyGuarded), pebble.NoSync)
	}
	s.forget()
	s.vital.indexed.Add(1)
	return cmp.Or(err, s.flushVital())
}

// boundSetback turns [keyBehind] into [KeyGaps]. The logs may no longer lead on from a state that has gone back.
func boundSetback(state KV, blocks, history *segmentLog, o Options) error {
	if behind, err := state.Get([]byte(keyBehind)); behind == nil {
		return err
	}
	_, _, bounds := readMark(o, blocks.dir)
	bounds.Key = max(bounds.Key, blocks.bounds.Key, history.bounds.Key+1)
	if err := blocks.Read(bounds.Note+1, func(key uint64, record []byte) bool {
		if o.Own == nil || o.Own(record) {
			bounds.Note = max(bounds.Note, key)
		}
		return true
	}); err != nil {
		return err
	}
	if err := RaiseGaps(state, bounds); err != nil {
		return err
	}
	var b Batch
	b.Delete([]byte(keyBehind))
	return state.Write(&b)
}
