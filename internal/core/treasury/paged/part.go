package paged

import (
	"encoding/binary"
	"maps"
	"slices"
)

// Part returns the numbers of all the pages in k's space and part, in order. None may have been dropped.
func (s *Store) Part(k Key) []uint64 {
	return s.Between(Key{Space: k.Space, Part: k.Part}, Key{Space: k.Space, Part: k.Part + 1})
}

// Between is [Store.Part] for the pages in [from, to), which must all be of one part.
func (s *Store) Between(from, to Key) []uint64 {
	found := map[uint64]bool{}
	err := s.kv.Scan(from.bytes(), to.bytes(), func(key, _ []byte) bool {
		if len(key) == keySize {
			found[binary.BigEndian.Uint64(key[3:])] = true
		}
		return true
	})
	if err != nil {
		panic(fault{err})
	}
	for pending, page := range s.pending {
		if pending.compare(from) >= 0 && pending.compare(to) < 0 {
			found[pending.Page] = page != nil
		}
	}
	maps.DeleteFunc(found, func(_ uint64, exists bool) bool { return !exists })
	return slices.Sorted(maps.Keys(found))
}
