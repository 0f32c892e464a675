package treasury_test

import (
	"testing"
	"time"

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

func TestThoseBehindAWaitForTheTimeHaveTheLedgerCheckedToo(t *testing.T) {
	w := groupUnder(treasury.Version, 1, limitTo(2e6, time.Hour))
	depositCoins(w, 0, 1, 1_700_000)
	answer(w, "paid", 1_200_000)
	w.Settle(1000)
	ask := func() []request.Code {
		w.Withdraw("beyond the volume", 1_500_000)
		w.Withdraw("beyond the funds", 700_000)
		return askEach(w, "last", 0)
	}
	ask()
	w.Step()
	w.Step()
	wantCodes(t, ask(), request.CodeVolumeLimit, request.CodeInsufficientFunds, "")
}
