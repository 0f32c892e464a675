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
		e := env{outbox: new(outbox), disk: memstore.New().Disk}
		if !e.storeNoticed(p) {
			t.Fatal("it is not stored")
		}
		if size := len(e.get(keyNoticed)); size > store.MaxInline {
			t.Fatalf("%d spans take %d bytes", len(p.paid), size)
		}
		kept := slices.Collect(numbers(e.readNoticed().paid...))
		for paid := range numbers(p.paid...) {
			if !slices.Contains(kept, paid) {
				t.Fatalf("of %d spans, template %d is lost", len(p.paid), paid)
			}
		}
	}
}
