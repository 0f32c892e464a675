// Package ids finds a request's number from the hash of its id, among all requests ever made.
//
// Nearly every id that is looked up is new, and hashes are random, which is the worst case for a
// general store. So the [Index] is a small log-structured tree of its own that hands the store only
// large pages under rising keys:
//
//   - The newest hashes are in a table in memory.
//   - A full table becomes a run: immutable blocks, addressed by the leading bits of the hash,
//     with a Bloom filter.
//   - Four runs of one level are merged into one of the next, a step at a time as ids are added.
//
// Which runs exist, and how far each merge has come, follows from the number of ids alone. There is
// no manifest, and the pages are the same at every signer.
//
// The newer runs' filters are kept in memory, within a [Budget]. Those of the older runs are copied to a
// local file in the background, interleaved so that one read probes them all: see [Cache].
//
// A hash has only 64 bits, so a match is a candidate that the caller checks against its record.
package ids

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"quorate/internal/core/treasury/paged"
)

const (
	tableBits    = 16   // a table, and so a run of level 0, holds 2^tableBits ids
	levels       = 8    // runs of the last level are never merged; an offset in one fits 32 bits
	idsPerStep   = 2048 // each merge takes a step whenever this many ids have been added...
	stepSegments = 16   // ...and writes this many segments
	hashesInPage = 256  // the table's hashes are logged in pages of this many
)

// Index maps hashes to the numbers 0, 1, 2... in the order in which they were added.
type Index struct {
	geometry
	store   *paged.Store
	cache   *Cache
	count   uint64
	saved   uint64 // the ids whose hashes have been handed to the store
	table   table
	runs    [levels][]*run // the live runs of each level, oldest first
	fetched byte           // keeps the compiler from dropping the reads of Prefetch
}

// Open resumes the index that holds count ids, in the pages of the given key space.
// It reads the table, and leaves filters to be read when they are first needed. Until [Index.Use] it has
// a budget of its own, and no file.
func Open(s *paged.Store, space byte, count uint64) *Index { return open(s, space, count, tableBits) }

func open(s *paged.Store, space byte, count uint64, tableBits int) *Index {
	x := &Index{geometry: geometry{space, tableBits}, store: s, count: count, saved: count}
	for level := range levels {
		var first uint64
		if level+1 < levels {
			first = x.finished(level+1) * fanIn
		}
		for n := first; n < x.finished(level); n++ {
			x.runs[level] = append(x.runs[level], x.place(level, n))
		}
	}
	for n := x.tableStart(); n < count; n += hashesInPage {
		page := s.Get(x.logKey(n))
		if uint64(len(page)) != 8*min(hashesInPage, count-n) {
			paged.Corrupt("the page of id %d has %d bytes", n, len(page))
		}
		for ; len(page) > 0; page = page[8:] {
			x.table.add(binary.LittleEndian.Uint64(page))
		}
	}
	x.Use(&Cache{budget: NewBudget(DefaultBudget)})
	return x
}

// Use has the index keep its filters in c, in place of any index that did before. If that was of another history,
// its filters go.
func (x *Index) Use(c *Cache) {
	if x.cache = c; !x.passes(c.landmarks) || c.file.Load().end() > x.count {
		c.disown()
	}
	x.noteLandmarks(x.tableStart())
	c.load(x.geometry, x.count)
	x.claim()
}

// claim tells the budget which runs there are now.
func (x *Index) claim() {
	var runs []*run
	for _, level := range x.runs {
		for _, r := range slices.Backward(level) {
			runs = append(runs, r)
		}
	}
	x.cache.budget.claim(x.cache, x.count, runs)
}

// Find offers match each number that was added with this hash, until it returns true.
func (x *Index) Find(hash uint64, match func(number uint64) bool) bool {
	if x.table.find(hash, x.tableStart(), match) {
		return true
	}
	mask, probe := maskOf(hash), x.cache.probe(hash)
	for _, runs := range x.runs {
		into := merging(runs)
		if f := into.page(hash); f != nil {
			if f.mayHold(hash, mask) && x.search(into.run, hash, match) {
				return true
			}
			runs = runs[fanIn:]
		}
		for _, r := range runs {
			maybe, known := probe.mayHold(r)
			if !known {
				maybe = x.filter(r, hash).mayHold(hash, mask)
			}
			if maybe && x.search(r, hash, match) {
				return true
			}
		}
	}
	return false
}

// OnDisk reports whether a look-up reads the file of filters, so that [Index.Expect] is worth calling.
func (x *Index) OnDisk() bool { return x.cache.file.Load() != nil }

// Expect starts the disk on what [Index.Find] will read for some hashes, and doesn't wait. So the reads overlap.
func (x *Index) Expect(hashes ...uint64) { x.cache.file.Load().expect(hashes) }

