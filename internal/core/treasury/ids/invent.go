package ids

import (
	"math/rand/v2"

	"quorate/internal/core/treasury/paged"
)

// Invent writes an index of random hashes for benchmarks, far faster than adding them would. It holds count ids,
// rounded down to a whole table, and returns that number. It calls flush often.
func Invent(s *paged.Store, space byte, count uint64, flush func()) uint64 {
	count = count >> tableBits << tableBits
	x, rng := Open(s, space, count), rand.New(rand.NewPCG(count, 1))
	for _, runs := range x.runs {
		for _, r := range runs {
			for segment := uint64(0); segment < r.segments(); segment += stepSegments {
				x.writeSegments(r, segment, r.inventBlocks(rng, segment*fanIn, stepSegments*fanIn))
				flush()
			}
		}
	}
	for level := 1; level < levels; level++ { // the merges that are under way
		x.count = count
		for x.count = (x.finished(level)+1)*x.runSize(level) + x.lag(level-1); x.count <= count; x.count += idsPerStep {
			x.merge(level)
			flush()
		}
	}
	return count
}

func (r *run) inventBlocks(rng *rand.Rand, first uint64, n int) [][]byte {
	blocks := newBlocks(n)
	for range n << blockBits {
		b := rng.IntN(n)
		blocks[b] = appendEntry(blocks[b], (first+uint64(b))<<r.shift|rng.Uint64()>>(64-r.shift), uint32(rng.Uint64N(r.end-r.first)))
	}
	return blocks
}
