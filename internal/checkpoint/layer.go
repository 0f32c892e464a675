package checkpoint

import (
	"bytes"
	"maps"
	"slices"

	"quorate/internal/store"
)

// layer is one checkpoint's changes, while they are only in memory.
type layer struct {
	batch   store.Batch       // for the disk
	values  map[string][]byte // nil: deleted
	dropped []keyRange        // apart from values
}

type keyRange struct{ from, to string }

func (r keyRange) holds(key string) bool { return key >= r.from && (key < r.to || r.to == "") }

func newLayer(b *store.Batch) *layer {
	l := &layer{values: map[string][]byte{}}
	l.batch.Append(b)
	for op := range l.batch.Ops() {
		switch op.Kind {
		case store.Set:
			l.values[string(op.Key)] = op.Value
		case store.Delete:
			l.values[string(op.Key)] = nil
		case store.DeleteRange:
			r := keyRange{string(op.Key), string(op.Value)}
			maps.DeleteFunc(l.values, func(key string, _ []byte) bool { return r.holds(key) })
			l.dropped = append(l.dropped, r)
		}
	}
	return l
}

func (l *layer) drops(key string) bool {
	return slices.ContainsFunc(l.dropped, func(r keyRange) bool { return r.holds(key) })
}

// Get implements [store.Reader], for the state with all its checkpoints.
func (s *Store) Get(key []byte) ([]byte, error) {
	for _, l := range slices.Backward(s.layers) {
		if value, changed := l.values[string(key)]; changed || l.drops(string(key)) {
			return bytes.Clone(value), nil
		}
	}
	return s.KV.Get(key)
}

// Scan implements [store.Reader] likewise. While checkpoints are pending it reads the whole range
// first, so keep that short.
func (s *Store) Scan(from, to []byte, each func(key, value []byte) bool) error {
	if len(s.layers) == 0 {
		return s.KV.Scan(from, to, each)
	}
	found, wanted := map[string][]byte{}, keyRange{string(from), string(to)}
	err := s.KV.Scan(from, to, func(key, value []byte) bool {
		found[string(key)] = append([]byte{}, value...)
		return true
	})
	if err != nil {
		return err
	}
	for _, l := range s.layers {
		maps.DeleteFunc(found, func(key string, _ []byte) bool { return l.drops(key) })
		for key, value := range l.values {
			if wanted.holds(key) {
				found[key] = value
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if found[key] != nil && !each([]byte(key), found[key]) {
			break
		}
	}
	return nil
}
