package treasury_test

import (
	"fmt"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

func TestFundsThatComeBackAreSweptOnlySoOften(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		s := newSweeper(plan, 3)
		s.forwarded = true
		if s.retire(1, 1); plan == 5 {
			switchPlan(s.World)
		}
		before := s.sweeps * (6 - plan)
		if s.run(); s.sweeps-before > 16 || !s.circular(1) || s.balance(1) < 950_000 {
			t.Fatalf("after %d sweeps, %d satoshis are left", s.sweeps, s.balance(1))
		}
		if s.retire(1, 2); s.circular(1) || s.balance(2) < 1_950_000 {
			t.Fatalf("another vote has brought only %d satoshis", s.balance(2))
		}
	})
}

func sendDust(w *treasurytest.World, amount bitcoin.Amount) {
	coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: uint32(w.Epoch)}, Amount: amount}
	w.Deliver(ledger.Deposit{Hops: ledger.MaxHops, Coins: []bitcoin.Coin{coin}})
	w.Step()
}

// The last payments' change confirms coin by coin, among a stranger's deposits that claim to have been swept too often.
func TestAStrangersDustStopsNoSweep(t *testing.T) {
	fromEitherPlan(t, func(t *testing.T, plan int) {
		w := groupUnder(plan, 1)
		w.ConfirmAfter = 250
		for i := range 200 {
			w.Deposit(1e6)
			answer(w, fmt.Sprint(i), 600_000)
		}
		carryOut(w, charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
		for range 100 {
			sendDust(w, 3000)
		}
		switchPlan(w)
		for range 300 {
			sendDust(w, 3000)
		}
		for range 2 {
			if w.Settle(1000); w.Summary().Balance > 300*3000/8 {
				t.Fatalf("the treasury keeps %d satoshis", w.Summary().Balance)
			}
			w.Deposit(200_000)
		}
	})
}

func wantLateDepositsSwept(t *testing.T, count int, each bitcoin.Amount) {
	w := groupUnder(treasury.Version, 1)
	w.ConfirmAfter = 10
	carryOut(w, charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
	for i := range count {
		w.Deposit(each - bitcoin.Amount(i))
		if w.Step(); !w.Settle(100) || w.Summary().Balance > 0 {
			t.Fatalf("late deposit %d stays", i+1)
		}
	}
}

func TestLargeLateDepositsAreSweptWhileTheirFeesAreSlight(t *testing.T) {
	wantLateDepositsSwept(t, 200, 1e8)
}

func TestAnyNumberOfLateDepositsIsSwept(t *testing.T) {
	knownbug.Expect(t, "late deposit 17 stays")
	wantLateDepositsSwept(t, 200, 100_000)
}

func TestALargeSumThatComesBackLosesAboutAThousandth(t *testing.T) {
	s := newSweeper(treasury.Version, 2)
	s.forwarded = true
	s.DepositTo(1, 14_000_000)
	s.retire(1, 1)
	for range 3 {
		s.run()
	}
	if lost := 15_000_000 - s.balance(1); !s.circular(1) || lost > 16_000 {
		t.Fatalf("%d sweeps have cost %d satoshis", s.sweeps, lost)
	}
}
