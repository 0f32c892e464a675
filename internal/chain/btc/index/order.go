package index

import (
	"crypto/sha256"
	"errors"
	"sort"

	"quorate/internal/base/invariant"
	"quorate/internal/core/ledger"
)

// ErrOtherOrder means that the index rests on ranges that the group's plan lacks, as after a restore from a backup.
var ErrOtherOrder = errors.New("the index was derived from other ranges of addresses than the group has ordered")

// Order is what a group's plan says of its feed. A copy stays valid while the original grows.
type Order struct {
	// Applied is the last position that the plan has applied. Every range from before that has been added.
	Applied uint64
	// Unpaced is for a reader that has no plan. Each range takes effect as soon as it is added.
	Unpaced bool

	ranges  []ledger.Range
	digests [][32]byte // each of the ranges up to there
}

// Basis names the ranges that were ordered before the tick at a position was applied.
type Basis struct {
	Tick   uint64
	Ranges int
	Digest [32]byte
}

// Add appends ranges, in the order of the plan.
func (o *Order) Add(ranges ...ledger.Range) {
	for _, r := range ranges {
		var before []byte
		if n := len(o.ranges); n > 0 {
			invariant.Assert(o.Unpaced || o.ranges[n-1].After <= r.After, "ranges come in the order of the feed")
			before = o.digests[n-1][:]
		}
		o.digests = append(o.digests, sha256.Sum256(append(numbers(uint64(r.Treasury), uint64(r.Addresses), r.After), before...)))
		o.ranges = append(o.ranges, r)
	}
}

// Len counts the ranges.
func (o Order) Len() int { return len(o.ranges) }

func (o Order) basisAt(tick uint64) (b Basis, known bool) {
	if o.Unpaced {
		return Basis{Ranges: len(o.ranges)}, true
	}
	b = Basis{Tick: tick, Ranges: sort.Search(len(o.ranges), func(i int) bool { return o.ranges[i].After >= tick })}
	if b.Ranges > 0 {
		b.Digest = o.digests[b.Ranges-1]
	}
	return b, tick <= o.Applied
}

// supports reports whether the plan has got far enough to vouch for a basis. It fails if it contradicts it.
func (o Order) supports(b Basis) (bool, error) {
	own, known := o.basisAt(b.Tick)
	if known && own != b && !o.Unpaced {
		return false, ErrOtherOrder
	}
	return known, nil
}
