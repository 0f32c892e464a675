package ids

import (
	"slices"

	"quorate/internal/core/treasury/paged"
)

// landmarkCount is how many ids stand for a history.
const landmarkCount = 16

// landmarks are some ids at the end of the newest run, or just after it. A state that has them under the same
// numbers is taken to have the same runs. A peer's may not, if most of the group has gone back to backups.
type landmarks struct {
	first  uint64
	hashes []uint64
}

// noteLandmarks takes them from the table, which begins with the given number, unless that is empty.
func (x *Index) noteLandmarks(start uint64) {
	hashes := x.table.hashes
	if skipped := len(hashes) - min(len(hashes), landmarkCount); len(hashes) > 0 {
		x.cache.landmarks = landmarks{start + uint64(skipped), slices.Clone(hashes[skipped:])}
	}
}

// passes reports whether the index has those of the landmarks that it has reached. It reads no filter.
func (x *Index) passes(l landmarks) (all bool) {
	var err error // then it doesn't
	defer paged.Catch(&err)
	for i, hash := range l.hashes {
		if number := l.first + uint64(i); number < x.count && !x.has(hash, number) {
			return false
		}
	}
	return true
}

func (x *Index) has(hash, number uint64) bool {
	match := func(n uint64) bool { return n == number }
	for _, r := range slices.Concat(x.runs[:]...) {
		if r.first <= number && number < r.end {
			return x.search(r, hash, match)
		}
	}
	return x.table.find(hash, x.tableStart(), match)
}
