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

// Preparing is a [Paced] ledger that gets ready for a wallet before that begins, so that no confirmation waits for it.
type Preparing interface {
	// Expect names the wallet that the group has voted for, as [Range.Wallet] will, or "" if there is none. It changes
	// no entry, so the vote can be repealed. Streams answer with [Update.Prepared]. It doesn't block.
	Expect(wallet string)
}

// Range is a treasury's home, and its deposit addresses from 1 to Addresses, in every wallet that has begun or will.
type Range struct {
	Treasury, Addresses uint32
	// From is the height of the first block that is scanned for them, on Bitcoin.
	From uint64
	// Wallet, unless it is empty, is the witness script of the group's next wallet, without a marker. That begins here,
	// with the addresses of all earlier ranges. Treasury and Addresses are then zero.
	Wallet string
	// Closes, unless it is zero, closes the wallets below that number: see [Transaction.Abandoned]. Treasury and Addresses are then zero.
	Closes int
}

// Widens reports whether the range has addresses of its own, and neither begins a wallet nor closes any.
func (r Range) Widens() bool { return r.Wallet == "" && r.Closes == 0 }
