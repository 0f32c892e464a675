package treasury_test

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// The ledger's entries are applied in order, and a block reports only so many deposits.
func TestANeighboursDepositsDelayNoConfirmation(t *testing.T) {
	knownbug.Expect(t, "epochs beside the flood")
	epochs := func(deposits int) (n int) {
		w := worldOf(3, func(*charter.Policy) {})
		w.SubmitAfter, w.ConfirmAfter = 1, 2
		for range deposits {
			w.DepositTo(1, 10_000)
		}
		w.Send(request.Withdrawal{Treasury: 2, ID: "a", Script: treasurytest.Payee, Amount: 400_000})
		var unreported []treasury.Report
		for ; w.Overview().Totals.Confirmed == 0; n++ {
			in := w.Next()
			unreported = append(unreported, in[0].Payload.Reports...)
			fit := min(len(unreported), treasury.MaxReportEvents/ledger.MaxEntryEvents)
			for _, block := range in {
				block.Payload.Reports = unreported[:fit]
			}
			unreported = unreported[fit:]
			if w.Run(in); n == 100 {
				t.Fatal("it is never confirmed")
			}
		}
		return n
	}
	if alone, beside := epochs(0), epochs(200_000); beside > alone+1 {
		t.Errorf("it takes %d epochs beside the flood, and %d alone", beside, alone)
	}
}

// A payout file of several batches is not sent if it has a tight row.
func TestALongListThatIsPaidWithRoomToSpareHasNoTightRow(t *testing.T) {
	knownbug.Expect(t, "all are admitted, but")
	const listed, spare = 5500, 300
	w := emptyWorld()
	w.FeeRate, w.ConfirmAfter = 20, 2
	w.Create(1, w.Policy())
	depositCoins(w, 1, 12_000, 35_000)
	depositCoins(w, 1, 12_000, 14_000)
	rows := make([]request.Withdrawal, listed+spare)
	for i := range rows {
		rows[i] = request.Withdrawal{Treasury: 1, ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 50_000}
	}
	estimates := must(must(w.Account(1)).Estimate(requester, rows[:listed], treasury.Earlier{}, w.Time()))
	for batch := range slices.Chunk(rows, 1000) {
		for _, answer := range sendUntilDecided(w, batch) {
			if code(answer) != "" {
				t.Fatalf("a row gets %q", code(answer))
			}
		}
	}
	if first := slices.IndexFunc(estimates, mayFail); first >= 0 {
		t.Errorf("all are admitted, but row %d has the estimate %+v", first, estimates[first])
	}
}
