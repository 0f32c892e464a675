package ids

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync/atomic"

	"quorate/internal/core/treasury/paged"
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
	level      int
	key        paged.Key // of its first block; the filter's pages are in the next Part
	first, end uint64    // its numbers
	shift      int       // from a hash to its block
	filterSize int       // of a page of its filter

	kept atomic.Pointer[resident] // nil unless the budget has room for its filter
}

// geometry says where an index's runs lie.
type geometry struct {
	space     byte
	tableBits int
}

// runSize returns how many ids a run of this level holds. Run n holds those from n*runSize on.
func (g geometry) runSize(level int) uint64 { return 1 << (g.tableBits + level*fanInBits) }

// place returns run n of a level.
func (g geometry) place(level int, n uint64) *run {
	first := n * g.runSize(level)
	return &run{
		level:      level,
		key:        paged.Key{Space: g.space, Part: uint16(1 + 2*level), Page: first >> blockBits},
		first:      first,
		end:        first + g.runSize(level),
		filterSize: filterBytes(level) * segmentIDs,
		shift:      64 - (g.tableBits + level*fanInBits - blockBits),
	}
}

func (r *run) segments() uint64 { return (r.end - r.first) / segmentIDs }

func (r *run) segmentOf(hash uint64) uint64 { return r.blockOf(hash) / fanIn }

func (r *run) blockOf(hash uint64) uint64 { return hash >> r.shift }

func (r *run) blockKey(block uint64) paged.Key { return r.key.Plus(block) }

func (r *run) filterKey(segment uint64) paged.Key {
	return paged.Key{Space: r.key.Space, Part: r.key.Part + 1, Page: r.key.Page/fanIn + segment}
}

// appendFilters appends n pages of r's filter, from the given segment's on.
func (r *run) appendFilters(dst []byte, s *paged.Store, segment, n uint64) []byte {
	dst = slices.Grow(dst, int(n)*r.filterSize)
	for _, page := range s.GetRange(r.filterKey(segment), n) {
		if len(page) != r.filterSize {
			paged.Corrupt("an id filter has %d bytes", len(page))
		}
		dst = append(dst, page...)
	}
	return dst
}

func (x *Index) search(r *run, hash uint64, match func(number uint64) bool) bool {
	for h, offset := range entries(x.store.Get(r.blockKey(r.blockOf(hash)))) {
		if h == hash && match(r.first+uint64(offset)) {
			return true
		}
	}
	return false
}

// writeSegments writes blocks and their filters, from the given segment on. It returns the filters.
func (x *Index) writeSegments(r *run, segment uint64, blocks [][]byte) []byte {
	filters := make([]byte, len(blocks)/fanIn*r.filterSize)
	for rest := filters; len(blocks) > 0; segment, blocks, rest = segment+1, blocks[fanIn:], rest[r.filterSize:] {
		f := filter(rest[:r.filterSize:r.filterSize])
		for i, block := range blocks[:fanIn] {
			for hash := range entries(block) {
				f.add(hash)
			}
			x.store.Set(r.blockKey(segment*fanIn+uint64(i)), block)
		}
		x.store.Set(r.filterKey(segment), f)
	}
	return filters
}

func (x *Index) drop(r *run) {
	segments := r.segments()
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
