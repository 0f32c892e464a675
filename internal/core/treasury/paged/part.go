package paged

import (
	"encoding/binary"
	"maps"
	"slices"
)

// Part returns the numbers of all the pages in k's space and part, in order. None may have been dropped.
func (s *Store) Part(k Key) []uint64 {
	found := map[uint64]bool{}
	from := Key{Space: k.Space, Part: k.Part}
	err := s.kv.Scan(from.bytes(), Key{Space: k.Space, Part: k.Part + 1}.bytes(), func(key, _ []byte) bool {
		if len(key) == keySize {
			found[binary.BigEndian.Uint64(key[3:])] = true
		}
		return true
	})
	if err != nil {
		panic(fault{err})
	}
	for pending, page := range s.pending {
		if pending.Space == k.Space && pending.Part == k.Part {
			found[pending.Page] = page != nil
		}
	}
	maps.DeleteFunc(found, func(_ uint64, exists bool) bool { return !exists })
	return slices.Sorted(maps.Keys(found))
}
