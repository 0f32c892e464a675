package store

import (
	"cmp"
	"maps"
	"slices"
)

// usage is a survey's result: for each full volume, by number, its size and the bytes of it in use.
type usage struct{ sizes, used map[uint64]uint64 }

// chooser decides which volumes to free. Freeing one costs a copy of what is still in use. That is a poor
// trade near the half at which a busy signer's volumes come to rest, and wasted on values that are about to
// go anyway. So a volume waits until two thirds of it are unused and its use has stopped falling. Only while
// the store as a whole is sparse do the emptiest go sooner.
type chooser struct {
	tight  bool              // see [Options]
	before map[uint64]uint64 // the use of the volumes that were sparse at the last survey
}

// settledShare: a volume has settled if it lost less than one part in this many between two surveys.
const settledShare = 64

func (c *chooser) sparse(used, size uint64) bool {
	return used < size/2 || c.tight && used < size/4*3
}

// choose returns the volumes to free.
func (c *chooser) choose(u usage) map[uint64]bool {
	chosen, waiting := map[uint64]bool{}, map[uint64]uint64{}
	var allUsed, allSize uint64 // once the chosen ones are freed
	for number, size := range u.sizes {
		used := u.used[number]
		before, known := c.before[number]
		switch {
		case !c.sparse(used, size):
		case used == 0 || used < size/3 && known && before-used < size/settledShare:
			chosen[number], size = true, used
		default:
			waiting[number] = used
		}
		allUsed, allSize = allUsed+used, allSize+size
	}
	share := func(number uint64) float64 { return float64(u.used[number]) / float64(u.sizes[number]) }
	for _, number := range slices.SortedFunc(maps.Keys(waiting), func(a, b uint64) int { return cmp.Compare(share(a), share(b)) }) {
		if c.sparse(allUsed, allSize) {
			chosen[number], allSize = true, allSize-u.sizes[number]+u.used[number]
		}
	}
	c.before = waiting
	return chosen
}
