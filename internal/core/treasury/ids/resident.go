package ids

import (
	"slices"

	"quorate/internal/core/treasury/paged"
)

// resident is a run's filter in memory. Only the index's goroutine uses it.
type resident struct {
	*run
	chunks [][]byte  // of stepSegments pages; each is nil until it is read
	into   *resident // the run that it is being merged into, if it is the first of the sources
}

func newResident(r *run) *resident {
	return &resident{run: r, chunks: make([][]byte, r.segments()/stepSegments)}
}

// page returns the page of the filter that covers hash, if that is in memory. The resident may be nil.
func (m *resident) page(hash uint64) filter {
	if m == nil {
		return nil
	}
	segment := m.segmentOf(hash)
	if chunk := m.chunks[segment/stepSegments]; chunk != nil {
		return chunk[int(segment%stepSegments)*m.filterSize:][:m.filterSize]
	}
	return nil
}

func (m *resident) prefetch(hashes []uint64) (sum byte) {
	for i := 0; m != nil && i < len(hashes); i++ {
		if f := m.page(hashes[i]); f != nil {
			sum += f.line(hashes[i])[0]
		}
	}
	return sum
}

// filter returns the page of r's filter that covers hash.
func (x *Index) filter(r *run, hash uint64) filter {
	segment, kept := r.segmentOf(hash), r.kept.Load()
	if kept == nil {
		x.refresh(true)
		return r.appendFilters(nil, x.store, segment, 1)
	}
	kept.read(x.store, segment/stepSegments) // every page will soon be needed
	return kept.page(hash)
}

func (m *resident) read(s *paged.Store, chunk uint64) {
	if m.chunks[chunk] == nil {
		m.chunks[chunk] = m.appendFilters(nil, s, chunk*stepSegments, stepSegments)
	}
}

// ReadFilters reads all filters that belong in memory. Otherwise the first few thousand look-ups do, and their
// requests wait for seconds.
func (x *Index) ReadFilters() {
	defer paged.Catch(new(error)) // a look-up will meet it too
	for _, r := range slices.Concat(x.runs[:]...) {
		if kept := r.kept.Load(); kept != nil {
			for chunk := range uint64(len(kept.chunks)) {
				kept.read(x.store, chunk)
			}
		}
	}
}

// merging returns as much as is in memory of the run that a level's oldest are being merged into, or nil.
func merging(level []*run) *resident {
	if len(level) >= fanIn {
		if first := level[0].kept.Load(); first != nil {
			return first.into
		}
	}
	return nil
}

// handOver keeps the filters that a step of a merge has made, in place of the sources' for the same hashes, if
// those are in memory. Otherwise all signers would stop at once, at the merge's end, to read them back.
func handOver(sources []*run, r *run, segment uint64, filters []byte) *resident {
	first := sources[0].kept.Load()
	if first == nil {
		return nil
	}
	if first.into == nil {
		first.into = newResident(r)
	}
	chunk := segment / stepSegments
	first.into.chunks[chunk] = filters
	for _, source := range sources {
		if kept := source.kept.Load(); kept != nil && chunk%fanIn == fanIn-1 {
			kept.chunks[chunk/fanIn] = nil
		}
	}
	return first.into
}
