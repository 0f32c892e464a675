package ledger

import "errors"

// ErrUnfit means that a node can't serve a group until its operator acts: it is on another network, has pruned
// blocks that are needed, or refuses the credentials. It says nothing of the group's history, so it halts nobody.
var ErrUnfit = errors.New("the Bitcoin node can't be used")

// Paced is a [Ledger] on a chain that keeps no record of what a group watches. Every signer's feed must still
// widen at the same entry, so it takes that from the plan, and goes no further than the plan allows.
type Paced interface {
	// Ordered says that no further range can begin below a height. ranges returns the plan's, from the nth on.
	// It must be called before the first stream, and whenever either may have changed. It doesn't block.
	Ordered(horizon uint64, ranges func(from int) []Range)
}

// Range is a treasury's home, and its deposit addresses from 1 to Addresses.
type Range struct {
	Treasury, Addresses uint32
	// From is the height of the first block that is scanned for them, on Bitcoin.
	From uint64
}
