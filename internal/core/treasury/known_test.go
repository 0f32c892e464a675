package treasury_test

import (
	"testing"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// The ledger's entries are applied in order, and an epoch takes only so many deposits.
func TestANeighboursDepositsDelayNoConfirmation(t *testing.T) {
	knownbug.Expect(t, "epochs beside the flood")
	epochs := func(deposits int) (n int) {
		w := worldOf(3, func(*charter.Policy) {})
		w.SubmitAfter, w.ConfirmAfter = 1, 2
		for range deposits {
			w.DepositTo(1, 10_000)
		}
		for askEach(w, "a", 2); w.Overview().Totals.Confirmed == 0; n++ {
			if w.Step(); n == 100 {
				t.Fatal("it is never confirmed")
			}
		}
		return n
	}
	if alone, beside := epochs(0), epochs(200_000); beside > alone+1 {
		t.Errorf("it takes %d epochs beside the flood, and %d alone", beside, alone)
	}
}
