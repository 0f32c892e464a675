package replica

import (
	"slices"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/follow"
	"quorate/internal/core/treasury"
)

func TestAStoredNoticeStaysSmallAndKeepsAllItsPayments(t *testing.T) {
	var p follow.Noticed
	for n := range uint64(40) {
		p.Paid = treasury.AddToSpans(p.Paid, 3*n)
		e := notes{new(outbox), memstore.New().Facts}
		if !e.storeNoticed(p) {
			t.Fatal("it is not stored")
		}
		if stored := e.facts.Get(factNoticed); len(stored) > 255 {
			t.Fatalf("%d spans take %d bytes", len(p.Paid), len(stored))
		}
		kept := e.readNoticed().Paid
		for _, paid := range p.Paid {
			if !slices.ContainsFunc(kept, func(s treasury.Span) bool { return s.From <= paid.From && paid.To <= s.To }) {
				t.Fatalf("of %d spans, template %d is lost", len(p.Paid), paid.From)
			}
		}
	}
}
