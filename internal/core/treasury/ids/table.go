package ids

import "hash/maphash"

// seed keeps requesters from choosing ids that crowd one stretch of a table. No result depends on it.
var seed = maphash.MakeSeed()

// A table holds the newest hashes. Unlike a Go map, it lets a hash occur twice.
type table struct {
	hashes []uint64 // in the order added
	slots  []uint32 // open addressing, at most half full: an index into hashes plus one, or 0
}

func (t *table) add(hash uint64) {
	if 2*len(t.hashes) == len(t.slots) {
		t.slots = make([]uint32, max(2*len(t.slots), 64))
		for i := range t.hashes {
			t.place(i)
		}
	}
	t.hashes = append(t.hashes, hash)
	t.place(len(t.hashes) - 1)
}

// removeLast undoes add. No other hash was placed after that one, so none has to move.
func (t *table) removeLast() {
	n := len(t.hashes)
	*t.slot(t.hashes[n-1], uint32(n)), t.hashes = 0, t.hashes[:n-1]
}

func (t *table) place(i int) { *t.slot(t.hashes[i], 0) = uint32(i + 1) }

// slot returns the first slot with this content, from a hash's home on.
func (t *table) slot(hash uint64, content uint32) *uint32 {
	last := uint64(len(t.slots) - 1)
	slot := t.home(hash)
	for t.slots[slot] != content {
		slot = (slot + 1) & last
	}
	return &t.slots[slot]
}

// find is [Index.Find] for a table whose first hash has the number first.
func (t *table) find(hash, first uint64, match func(number uint64) bool) bool {
	if len(t.slots) == 0 {
		return false
	}
	last := uint64(len(t.slots) - 1)
	for slot := t.home(hash); t.slots[slot] != 0; slot = (slot + 1) & last {
		if i := t.slots[slot] - 1; t.hashes[i] == hash && match(first+uint64(i)) {
			return true
		}
	}
	return false
}

func (t *table) prefetch(hashes []uint64) (sum byte) {
	for i := 0; i < len(hashes) && len(t.slots) > 0; i++ {
		sum += byte(t.slots[t.home(hashes[i])])
	}
	return sum
}

func (t *table) home(hash uint64) uint64 {
	return maphash.Comparable(seed, hash) & uint64(len(t.slots)-1)
}

func (t *table) reset() {
	t.hashes = t.hashes[:0]
	clear(t.slots)
}
