package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// The parts of [spaceBooks] that have dense keys, in place of the parts with like names that earlier plans wrote.
const (
	partDenseHistory uint16 = 0x800 + iota
	partDenseRemoved
	partDenseScreened
	partDenseScreenedCoins
	partDenseFrozenSums
)

// A series is a kind of page that each treasury numbers for itself. Before [denseKeys], each number had a branch of the
// checkpoint's manifest to itself. Such a page counts until there is one under the dense key.
type series struct{ scattered, dense uint16 }

var (
	historyPages  = series{partHistory, partDenseHistory}
	removedPages  = series{partRemoved, partDenseRemoved}
	screenedPages = series{partScreened, partDenseScreened}
)

func (s series) scatteredKey(treasury uint32, n uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: s.scattered, Page: n<<32 | uint64(treasury)}
}

func (s series) denseKey(treasury uint32, n uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: s.dense, Page: paged.Dense(treasury, n)}
}

// find returns a page, or nil.
func (s series) find(store *paged.Store, treasury uint32, n uint64) []byte {
	if page := store.Find(s.denseKey(treasury, n)); page != nil {
		return page
	}
	return store.Find(s.scatteredKey(treasury, n))
}

// read decodes a page that must exist.
func (s series) read(store *paged.Store, treasury uint32, n uint64, decode func(*codec.Reader)) {
	page := s.find(store, treasury, n)
	if page == nil {
		paged.Corrupt("page %v is missing", s.denseKey(treasury, n))
	}
	paged.Decode(s.denseKey(treasury, n), page, decode)
}

// newKey returns the key under which the present epoch writes a page.
func (s series) newKey(g *agreement, treasury uint32, n uint64) paged.Key {
	if g.has(denseKeys) {
		return s.denseKey(treasury, n)
	}
	return s.scatteredKey(treasury, n)
}
