package treasury_test

import (
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/lab/knownbug"
)

func TestABatchKeepsItsOrderThroughAnOutageOfTheLedger(t *testing.T) {
	knownbug.Expect(t, "the first was overtaken")
	w := groupUnder(treasury.Version, 1)
	depositCoins(w, 0, 1, 600_000)
	ask := func() request.Code {
		w.Withdraw("first", 1_000_000)
		return askEach(w, "second", 0)[0]
	}
	w.LedgerDown = true
	ask()
	ask()
	w.LedgerDown = false
	w.Deposit(500_000)
	ask()
	if code := ask(); code != "" {
		t.Errorf("the first was overtaken, and got %s", code)
	}
}
