package access

import "quorate/internal/core/request"

// Coverage returns that of the treasuries that list a key as a requester or a reader.
func (k *Keys) Coverage(key Key) (c request.Coverage) {
	k.read(func() { c = k.coverage[key] })
	return c
}

// toggleCoverage adds a treasury to the coverage of each key in an entry, or takes it out again.
func (k *Keys) toggleCoverage(treasury uint32, e entry) {
	one, seen := request.CoverageOf(treasury), map[Key]bool{}
	for _, keys := range [][]Key{e.keys, e.readers} {
		for _, key := range keys {
			seen[key] = true
		}
	}
	for key := range seen {
		if k.coverage[key] ^= one; k.coverage[key] == 0 {
			delete(k.coverage, key)
		}
	}
}
