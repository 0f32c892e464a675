package treasury_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/lab/knownbug"
)

// The estimate takes the coins for one sum. Payments take whole ones, and leave change that later rows can't afford.
func TestAListThatItsEstimateAllowsIsPaidFromSmallCoins(t *testing.T) {
	knownbug.Expect(t, `[1-9]\d* of \d+ allowed rows are not admitted`)
	w := emptyWorld()
	w.FeeRate, w.ConfirmAfter = 20, 2
	w.Create(1, w.Policy())
	depositCoins(w, 1, 12_000, 35_000)
	depositCoins(w, 1, 12_000, 14_000)
	rows := make([]request.Withdrawal, 9000)
	for i := range rows {
		rows[i] = request.Withdrawal{Treasury: 1, ID: fmt.Sprint(i), Script: treasurytest.Payee, Amount: 50_000}
	}
	a := must(w.Account(1))
	estimates := must(a.Estimate(requester, rows, treasury.Earlier{}, w.Time()))
	rows = rows[:slices.IndexFunc(estimates, func(e treasury.Estimate) bool { return !e.Allowed || e.Short })]
	for s := a.Summary(); ; rows = rows[:len(rows)-1] {
		if fees, _ := treasury.Overhead(w.Group.Charter.Wallet().Of(1, false), s, len(rows), 50_000); bitcoin.Amount(len(rows))*50_000+fees <= s.Spendable {
			break
		}
	}
	limited := 0
	for batch := range slices.Chunk(rows, 1000) {
		for _, row := range batch {
			w.Send(row)
		}
		w.Step() // a first look may leave rows undecided
		runFor(w, 5)
		for _, row := range batch {
			w.Send(row)
		}
		for _, answer := range w.Step().Answers[0] {
			if code(answer) != "" {
				limited++
			}
		}
		w.Settle(100)
	}
	if limited > 0 {
		t.Errorf("%d of %d allowed rows are not admitted", limited, len(rows))
	}
}

// Payees who check receipts have the charter, and so do the other treasuries' requesters.
func TestTheCharterAloneDoesNotConfirmAGuessedID(t *testing.T) {
	knownbug.Expect(t, "the charter and a guess give the payment's tag")
	w := newWorld()
	w.Withdraw("order-17", 5000)
	template, ok := w.Template(w.Step().Planned.To - 1)
	require.True(t, ok)
	guess := tag.Of(nil, requester).Add([]byte("order-17")).Sequence(w.Group.Charter.TagKey())
	if must(bitcoin.ParseTx(template.AppendUnsigned(nil))).Sequence(0) == guess {
		t.Error("the charter and a guess give the payment's tag")
	}
}
