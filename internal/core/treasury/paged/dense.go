package paged

import (
	"math/bits"

	"quorate/internal/base/invariant"
)

// A checkpoint hashes the keys that share all but their last 16 bits as one branch, and goes through every branch each
// time. So the pages of a part must have neighbouring numbers.

// tierShift leaves room above it for the number of a tier.
const tierShift = 58

// Dense returns the number of an owner's nth page, where any of many owners may have few pages or millions.
//
// Pages lie in tiers, each with four times the room for an owner as the one before. So an owner with N pages
// has about log N + N/65,536 branches, and owners with few pages share theirs.
func Dense(owner uint32, n uint64) uint64 {
	tier := (bits.Len64(n) + 1) / 2
	invariant.Assert(bits.Len32(owner)+2*tier <= tierShift, "an owner's pages fit their tier")
	return uint64(tier)<<tierShift | uint64(owner)<<(2*tier) | n
}
