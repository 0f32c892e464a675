package ids

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

const (
	bandBits = 6 // a page of a filter has 2^bandBits lines, or twice as many
	bandRows = 1 << bandBits
	sumSize  = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// layout interleaves the filters of the oldest runs. It is a table with a column for each run, and a row that
// has all the lines that a hash can probe. The hash's leading bits pick a band of rows, as they pick a filter's
// page, and its last bits pick the row, as they pick a line. Each row ends with a checksum.
type layout struct {
	columns []column // oldest first, from number 0 on
	bits    int      // that pick a band
	rowSize int
	seed    uint32 // of the checksums; it stands for the owner and the columns
}

// column is a run's place in a row. With more pages than there are bands, it has lines from several. With
// fewer, several bands repeat a page.
type column struct {
	*run
	offset int
	pages  int // in one band
}

func (r *run) segmentBits() int { return bits.TrailingZeros64(r.segments()) }

// linesInRow returns how many lines of one page share a row.
func (r *run) linesInRow() int { return r.filterSize / lineSize / bandRows }

// newLayout returns the one with the shortest rows, of which repeats and checksums take an eighth at most.
func newLayout(runs []*run, seed uint32) layout {
	var filters int64
	for _, r := range runs {
		filters += int64(r.segments()) * int64(r.filterSize)
	}
	for bits := runs[0].segmentBits(); ; bits-- {
		l := layout{bits: bits, seed: seed}
		for _, r := range runs {
			c := column{r, l.rowSize, max(int(r.segments()>>bits), 1)}
			l.columns, l.rowSize = append(l.columns, c), l.rowSize+c.pages*r.linesInRow()*lineSize
		}
		if l.rowSize += sumSize; l.size() <= filters+filters/8 || bits == 0 {
			return l
		}
	}
}

func (l *layout) size() int64 { return int64(l.rowSize) << (l.bits + bandBits) }

func (l *layout) rowOf(hash uint64) uint64 { return hash>>(64-l.bits)<<bandBits | hash%bandRows }

// line returns the line that a hash probes, from its row.
func (c *column) line(row []byte, hash uint64) filter {
	page, line := int(c.segmentOf(hash))%c.pages, int(hash/bandRows)%c.linesInRow()
	return row[c.offset+(page*c.linesInRow()+line)*lineSize:][:lineSize]
}

// sum returns the checksum of row n. It covers the row's place too.
func (l *layout) sum(row []byte, n uint64) uint32 {
	return crc32.Update(l.seed^uint32(n), castagnoli, row[:l.rowSize-sumSize])
}

// seal gives checksums to rows, from row n on.
func (l *layout) seal(rows []byte, n uint64) {
	for ; len(rows) > 0; rows, n = rows[l.rowSize:], n+1 {
		binary.LittleEndian.PutUint32(rows[l.rowSize-sumSize:], l.sum(rows, n))
	}
}

// sound checks what seal did.
func (l *layout) sound(rows []byte, n uint64) bool {
	for ; len(rows) > 0; rows, n = rows[l.rowSize:], n+1 {
		if binary.LittleEndian.Uint32(rows[l.rowSize-sumSize:]) != l.sum(rows, n) {
			return false
		}
	}
	return true
}

// A prefix is the hashes that begin with some bits.
type prefix struct {
	value uint64
	bits  int
}

// among returns which of 2^bits equal parts of all hashes hold those of p: the first, and how many.
func (p prefix) among(bits int) (first, n uint64) {
	return p.value << (64 - p.bits) >> (64 - bits), 1 << max(bits-p.bits, 0)
}

// transpose calls move with each of a column's lines under a prefix, in its rows and in its filter's pages.
func (l *layout) transpose(c *column, p prefix, rows, pages []byte, move func(inRow, inPage *[lineSize]byte)) {
	firstBand, bands := p.among(l.bits)
	firstSegment, _ := p.among(c.segmentBits())
	for band := range bands {
		segment, _ := prefix{firstBand + band, l.bits}.among(c.segmentBits())
		cell := int(band)*bandRows*l.rowSize + c.offset
		for at, end := int(segment-firstSegment)*c.filterSize, cell+c.pages*c.linesInRow()*lineSize; cell < end; cell += lineSize {
			for row := range bandRows {
				move((*[lineSize]byte)(rows[cell+row*l.rowSize:]), (*[lineSize]byte)(pages[at:]))
				at += lineSize
			}
		}
	}
}
