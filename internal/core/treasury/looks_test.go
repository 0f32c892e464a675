package treasury_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

func TestABatchKeepsItsOrderThroughAnOutageOfTheLedger(t *testing.T) {
	knownbug.Expect(t, "the first was overtaken, and got short_of_funds")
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
	if got := code(answer(w, "first", 1_000_000)); got != "" {
		t.Errorf("the first was overtaken, and got %s", got)
	}
}

func TestARequestIsNotRefusedForWhatOvertookItInAnOutage(t *testing.T) {
	for name, c := range map[string]struct {
		limit, deposit bitcoin.Amount
		want           request.Code
	}{
		"funds":           {1e9, 500_000, request.CodeShortOfFunds},
		"volume":          {1_200_000, 5e6, request.CodeShortOfVolume},
		"unfunded anyway": {1e9, 300_000, request.CodeInsufficientFunds},
	} {
		w := groupUnder(treasury.Version, 1, limitTo(c.limit, time.Second))
		depositCoins(w, 0, 1, 600_000)
		w.LedgerDown = true
		for _, second := range []request.Code{request.CodeUndecided, ""} {
			w.Withdraw("first", 1_000_000)
			wantCodes(t, askEach(w, "second", 0), request.CodeUndecided, second)
		}
		restart(w)
		w.LedgerDown = false
		w.Deposit(c.deposit)
		if got := code(answer(w, "first", 1_000_000)); got != c.want {
			t.Errorf("%s: it gets %q", name, got)
		}
		if other := answer(w, "another", 1_000_000); c.want == request.CodeShortOfVolume && code(other) != c.want ||
			c.want != request.CodeShortOfVolume && other.Status != request.Refused {
			t.Errorf("%s: another id gets %q", name, code(other))
		}
		w.Deposit(1e6)
		runFor(w, 3*perSecond)
		if got := code(answer(w, "first", 1_000_000)); (got == "") != (c.want != request.CodeInsufficientFunds) {
			t.Errorf("%s: after a refill and a window it gets %q", name, got)
		}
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
	wantCodes(t, ask(), request.CodeShortOfVolume, request.CodeInsufficientFunds, "")
}

func TestACopyOfARowIsNotRefusedForWhatALaterRowTook(t *testing.T) {
	for plan, want := range map[int]request.Code{7: request.CodeInsufficientFunds, treasury.Version: request.CodeShortOfFunds} {
		w := groupUnder(plan, 1, func(c *charter.Charter) { c.Policy.MaxFee = 100 })
		depositCoins(w, 0, 1, 1_000_000)
		depositCoins(w, 0, 300, 2000)
		require.Equal(t, request.CodeFeeLimit, code(answer(w, "first", 1_200_000)))
		for look := range 2 { // the second has the ledger checked
			w.Withdraw("first", 1_200_000)
			w.Withdraw("second", 900_000)
			in := w.Next()
			if look == 1 {
				in[0].Payload.MarkSecondLook(0, 0)
			}
			w.Run(in)
		}
		restart(w)
		require.NotEqual(t, request.Unknown, must(w.Lookup(requester, "second")).Status)
		require.Equal(t, want, code(answer(w, "first", 1_200_000)), "plan %d", plan)
		require.Equal(t, request.CodeInsufficientFunds, code(answer(w, "another", 1_200_000)))
	}
}

// Its own turn never judged the funds. With the second row's sum back, it would seem to lack them.
func TestARowThatWasTooDearIsNotRefusedAfterALaterRow(t *testing.T) {
	for plan, want := range map[int]request.Code{7: request.CodeInsufficientFunds, 8: request.CodeShortOfFunds} {
		w := groupUnder(plan, 1, func(c *charter.Charter) { c.Policy.MaxFee = 100 })
		w.FeeRate = 30
		depositCoins(w, 0, 1, 1_000_000)
		depositCoins(w, 0, 41, 37_000)
		amount := w.Summary().Spendable + 20_000
		require.Equal(t, request.CodeFeeLimit, code(answer(w, "first", amount)))
		for look := range 2 {
			w.Withdraw("first", amount)
			w.Withdraw("second", 400_000)
			in := w.Next()
			if look == 1 {
				in[0].Payload.MarkSecondLook(0, 0)
			}
			w.Run(in)
		}
		require.NotEqual(t, request.Unknown, must(w.Lookup(requester, "second")).Status)
		require.Equal(t, want, code(answer(w, "first", amount)), "plan %d", plan)
	}
}
