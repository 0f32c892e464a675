package treasury_test

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
)

func TestASpikeDoesNotGiveChangeToTheMiners(t *testing.T) {
	w := treasurytest.New(memstore.New().State, slices.Values([]bitcoin.Amount{150_000, 1e8}))
	w.FeeRate = 200
	answer(w, "a", 56_000)
	wantAllPaid(t, w)
	if fees := w.Summary().Totals.Fees; fees > 56_000 {
		t.Errorf("the fee is %d", fees)
	}
	w.FeeRate = 2
	answer(w, "from the change", 35_000)
	if tx, _ := w.Template(1); tx.Inputs[0].Amount > 40_000 {
		t.Errorf("%+v", tx)
	}
}

func TestNoTemplateIsTooSmallToRelay(t *testing.T) {
	for _, coins := range [][]bitcoin.Amount{{10_000, 1e8}, {10_000}} {
		for amount := bitcoin.Amount(8500); amount < 10_000; amount += 50 {
			w := treasurytest.New(memstore.New().State, slices.Values(coins))
			w.Planned = func(_ uint64, tx *bitcoin.Template) {
				if n := len(tx.AppendUnsigned(nil)); n < 65 {
					t.Errorf("paying %d takes %d bytes", amount, n)
				}
			}
			w.Send(request.Withdrawal{ID: "a", Script: []byte{0x51, 2, 0x4e, 0x73}, Amount: min(amount, w.Summary().Spendable)})
			wantAllPaid(t, w)
		}
	}
}

// A payment leaves large change in a transaction that never confirms. Confirmed coins can pay the rest.
func TestNothingHangsBehindAStuckTransaction(t *testing.T) {
	for name, c := range map[string]struct {
		confirmed []bitcoin.Amount
		amounts   []bitcoin.Amount
	}{
		"from many coins":   {slices.Repeat([]bitcoin.Amount{20_000}, 300), []bitcoin.Amount{150_000, 2_000_000}},
		"beside a fan-out":  {[]bitcoin.Amount{2e9, 1e6, 1e6}, []bitcoin.Amount{50_000, 50_000, 50_000}},
		"one coin for each": {[]bitcoin.Amount{2e9}, []bitcoin.Amount{50_000}},
	} {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e9))
		w.ConfirmAfter = 1e9
		answer(w, "stuck", 5000)
		stuck, _ := w.TemplateID(0)
		for _, coin := range c.confirmed {
			w.Deposit(coin)
		}
		for range 10 {
			w.Step()
		}
		w.Planned = func(n uint64, tx *bitcoin.Template) {
			_, pays := w.Payment(n, 0)
			if pays && slices.ContainsFunc(tx.Inputs, func(c bitcoin.Coin) bool { return c.TxID == stuck }) {
				t.Errorf("%s: template %d spends the stuck change", name, n)
			}
		}
		for i, amount := range c.amounts {
			w.Withdraw(fmt.Sprint(i), amount)
		}
		if w.Step(); w.Summary().Waiting != 0 {
			t.Errorf("%s: %+v", name, w.Summary())
		}
	}
}

func TestConsolidationsPreferConfirmedCoins(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 100_000))
	w.ConfirmAfter = 1e9
	answer(w, "stuck", 79_000) // its change is the smallest coin that the large payment could use
	stuck, _ := w.TemplateID(0)
	for i := range 200 {
		w.Deposit(bitcoin.Amount(20_000 + min(i/10, 1)*20_000))
	}
	for range 10 {
		w.Step()
	}
	merges := 0
	w.Planned = func(n uint64, tx *bitcoin.Template) {
		merges++
		if slices.ContainsFunc(tx.Inputs, func(c bitcoin.Coin) bool { return c.TxID == stuck }) {
			t.Errorf("template %d spends the stuck change", n)
		}
	}
	ask(w, "large", 7_650_000)
	w.Step()
	if w.Step(); merges == 0 {
		t.Errorf("nothing was merged: %+v", w.Summary())
	}
}
