package treasury_test

import (
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
)

func TestAHugeConsolidationIsPlannedInSmallStepsBesideNeighbours(t *testing.T) {
	w := worldOf(3, nil)
	for range 6000 {
		w.DepositTo(1, 100_000)
	}
	w.Settle(10)
	w.Send(request.Withdrawal{Treasury: 1, ID: "huge", Script: treasurytest.Payee, Amount: 500_000_000})
	for range 200 {
		if planned := w.Step().Planned; planned.To-planned.From > 4 {
			t.Fatalf("one epoch planned %d templates", planned.To-planned.From)
		}
	}
	if w.Overview().Totals.Confirmed != 1 {
		t.Error("the request was not paid")
	}
}

// countingKeeper is a store that takes pages between flushes, as a checkpoint's does.
type countingKeeper struct {
	store.KV
	pages int
}

func (k *countingKeeper) Keep(ops []store.Op) error {
	var b store.Batch
	for _, op := range ops {
		b.Add(op)
	}
	k.pages += len(ops)
	return k.Write(&b)
}

func TestAFlushFindsQuietTreasuriesSaved(t *testing.T) {
	t.Run("after a long quiet", func(t *testing.T) { flushAfterDeposits(t, 2000, 76) })
	t.Run("sooner if they crowd the cache", func(t *testing.T) { flushAfterDeposits(t, 60, 20) })
}

func flushAfterDeposits(t *testing.T, cache, epochs int) {
	const treasuries = 500
	w := worldOf(treasuries, nil)
	check(w.Flush(nil))
	keeper := &countingKeeper{KV: w.KV}
	w.KV = keeper
	w.Reopen()
	w.CacheAccounts(cache)
	for n := range uint32(treasuries) {
		w.DepositTo(n, 100_000)
	}
	for range epochs {
		w.Step()
	}
	before, want := keeper.pages, must(w.Account(7)).Summary()
	if check(w.Flush(nil)); keeper.pages-before > treasuries/10 {
		t.Errorf("the flush had %d pages to write", keeper.pages-before)
	}
	if w.Reopen(); must(w.Account(7)).Summary() != want {
		t.Error("a restart changed a treasury that was saved early")
	}
}

func TestATreasuryInUseIsSavedOnlyByTheFlush(t *testing.T) {
	w := worldOf(10, nil)
	check(w.Flush(nil))
	keeper := &countingKeeper{KV: w.KV}
	w.KV = keeper
	w.Reopen()
	w.Settle(100)
	for epoch := range 200 {
		if epoch%40 == 0 {
			w.DepositTo(7, 100_000)
		}
		if w.Step(); epoch == 100 { // whatever else was unsaved has gone quiet
			keeper.pages = 0
		}
	}
	if keeper.pages > 0 {
		t.Errorf("%d pages were written before the flush", keeper.pages)
	}
	want := must(w.Account(7)).Summary()
	check(w.Flush(nil))
	if w.Reopen(); must(w.Account(7)).Summary() != want {
		t.Error("the flush left it out")
	}
}
