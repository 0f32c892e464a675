package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/treasury/paged"
)

// Extent is how much a treasury has on record. Within one history each figure only grows.
type Extent struct{ Requests, Templates, Confirmed uint64 }

// Extent returns that of a treasury with these totals, and so many requests.
func (s *Totals) Extent(requests uint64) Extent { return Extent{requests, s.Templates, s.Confirmed} }

// Extent returns the whole group's.
func (t *Treasury) Extent() Extent { return t.group().roster.sums.totals.Extent(t.Requests()) }

// Covers reports whether a state with this extent can come after one with the other.
func (e Extent) Covers(earlier Extent) bool {
	return e.Requests >= earlier.Requests && e.Templates >= earlier.Templates && e.Confirmed >= earlier.Confirmed
}

// ReadExtent reads the extent of a stored treasury. It gets one page.
func ReadExtent(kv store.KV) (_ Extent, err error) {
	defer paged.Catch(&err)
	head := codec.NewReader(paged.New(kv).Get(headKey))
	if _, err := readPreamble(head); err != nil {
		return Extent{}, err
	}
	return readExtent(head), nil
}

func readExtent(head *codec.Reader) Extent {
	return Extent{head.Uvarint(), head.Uvarint(), head.Uvarint()}
}