// Prefetch brings into the processor's cache what [Index.Find] will read for a few dozen hashes.
// Nearly all of a look-up's time goes on cache misses, and in these tight loops they overlap.
// So do any reads of rows that the kernel has dropped since [Index.Expect].
func (x *Index) Prefetch(hashes []uint64) {
	x.Expect(hashes...)
	sum := x.table.prefetch(hashes)
	for _, runs := range x.runs {
		sum += merging(runs).prefetch(hashes)
		for _, r := range runs {
			sum += r.kept.Load().prefetch(hashes)
		}
	}
	x.fetched = sum
}

// Add gives hash the next number.
func (x *Index) Add(hash uint64) {
	x.table.add(hash)
	x.count++
	if x.store.Trying() {
		x.store.Note((&addition{x: x, hash: hash}).swap)
	}
	if x.count == x.tableStart() {
		x.store.Abandon()
		x.seal()
	}
	if x.count%idsPerStep != 0 {
		return
	}
	if x.store.Spoil(); x.store.Trying() { // a merge changes no answer
		return
	}
	for level := 1; level < levels; level++ {
		x.merge(level)
	}
	x.refresh(false)
}

// refresh has the file of filters written anew, if that is due. That is each time the runs have grown by as
// many ids as the memory has room for.
func (x *Index) refresh(urgent bool) {
	period := x.period(int(x.cache.share.Load()))
	level := min((bits.TrailingZeros64(period)-x.tableBits)/fanInBits, levels-1)
	x.cache.cover(x.geometry, x.finished(level)*x.runSize(level)/period*period, urgent)
}

// addition is an id that a trial has added.
type addition struct {
	x      *Index
	hash   uint64
	undone bool
}

func (a *addition) swap() {
	if a.undone = !a.undone; a.undone {
		a.x.table.removeLast()
		a.x.count--
	} else {
		a.x.table.add(a.hash)
		a.x.count++
	}
}

// Save hands the table's new hashes to the store.
func (x *Index) Save() {
	if x.saved == x.count {
		return
	}
	start := x.tableStart()
	for n := x.saved - x.saved%hashesInPage; n < x.count; n += hashesInPage {
		page := make([]byte, 0, 8*hashesInPage)
		for _, hash := range x.table.hashes[n-start : min(n+hashesInPage, x.count)-start] {
			page = binary.LittleEndian.AppendUint64(page, hash)
		}
		x.store.Set(x.logKey(n), page)
	}
	x.saved = x.count
}

func (x *Index) tableStart() uint64 { return x.count >> x.tableBits << x.tableBits }

func (x *Index) logKey(number uint64) paged.Key {
	return paged.Key{Space: x.space, Page: number / hashesInPage}
}

// lag returns how many more ids are added between a run's last id and the run being finished:
// the time that its own merge takes, after those of the levels below.
func (x *Index) lag(level int) (ids uint64) {
	for l := 1; l <= level; l++ {
		ids += x.runSize(l) / (stepSegments * segmentIDs) * idsPerStep
	}
	return ids
}

// finished returns how many runs of a level have ever been finished.
func (x *Index) finished(level int) uint64 {
	return (x.count - min(x.count, x.lag(level))) / x.runSize(level)
}

// seal turns the full table into a run.
func (x *Index) seal() {
	r := x.place(0, x.finished(0)-1)
	blocks := newBlocks(int(r.segments()) * fanIn)
	for offset, hash := range x.table.hashes {
		b := r.blockOf(hash)
		blocks[b] = appendEntry(blocks[b], hash, uint32(offset))
	}
	x.writeSegments(r, 0, blocks)
	x.runs[0] = append(x.runs[0], r)
	x.store.Drop(x.logKey(r.first), x.logKey(x.count))
	x.noteLandmarks(r.first)
	x.table.reset()
	x.saved = x.count
	x.claim()
}

// merge takes the step that is due, if any, towards the next run of a level. Block i of each of
// the oldest runs below covers the same hashes as segment i of the new one.
func (x *Index) merge(level int) {
	n, size := x.finished(level), x.runSize(level)
	done := x.count > x.lag(level) && (x.count-x.lag(level))%size == 0
	if done {
		n--
	}
	start := (n+1)*size + x.lag(level-1)
	if x.count <= start {
		return
	}
	segment := ((x.count-start)/idsPerStep - 1) * stepSegments
	r, sources := x.place(level, n), x.runs[level-1][:fanIn]
	blocks := newBlocks(stepSegments * fanIn)
	for _, source := range sources {
		for _, block := range x.store.GetRange(source.blockKey(segment), stepSegments) {
			for hash, offset := range entries(block) {
				b := r.blockOf(hash) % (stepSegments * fanIn)
				blocks[b] = appendEntry(blocks[b], hash, offset+uint32(source.first-r.first))
			}
		}
	}
	into := handOver(sources, r, segment, x.writeSegments(r, segment, blocks))
	if done {
		r.kept.Store(into)
		for _, source := range sources {
			x.drop(source)
		}
		x.runs[level-1] = append([]*run(nil), x.runs[level-1][fanIn:]...)
		x.runs[level] = append(x.runs[level], r)
		x.claim()
	}
}
