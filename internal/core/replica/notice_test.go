package replica

import (
	"slices"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/follow"
	"quorate/internal/core/treasury"
)

func TestAStoredNoticeStaysInTheIndexAndKeepsAllItsPayments(t *testing.T) {
	var p follow.Noticed
	for n := range uint64(40) {
		p.Paid = treasury.AddToSpans(p.Paid, 3*n)
		e := notes{new(outbox), memstore.New().State}
		if !e.storeNoticed(p) {
			t.Fatal("it is not stored")
		}
		if stored, err := e.state.Get(keyNoticed); err != nil || len(stored) > store.MaxInline {
			t.Fatalf("%d spans take %d bytes (%v)", len(p.Paid), len(stored), err)
		}
		kept := e.readNoticed().Paid
		for _, paid := range p.Paid {
			if !slices.ContainsFunc(kept, func(s treasury.Span) bool { return s.From <= paid.From && paid.To <= s.To }) {
				t.Fatalf("of %d spans, template %d is lost", len(p.Paid), paid.From)
			}
		}
	}
}
