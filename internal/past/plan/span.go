package plan

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"quorate/internal/base/codec"
)

// Span is the template numbers from From up to, but not including, To.
// Templates are numbered 0, 1, 2... as they are planned.
type Span struct{ From, To uint64 }

// AddToSpans adds n to ascending, disjoint spans and keeps them so. Adding numbers in rising
// order costs constant time.
func AddToSpans(spans []Span, n uint64) []Span {
	i := len(spans) // the first span that ends at n or later
	if i > 0 && spans[i-1].To == n {
		i--
	} else if i > 0 && spans[i-1].To > n {
		i = sort.Search(len(spans), func(i int) bool { return spans[i].To >= n })
	}
	switch {
	case i == len(spans) || spans[i].From > n+1:
		return slices.Insert(spans, i, Span{n, n + 1})
	case spans[i].From == n+1:
		spans[i].From = n
	case spans[i].To == n:
		spans[i].To++
		if i+1 < len(spans) && spans[i+1].From == n+1 {
			spans[i].To = spans[i+1].To
			return slices.Delete(spans, i+1, i+2)
		}
	}
	return spans
}

// appendSpans accepts spans in any order. A span that ends before it starts is written as empty.
func appendSpans(dst []byte, spans []Span) []byte {
	dst = codec.AppendInt(dst, len(spans))
	for _, s := range spans {
		dst = binary.AppendUvarint(dst, s.From)
		dst = binary.AppendUvarint(dst, max(s.To, s.From)-s.From)
	}
	return dst
}

func readSpans(r *codec.Reader, limit int) []Span {
	return readList(r, limit, 2, func(r *codec.Reader) Span {
		from, size := r.Uvarint(), r.Uvarint()
		if size > math.MaxUint64-from {
			r.Fail("span overflows")
		}
		return Span{from, from + size}
	})
}
