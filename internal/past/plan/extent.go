package plan

import (
	"crypto/sha256"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
)

// Extent is how much a treasury has on record. Within one history each figure only grows.
type Extent struct{ Requests, Templates, Confirmed uint64 }

// Extent returns the treasury's extent.
func (t *Treasury) Extent() Extent {
	return Extent{t.records.count, t.totals.Templates, t.totals.Confirmed}
}

// Covers reports whether a state with this extent can come after one with the other.
func (e Extent) Covers(earlier Extent) bool {
	return e.Requests >= earlier.Requests && e.Templates >= earlier.Templates && e.Confirmed >= earlier.Confirmed
}

// ReadExtent reads the extent of a stored treasury. It gets one page, whose start all formats share.
func ReadExtent(kv store.KV) (_ Extent, err error) {
	defer paged.Catch(&err)
	head, t := codec.NewReader(paged.New(kv).Get(headKey)), new(Treasury)
	head.Uvarint()
	head.Fill(make([]byte, sha256.Size))
	t.loadFigures(head)
	return t.Extent(), nil
}

// UntaggedFrom returns a payment in flight, from a template on, that doesn't name its requests.
func (t *Treasury) UntaggedFrom(first uint64) (id bitcoin.TxID, ok bool) {
	for n := first; n < t.flights.next; n++ {
		if f := t.flights.get(n); f != nil && len(f.payees) > 0 && f.LockTime == 0 {
			return f.ID(), true
		}
	}
	return id, false
}
