package replica

import (
	"iter"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
)

// numbers yields the template numbers in spans.
func numbers(spans ...treasury.Span) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, s := range spans {
			for n := s.From; n < s.To; n++ {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// inFlight yields those of the numbered templates that are in flight.
func inFlight(t *treasury.Treasury, numbers iter.Seq[uint64]) iter.Seq2[uint64, *bitcoin.Template] {
	return func(yield func(uint64, *bitcoin.Template) bool) {
		for n := range numbers {
			if template, ok := t.Template(n); ok && !yield(n, template) {
				return
			}
		}
	}
}
