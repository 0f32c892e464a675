package treasury

import "quorate/internal/base/prefetch"

// A flight's ids and scripts lie wherever their requests were read. So flights that are about to be hashed are fetched
// together, a level of pointers at a time, as accounts are in warm.go.

// Warm fetches what [Flights.AppendPayment] reads of a few dozen templates. It changes no result.
func (x *Flights) Warm(templates []uint64) {
	var room [flightsInPage]*flight
	found := room[:0]
	for _, n := range templates {
		if f := x.flights.get(n); f != nil {
			prefetch.Value(f)
			found = append(found, f)
		}
	}
	for _, f := range found {
		f.warmLists()
	}
	for _, f := range found {
		f.warmTexts()
	}
}

func (f *flight) warmLists() {
	prefetch.Slice(f.payees)
	prefetch.Slice(f.Outputs)
	prefetch.String(f.payer)
}

func (f *flight) warmTexts() {
	for i := range f.payees {
		prefetch.String(f.payees[i].id)
	}
	for i := range f.Outputs {
		prefetch.Slice(f.Outputs[i].Script)
	}
}
