package ids

import (
	"encoding/binary"
	"iter"

	"quorate/internal/treasury/paged"
)

const (
	fanInBits  = 2
	fanIn      = 1 << fanInBits // runs in a merge, and blocks in a segment
	blockBits  = 8              // a block holds 2^blockBits ids on average
	segmentIDs = fanIn << blockBits
	entrySize  = 8 + 4 // a hash, and its number as an offset from the run's first
)

// A run holds the ids of a range of numbers. Hashes are spread evenly, so their leading bits pick
// a block without an index, and a block is small enough to be left unsorted. The blocks of one
// segment share a page of the filter.
type run struct {
	key        paged.Key // of its first block; the filter's pages are in the next Part
	first      uint64    // its lowest number
	shift      int       // from a hash to its block
	filterSize int       // of a page of its filter
	filters    []filter  // by segment; nil until read
}

// place says where run n of a level lies.
func (x *Index) place(level int, n uint64) run {
	first := n * x.runSize(level)
	return run{
		key:        paged.Key{Space: x.space, Part: uint16(1 + 2*level), Page: first >> blockBits},
		first:      first,
		filterSize: filterBytes(level) * segmentIDs,
		shift:      64 - (x.tableBits + level*fanInBits - blockBits),
	}
}

func (x *Index) newRun(level int, n uint64) *run {
	r := x.place(level, n)
	r.filters = make([]filter, x.runSize(level)/segmentIDs)
	return &r
}

func (r *run) blockOf(hash uint64) uint64 { return hash >> r.shift }

func (r *run) blockKey(block uint64) paged.Key { return r.key.Plus(block) }

func (r *run) filterKey(segment uint64) paged.Key {
	return paged.Key{Space: r.key.Space, Part: r.key.Part + 1, Page: r.key.Page/fanIn + segment}
}

// filter returns the page of r's filter that covers hash.
func (x *Index) filter(r *run, hash uint64) filter {
	segment := r.blockOf(hash) / fanIn
	if f := r.filters[segment]; f != nil {
		return f
	}
	// Every page will soon be needed, so its neighbours are read with it, if there is room for them.
	first, n := segment-segment%stepSegments, stepSegments
	keep := x.budget >= n*r.filterSize
	if !keep {
		first, n = segment, 1
	}
	pages := x.store.GetRange(r.filterKey(first), uint64(n))
	for i, page := range pages {
		if len(page) != r.filterSize {
			paged.Corrupt("an id filter has %d bytes", len(page))
		}
		if keep {
			r.filters[first+uint64(i)], x.budget = page, x.budget-len(page)
		}
	}
	return pages[segment-first]
}

func (x *Index) search(r *run, hash uint64, match func(number uint64) bool) bool {
	for h, offset := range entries(x.store.Get(r.blockKey(r.blockOf(hash)))) {
		if h == hash && match(r.first+uint64(offset)) {
			return true
		}
	}
	return false
}

// writeSegments writes blocks and their filters, from the given segment on.
func (x *Index) writeSegments(r *run, segment uint64, blocks [][]byte) {
	for ; len(blocks) > 0; segment, blocks = segment+1, blocks[fanIn:] {
		f := make(filter, r.filterSize)
		for i, block := range blocks[:fanIn] {
			for hash := range entries(block) {
				f.add(hash)
			}
			x.store.Set(r.blockKey(segment*fanIn+uint64(i)), block)
		}
		x.store.Set(r.filterKey(segment), f)
	}
}

func (x *Index) drop(r *run) {
	for _, f := range r.filters {
		x.budget += len(f)
	}
	segments := uint64(len(r.filters))
	x.store.Drop(r.blockKey(0), r.blockKey(segments*fanIn))
	x.store.Drop(r.filterKey(0), r.filterKey(segments))
}

// newBlocks returns empty blocks that will rarely have to grow.
func newBlocks(n int) [][]byte {
	const room = entrySize << blockBits * 5 / 4
	blocks, all := make([][]byte, n), make([]byte, n*room)
	for i := range blocks {
		blocks[i] = all[i*room : i*room : (i+1)*room]
	}
	return blocks
}

func appendEntry(block []byte, hash uint64, offset uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(block, hash), offset)
}

func entries(block []byte) iter.Seq2[uint64, uint32] {
	return func(yield func(hash uint64, offset uint32) bool) {
		for b := block; len(b) >= entrySize; b = b[entrySize:] {
			if !yield(binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint32(b[8:])) {
				return
			}
		}
	}
}
