package rules

import (
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// Permits reports whether the policy lists a request's key, and allows its address and amount.
func (b *Book) Permits(requester int, key [32]byte, w *request.Withdrawal) bool {
	return b.Lists(requester, key) && b.Forbids(requester, w) == ""
}

// Under returns a book that answers [Book.Permits] as this one would under another policy.
func (b *Book) Under(p *charter.Policy) *Book {
	next := &Book{treasury: b.treasury, charter: b.charter, names: slices.Clone(b.names), numbers: b.numbers, keys: b.keys}
	next.setPolicy(p)
	return next
}
