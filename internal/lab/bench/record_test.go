package bench

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/ops/audit"
)

func TestRecordKeepsOrderAndFreesFinishedPages(t *testing.T) {
	r, err := newRecord(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer r.close()
	const rows, stuck = 3*pageRows + 10, pageRows + 5
	answers, slots := make([]answer, rows), make([]slot, rows)
	for i := range answers {
		answers[i] = answer{at: time.Duration(i), treasury: uint32(i), oneTry: i%2 == 0}
		slots[i] = r.add(&answers[i])
	}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(rows) {
		a := &answers[i]
		if a.saved = a.at + 1; i != stuck {
			a.done, a.outcome, a.paid, a.invalid = a.at+2, audit.Outcome(i%4), bitcoin.Outpoint{TxID: bitcoin.TxID{0: byte(i), 31: 1}, Index: uint32(i)}, i%3 == 0
		}
		r.set(slots[i], a, i != stuck)
	}
	if r.writers.Wait(); len(r.open) != 2 {
		t.Errorf("%d pages are in memory, not just the stuck row's and the last", len(r.open))
	}
	if err := r.seal(); err != nil {
		t.Fatal(err)
	}
	r.set(slots[stuck], &answer{}, true)
	next := r.reader()
	for i, want := range answers {
		if got, err := next(); err != nil || got != want {
			t.Fatalf("row %d is %+v, not %+v: %v", i, got, want, err)
		}
	}
}

func TestShardsCoverEachTreasuryOnce(t *testing.T) {
	rates := []float64{1, 6, 2, 1, 2}
	if a, b := Shard(rates, 0, 2), Shard(rates, 1, 2); !slices.Equal(a, []int{1}) || !slices.Equal(b, []int{0, 2, 3, 4}) {
		t.Fatalf("shards %v and %v", a, b)
	}
}
