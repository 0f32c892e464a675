package ids

import (
	"slices"
	"sync"
)

// DefaultBudget is what a process has unless it is told otherwise. It holds the filters of 134 million ids.
const DefaultBudget = 360 << 20

// Budget is the memory for filters that the indexes of one process share. Half is divided evenly, and half by
// their numbers of ids. It is safe for concurrent use.
type Budget struct {
	size int

	mu     sync.Mutex
	claims map[*Cache]claim
}

// A claim is an index, as of the last change of its runs.
type claim struct {
	count uint64
	runs  []*run // newest first, and so smallest first
}

// NewBudget returns a budget of the given number of bytes. Memory is taken only as it is used.
func NewBudget(size int) *Budget { return &Budget{size: size, claims: map[*Cache]claim{}} }

// BudgetSize returns that of the cache's whole budget.
func (c *Cache) BudgetSize() int { return c.budget.size }

func (b *Budget) claim(c *Cache, count uint64, runs []*run) {
	b.divide(func() {
		for _, old := range b.claims[c].runs { // an index that was opened again keeps what the last one has read
			i, kept := slices.IndexFunc(runs, func(r *run) bool { return r.key == old.key }), old.kept.Load()
			if i >= 0 && runs[i] != old && kept != nil {
				runs[i].kept.Store(&resident{run: runs[i], chunks: kept.chunks})
			}
		}
		b.claims[c] = claim{count, runs}
	})
}

// divide makes a change, and then settles anew which runs have their filters in memory.
func (b *Budget) divide(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	var all float64
	for _, claim := range b.claims {
		all += float64(claim.count + 1)
	}
	for c, claim := range b.claims {
		share := int(float64(b.size) / 2 * (1/float64(len(b.claims)) + float64(claim.count+1)/all))
		c.share.Store(int64(share))
		claim.grant(share, c.file.Load().end())
	}
}

// grant gives room to the smallest runs that the file lacks. Any run's filter saves the same one read.
func (c claim) grant(room int, inFile uint64) {
	for _, r := range c.runs {
		if room -= int(r.segments()) * r.filterSize; room < 0 || r.end <= inFile {
			r.kept.Store(nil)
		} else if r.kept.Load() == nil {
			r.kept.Store(newResident(r))
		}
	}
}

// period returns by how many ids the file grows at a time: the largest power of two whose filters fit the
// room, together with those of a third more. The merge of those ids into a run that may not fit takes at
// least so many more, and that is the time for writing the file.
func (g geometry) period(room int) uint64 {
	need := func(ids uint64) uint64 {
		ids += ids / 3
		small := min(ids, g.runSize(smallLevels)*4/3)
		return small*uint64(filterBytes(0)) + (ids-small)*uint64(filterBytes(smallLevels))
	}
	period := g.runSize(0)
	for need(2*period) <= uint64(room) {
		period *= 2
	}
	return period
}
