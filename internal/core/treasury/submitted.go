package treasury

// WasSubmitted reports whether the order has counted a template in flight as in the ledger's mempool. The ledger may have lost it since.
func (t *Treasury) WasSubmitted(n uint64) bool {
	return t.group().flights.get(n) != nil && t.group().flights.isSubmitted(n)
}
