package tag

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
)

// Kind is what a transaction that spends a group's coins shows itself to be. Whoever has the keys can imitate any.
type Kind uint8

// The kinds.
const (
	// Unmarked is a fan-out, a merge, a child, a move of old wallets' coins or of a salvage, or an ordinary wallet's
	// transaction. So is a payment from before plan 4, and a sweep from before plan 5.
	Unmarked Kind = iota
	// Payment has a tag, and pays requests.
	Payment
	// Sweep sends a retired treasury's funds on.
	Sweep
	// Return sends a frozen deposit back.
	Return
	// SweepOrReturn is a sweep of one coin, or a return under plan 7, which bore a sweep's mark. Only the coin's record tells.
	SweepOrReturn
)

func (k Kind) String() string {
	return [...]string{"unmarked", "payment", "sweep", "return", "sweep or return"}[k]
}

// PaysAway reports whether such a transaction has one output, which the operators chose. It has no change, and pays no request.
func (k Kind) PaysAway() bool { return k == Sweep || k == Return || k == SweepOrReturn }

// KindOf is the one place that reads a transaction's marks.
func KindOf(tx *bitcoin.Tx) Kind {
	hops, oneCoin := ledger.HopsOf(tx.Sequence(0)), len(tx.Inputs) == 1
	switch {
	case isOn(tx):
		return Payment
	case hops == 0:
		return Unmarked
	case oneCoin && hops == ledger.ReturnHops:
		return Return
	case oneCoin && hops == 1:
		return SweepOrReturn
	}
	return Sweep
}
