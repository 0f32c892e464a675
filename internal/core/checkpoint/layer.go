package checkpoint

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"quorate/internal/base/store"
)

// layer is the changes from one checkpoint to the next, while they are only in memory.
type layer struct {
	values   map[string][]byte   // nil: deleted
	keys     map[string][]string // of values, by branch, so that a scan need not go through them all
	dropped  []keyRange          // apart from values
	segments map[string]pages    // those that changed, by id
	index    store.Batch         // their entries and hints, once the layer is sealed
}

type keyRange struct{ from, to string }

func (r keyRange) holds(key string) bool { return key >= r.from && (key < r.to || r.to == "") }

func newLayer() *layer {
	return &layer{values: map[string][]byte{}, keys: map[string][]string{}, segments: map[string]pages{}}
}

// apply takes a range, or the ops of one segment.
func (l *layer) apply(ops []store.Op) {
	if op := ops[0]; op.Kind == store.DeleteRange {
		r := keyRange{string(op.Key), string(op.Value)}
		maps.DeleteFunc(l.values, func(key string, _ []byte) bool { return r.holds(key) })
		l.dropped = append(l.dropped, r)
		return
	}
	prefix := prefixOf(string(ops[0].Key))
	keys := l.keys[prefix]
	for _, op := range ops {
		key, known := string(op.Key), len(l.values)
		if op.Kind == store.Set {
			l.values[key] = op.Value
		} else {
			l.values[key] = nil
		}
		if len(l.values) > known {
			keys = append(keys, key)
		}
	}
	l.keys[prefix] = keys
}

// addTo adds the layer's changes to a batch for the disk, and calls rest between short steps.
func (l *layer) addTo(b *store.Batch, rest func()) {
	const stepKeys = 512
	for _, r := range l.dropped {
		b.DeleteRange([]byte(r.from), []byte(r.to))
	}
	for i, key := range slices.Sorted(maps.Keys(l.values)) {
		if i%stepKeys == 0 {
			rest()
		}
		if value := l.values[key]; value != nil {
			b.Set([]byte(key), value)
		} else {
			b.Delete([]byte(key))
		}
	}
	b.Append(&l.index)
}

func (l *layer) drops(key string) bool {
	return slices.ContainsFunc(l.dropped, func(r keyRange) bool { return r.holds(key) })
}

// over applies the layer's changes to a segment's pages. It asks for each key, since a layer can have thousands.
func (l *layer) over(id string, ps pages) pages {
	key := []byte(id)
	for slot := range byte(segmentKeys) {
		if value, changed := l.values[string(key)]; value != nil {
			ps = ps.with(newPage(slot, value))
		} else if changed || l.drops(string(key)) {
			ps = slices.DeleteFunc(ps, func(p page) bool { return p.slot == slot })
		}
		key[len(key)-1]++
	}
	return ps
}

// collect adds the layer's values in a range to found.
func (l *layer) collect(r keyRange, found map[string][]byte) {
	for prefix, keys := range l.keys {
		if !r.holds(prefix) && !strings.HasPrefix(r.from, prefix) {
			continue
		}
		for _, key := range keys {
			if !r.holds(key) {
				continue
			}
			if value, changed := l.values[key]; changed { // or it was dropped with a range
				found[key] = value
			}
		}
	}
}

// Get implements [store.Reader], for the state with all that was written. It may return [Absent].
func (s *Store) Get(key []byte) ([]byte, error) {
	for _, l := range slices.Backward(s.layers) {
		if value, changed := l.values[string(key)]; changed || l.drops(string(key)) {
			return bytes.Clone(value), nil
		}
	}
	return s.getStored(key)
}

// Scan implements [store.Reader] likewise. It reads the whole range first, so keep that short. It passes over
// absent pages, so read settled ones with Get.
func (s *Store) Scan(from, to []byte, each func(key, value []byte) bool) error {
	found, wanted := map[string][]byte{}, keyRange{string(from), string(to)}
	err := s.beneath.Scan(from, to, func(key, value []byte) bool {
		found[string(key)] = append([]byte{}, value...)
		return true
	})
	if err != nil {
		return err
	}
	for _, l := range s.layers {
		maps.DeleteFunc(found, func(key string, _ []byte) bool { return l.drops(key) })
		l.collect(wanted, found)
	}
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if found[key] != nil && !each([]byte(key), found[key]) {
			break
		}
	}
	return nil
}
