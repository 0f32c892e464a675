package ids

import "encoding/binary"

const (
	lineWords = 4
	lineSize  = 8 * lineWords

	smallLevels = 3 // see filterBytes
)

// A filter is a split-block Bloom filter: a hash sets two bits in each word of one line. A probe
// so costs one cache miss. Its size is a power of two.
type filter []byte

// filterBytes returns the size of a level's filters for each id. A false alarm costs the same in
// any run, and the lower levels have half of the runs but few of the ids, so they get more.
func filterBytes(level int) int {
	if level < smallLevels {
		return 4
	}
	return 2
}

type mask [lineWords]uint64

// maskOf mixes the hash first, since its leading bits are the same throughout a segment.
func maskOf(hash uint64) (m mask) {
	bits := hash * 0x9e3779b97f4a7c15 >> 16
	for i := range m {
		m[i] = 1<<(bits&63) | 1<<(bits>>6&63)
		bits >>= 12
	}
	return m
}

func (f filter) line(hash uint64) *[lineSize]byte {
	return (*[lineSize]byte)(f[hash*lineSize&uint64(len(f)-1):])
}

func (f filter) add(hash uint64) {
	line := f.line(hash)
	for i, bits := range maskOf(hash) {
		binary.LittleEndian.PutUint64(line[8*i:], binary.LittleEndian.Uint64(line[8*i:])|bits)
	}
}

func (f filter) mayHold(hash uint64, m mask) bool {
	line := f.line(hash)
	var missing uint64
	for i := range m {
		missing |= m[i] &^ binary.LittleEndian.Uint64(line[8*i:])
	}
	return missing == 0
}
