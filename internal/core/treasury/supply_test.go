package treasury_test

import (
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/lab/knownbug"
)

// Only a ledger node of release 0.3.0 or earlier gave an address so much.
func TestATreasuryWithMoreThanAllBitcoinPlansValidTransactions(t *testing.T) {
	knownbug.Expect(t, "no ledger accepts it")
	const million = bitcoin.MaxAmount / 21
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(2, 15*million))
	w.Planned = func(_ uint64, planned *bitcoin.Template) {
		var total bitcoin.Amount
		for _, out := range planned.Outputs {
			total += out.Amount
		}
		if total > bitcoin.MaxAmount {
			t.Fatalf("a transaction pays %d, so no ledger accepts it", total)
		}
	}
	w.Withdraw("vast", 20*million)
	w.Step()
}
