package treasury_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

const million = bitcoin.MaxAmount / 21

// checkSupply holds each template to the ledger's limits: on an output, and on their sum without change.
func checkSupply(t *testing.T, w *treasurytest.World) {
	w.Planned = func(n uint64, planned *bitcoin.Template) {
		var paid bitcoin.Amount
		for _, out := range planned.Outputs {
			if !out.Pays(w.Group.Charter.Wallet().Script()) {
				paid += out.Amount
			}
			if max(paid, out.Amount) > bitcoin.MaxAmount {
				t.Fatalf("template %d pays %d, so no ledger accepts it", n, max(paid, out.Amount))
			}
		}
	}
}

// Only a ledger node of release 0.3.0 or earlier gave an address so much.
func TestATreasuryWithMoreThanAllBitcoinPlansValidTransactions(t *testing.T) {
	for _, c := range []struct {
		name    string
		coins   int
		each    bitcoin.Amount
		amounts []bitcoin.Amount
	}{
		{"one request", 2, 15 * million, []bitcoin.Amount{20 * million}},
		{"all bitcoin", 3, bitcoin.MaxAmount, []bitcoin.Amount{bitcoin.MaxAmount}},
		{"shared", 3, 15 * million, []bitcoin.Amount{14 * million, 13 * million}},
		{"many shared", 1000, bitcoin.MaxAmount, slices.Repeat([]bitcoin.Amount{10 * million}, 100)},
		{"consolidated", 1000, million / 10, []bitcoin.Amount{bitcoin.MaxAmount, 20 * million}},
		{"only swept", 500, million / 6, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := treasurytest.New(memstore.New().State, treasurytest.Coins(c.coins, c.each), func(c *charter.Charter) { c.Policy.ShareUpTo = 100 })
			checkSupply(t, w)
			for i, amount := range c.amounts {
				w.Withdraw(fmt.Sprint(i), amount)
			}
			if !w.Settle(5000) || w.Summary().Totals.Confirmed != uint64(len(c.amounts)) {
				t.Fatalf("after the requests: %+v", w.Summary())
			}
			enact(w, charter.Change{Action: charter.Close})
			enact(w, charter.Change{Action: charter.Sweep, Successor: heir.Address()})
			if !w.Settle(5000) || w.Summary().Balance != 0 {
				t.Fatalf("after the sweep: %+v", w.Summary())
			}
		})
	}
}

// A backlog that was admitted before the limit is paid, whatever the limit.
func TestAVolumeOfMoreThanAllBitcoinOutlastsARestart(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(3, 15*million), sharing(10, time.Hour))
	w.Withdraw("a", 14*million)
	w.Withdraw("b", 13*million)
	w.Step()
	setPolicy(w, func(p *charter.Policy) {
		p.ShareUpTo, p.ShareWait, p.VolumeLimit, p.VolumeWindow = 0, 0, million, 24*time.Hour
	})
	for range 1000 {
		w.Step()
		restart(w)
	}
	if s := w.Summary(); s.Totals.Confirmed != 2 || s.Volume < 27*million {
		t.Errorf("%+v", s)
	}
}

// No ledger accepts the sweep that plan 3 makes of this, but the state that holds it is not damaged.
func TestRules3SweepOfMoreThanAllBitcoinOutlastsARestart(t *testing.T) {
	w := treasurytest.Founded(memstore.New().State, treasurytest.Coins(2, 15*million), func(c *charter.Charter) { c.PlanVersion = 3 })
	w.Speaks = 3
	w.Settle(100)
	enact(w, charter.Change{Action: charter.Close})
	enact(w, charter.Change{Action: charter.Sweep, Successor: heir.Address()})
	for range 1000 {
		w.Step()
		restart(w)
	}
	if upgrade(w); w.Summary().Totals.Templates == 0 {
		t.Errorf("nothing was swept: %+v", w.Summary())
	}
}

// The upgrade keeps every template, even one that can never confirm.
func TestASweepOfMoreThanAllBitcoinThatPlan3MadeEndsAfterTheUpgrade(t *testing.T) {
	knownbug.Expect(t, "no ledger accepts it")
	w := treasurytest.Founded(memstore.New().State, treasurytest.Coins(2, 15*million), func(c *charter.Charter) { c.PlanVersion = 3 })
	w.Speaks = 3
	w.Settle(100)
	w.SubmitAfter, w.ConfirmAfter = 1e6, 1e6
	enact(w, charter.Change{Action: charter.Close})
	enact(w, charter.Change{Action: charter.Sweep, Successor: heir.Address()})
	for range 1000 {
		w.Step()
	}
	upgrade(w)
	checkSupply(t, w)
	for n := range w.Summary().Totals.Templates {
		if template, ok := w.Template(n); ok {
			w.Planned(n, template)
		}
	}
}
