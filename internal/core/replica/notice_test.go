package replica

import (
	"slices"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/follow"
	"quorate/internal/core/ledger"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
)

func TestAStoredNoticeStaysSmallAndKeepsAllItsPayments(t *testing.T) {
	p := follow.Noticed{Point: ledger.Point{Position: 1}}
	for n := range uint64(40) {
		p.Paid = treasury.AddToSpans(p.Paid, 3*n)
		e := notes{new(outbox), memstore.New().Facts}
		must(t, e.facts.Put(store.Changes{factNoticed: encodeNoticed(p)}))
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

// The stream of confirmations has no notary to fall back on.
func TestANoticeThatNamesNoCharterIsNotCounted(t *testing.T) {
	r := serving(t, seven)
	r.Observe(start, ledger.Update{Entries: []ledger.Entry{{Position: 1}}, Current: true})
	_, err := r.Advance(start)
	must(t, err)
	chain := r.running.confirmations.chain
	heads := receipt.Heads{receipt.Confirmations: chain.Head()}
	r.Receive(start, 1, Notice{Member: 1, Heads: heads})
	r.Receive(start, 2, Notice(*r.parser.Verifier.Sign(2, seven.Keys[2].Identity, heads)))
	if unnamed, named := chain.HeightOf(1), chain.HeightOf(2); unnamed != 0 || named != 1 {
		t.Errorf("it counts up to position %d, and a sound one up to %d", unnamed, named)
	}
}
