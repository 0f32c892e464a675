package replica

import (
	"slices"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
)

func TestAStoredNoticeStaysInTheIndexAndKeepsAllItsPayments(t *testing.T) {
	var p noticed
	for n := range uint64(40) {
		p.paid = treasury.AddToSpans(p.paid, 3*n)
		e := notes{new(outbox), memstore.New().State}
		if !e.storeNoticed(p) {
			t.Fatal("it is not stored")
		}
		if stored, err := e.state.Get(keyNoticed); err != nil || len(stored) > store.MaxInline {
			t.Fatalf("%d spans take %d bytes (%v)", len(p.paid), len(stored), err)
		}
		kept := slices.Collect(numbers(e.readNoticed().paid...))
		for paid := range numbers(p.paid...) {
			if !slices.Contains(kept, paid) {
				t.Fatalf("of %d spans, template %d is lost", len(p.paid), paid)
			}
		}
	}
}
