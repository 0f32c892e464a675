package index

import (
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"quorate/internal/base/invariant"
	"quorate/internal/core/ledger"
)

// ErrOtherOrder means that the index rests on ranges that the group's plan lacks, as after a restore from a backup.
var ErrOtherOrder = errors.New("the index was derived from other ranges of addresses than the group has ordered")

// Order is what a group's plan says of its feed. A copy stays valid while the original grows.
type Order struct {
	// Horizon is the first height that may not be scanned yet. Every range that begins below it has been added.
	Horizon uint64
	// Unpaced is for a reader that has no plan. Each range takes effect as soon as it is added.
	Unpaced bool

	ranges   []ledger.Range
	digests  [][32]byte // each of the ranges up to there
	wallets  []string
	closures []ledger.Range
}

// Basis is what a step assumed of the order.
type Basis struct {
	Horizon uint64 // it had got this far, and no range but these begins below that
	Widens  bool   // the last of them begins at that height, so a plan that is there may not have it yet
	Ranges  int
	Digest  [32]byte
}

// Add appends ranges, in the order of the plan.
func (o *Order) Add(ranges ...ledger.Range) {
	for _, r := range ranges {
		var before []byte
		if n := len(o.ranges); n > 0 {
			invariant.Assert(o.Unpaced || o.ranges[n-1].From <= r.From, "ranges come in the order of the feed")
			before = o.digests[n-1][:]
		}
		content := append(numbers(uint64(r.Treasury), uint64(r.Addresses), r.From), r.Wallet...)
		if r.Closes > 0 {
			content, o.closures = append(content, byte(r.Closes)), append(o.closures, r)
		}
		o.digests = append(o.digests, sha256.Sum256(append(content, before...)))
		o.ranges = append(o.ranges, r)
		if r.Wallet != "" {
			o.wallets = append(o.wallets, r.Wallet)
		}
	}
}

// Wallets returns those that its ranges begin. The caller must not change them.
func (o Order) Wallets() []string { return slices.Clip(o.wallets) }

// Open returns the number of the oldest wallet that no range closes.
func (o Order) Open() int { return o.openAt(math.MaxInt64) }

// openAt is [Order.Open] for the block at a height. Even an unpaced order goes by that, since earlier spends were the group's own.
func (o Order) openAt(height int64) (open int) {
	for _, r := range o.closures {
		if int64(r.From) <= height {
			open = r.Closes
		}
	}
	return open
}

// Len counts the ranges.
func (o Order) Len() int { return len(o.ranges) }

func (o Order) basis(horizon int64, ranges int, widens bool) Basis {
	b := Basis{Horizon: uint64(horizon), Ranges: ranges, Widens: widens}
	if ranges > 0 {
		b.Digest = o.digests[ranges-1]
	}
	return b
}

func (o Order) allows(height int64) bool { return o.Unpaced || uint64(height) < o.Horizon }

// beginsBy reports whether there is an nth range, which is watched in the block at a height.
func (o Order) beginsBy(n int, height int64) bool {
	return n < len(o.ranges) && (o.Unpaced || int64(o.ranges[n].From) <= height)
}

// supports reports whether the plan has got far enough to vouch for a basis. It fails if it contradicts it.
func (o Order) supports(b Basis) (bool, error) {
	switch horizon := int64(b.Horizon); {
	case o.Unpaced:
		return true, nil
	case o.Horizon < b.Horizon, o.Horizon == b.Horizon && b.Widens && len(o.ranges) < b.Ranges:
		return false, nil
	case len(o.ranges) < b.Ranges, o.basis(horizon, b.Ranges, b.Widens) != b, o.beginsBy(b.Ranges, horizon-1):
		return false, ErrOtherOrder
	}
	return true, nil
}
