package treasury_test

import (
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/treasurytest"
)

const smallCoin = 30_000

// aroundSmallCoin returns amounts of which two in five need more than one small coin.
func aroundSmallCoin() func() bitcoin.Amount {
	var n bitcoin.Amount
	return func() bitcoin.Amount {
		n++
		return 1000 + n*7919%49_000
	}
}

// Each huge deposit is asked for a little later. Had small payments split it or paid from it, its
// request would wait for the next one, and the last would have to make up for them all.
func TestSmallPaymentsLeaveAHugeCoinWhole(t *testing.T) {
	const huge, rounds = 1e12, 20
	w, amount := watch(treasurytest.Coins(60_000, smallCoin)), aroundSmallCoin()
	w.ConfirmAfter = 20
	for range rounds {
		w.Deposit(huge + 600)
		w.run(10, peak, amount)
		w.withdraw(huge)
		w.run(perSecond/2, peak, amount)
	}
	w.settle(t)
	inputs := float64(len(w.inputs)) / float64(len(w.sent))
	t.Logf("%d internal transactions, %.3f inputs a payment, and a longest wait of %d epochs", len(w.internal), inputs, slices.Max(w.waits))
	if len(w.internal) > 0 || inputs > 1.5 || slices.Max(w.waits) > 0 {
		t.Fail()
	}
	large := slices.DeleteFunc(w.inputs, func(coin bitcoin.Amount) bool { return coin <= smallCoin })
	if len(large) != rounds {
		t.Errorf("%d huge deposits led to %d large inputs", rounds, len(large))
	}
}

// Merged coins suit the later payments best, and those are worth more than the consolidations gather
// in the same time. Deposits make up for them, so they could go on for ever.
func TestLaterPaymentsDoNotUndoAConsolidation(t *testing.T) {
	const coins = 12_000
	const merges = coins / 63 * 21 / 20 // each takes 63 inputs off the payment; a twentieth more is for fees
	for _, c := range []struct{ each, amount int }{{1, 60_000}, {3, 2_500_000}} {
		w := watch(treasurytest.Coins(2*coins, smallCoin))
		w.ConfirmAfter = 20
		large, epochs := w.withdraw(coins*smallCoin), merges*(w.SubmitAfter+1)
		for range epochs {
			for range c.each * (c.amount/(smallCoin-1000) + 1) {
				w.Deposit(smallCoin)
			}
			w.run(1, c.each, always(bitcoin.Amount(c.amount)))
		}
		w.settle(t)
		waited := w.waits[large]
		others := slices.Max(slices.Delete(w.waits, large, large+1))
		t.Logf("%+v: %d internal transactions; it waited %d epochs, and the others at most %d", c, len(w.internal), waited, others)
		if len(w.internal) > merges || waited > epochs || others > 0 {
			t.Fail()
		}
	}
}

// Each later payment here needs more small coins than fit in a transaction, but only three merged ones.
func TestConsolidationsServeTheOldestRequestFirst(t *testing.T) {
	w := watch(treasurytest.Coins(60_000, smallCoin))
	w.ConfirmAfter = 20
	large := w.withdraw(5000 * smallCoin)
	for range 100 {
		w.run(1, 1, always(150*smallCoin))
		w.run(19, 1, always(smallCoin))
	}
	w.settle(t)
	if t.Logf("it waited %d epochs", w.waits[large]); w.waits[large] > 4*perSecond {
		t.Fail()
	}
}
