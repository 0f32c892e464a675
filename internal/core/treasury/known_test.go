package treasury_test

import (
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
