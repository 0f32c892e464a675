package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// A statement needs the sum that was frozen before a treasury's first movement in a page of events. Each page of events
// has a page with those sums that aren't zero. Before [denseKeys], each sum had a page of its own.

func frozenSumsKey(events uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partDenseFrozenSums, Page: events}
}

func scatteredSumKey(events uint64, treasury uint32) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partFrozenSums, Page: events<<32 | uint64(treasury)}
}

// noteFrozenSum comes before the treasury's first movement in the last page of events.
func (a *account) noteFrozenSum() {
	events, sum := a.events.count/eventsInPage, a.screening.apart.Amount
	switch {
	case sum == 0:
	case a.agreed.has(denseKeys):
		addFrozenSum(a.records.store, events, a.number, sum)
	default:
		a.records.store.Set(scatteredSumKey(events, a.number), appendNumbers(nil, uint64(sum)))
	}
}

func addFrozenSum(s *paged.Store, events uint64, treasury uint32, sum bitcoin.Amount) {
	s.Set(frozenSumsKey(events), appendNumbers(slices.Clip(s.Find(frozenSumsKey(events))), uint64(treasury), uint64(sum)))
}

func (a *account) frozenBefore(events uint64) (sum bitcoin.Amount) {
	if !a.hasScreened {
		return 0
	}
	a.records.store.ReadIfAny(frozenSumsKey(events), func(r *codec.Reader) {
		for r.Len() > 0 && r.Err() == nil {
			if treasury, frozen := r.Uvarint(), bitcoin.ReadSum(r); treasury == uint64(a.number) {
				sum = frozen
			}
		}
	})
	if !a.agreed.has(denseKeys) || events < a.roster.rekeying.events {
		a.records.store.ReadIfAny(scatteredSumKey(events, a.number), func(r *codec.Reader) { sum = bitcoin.ReadSum(r) })
	}
	return sum
}
