package ledger

// Extent is how many deposit addresses each of a group's treasuries has, by number.
type Extent []uint32

// Covers reports whether e has a treasury, with at least so many addresses.
func (e *Extent) Covers(treasury, addresses uint32) bool {
	return int(treasury) < len(*e) && (*e)[treasury] >= addresses
}

// Cover widens e as far as [Extent.Covers] needs.
func (e *Extent) Cover(treasury, addresses uint32) {
	*e = append(*e, make(Extent, max(int(treasury)+1-len(*e), 0))...)
	(*e)[treasury] = max((*e)[treasury], addresses)
}

// Ranges returns one for each treasury.
func (e *Extent) Ranges() []Range {
	ranges := make([]Range, len(*e))
	for n, addresses := range *e {
		ranges[n] = Range{Treasury: uint32(n), Addresses: addresses}
	}
	return ranges
}
