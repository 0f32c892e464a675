package replica

import "quorate/internal/core/treasury"

// carries reports whether it is the signer's turn to put a whole report in its block, and not a brief one.
//
// An entry with payments has a carrier in every quorum. So a signer that has just failed doesn't delay it.
// Deposits alone need one carrier.
func (r *running) carries(report *treasury.Report) bool {
	size := r.cfg.Charter.Size()
	first := int(report.Position % uint64(size))
	switch {
	case report.Deposits.Size() < r.cfg.Limits.BriefFrom:
		return true
	case len(report.Confirmed) > 0:
		return (r.self-first+size)%size <= size-r.cfg.Charter.Quorum()
	}
	for absent := r.roster.Absent().Without(r.self); absent.Has(first); {
		first = (first + 1) % size
	}
	return first == r.self
}
