package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		(&clockwork{World: s.World}).run(5) // a day later
		if _, waits := s.BlockDue(0); waits || !s.circular(1) {
			t.Fatal("the funds would go round again")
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

func TestSixteenLateDepositsADayAreEachSweptAtOnce(t *testing.T) {
	c := &clockwork{World: groupUnder(treasury.Version, 1)}
	carryOut(c.World, charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
	for day := range 5 {
		for i := range 16 {
			c.Deposit(100_000)
			if c.run(20); c.Summary().Balance > 0 {
				t.Fatalf("deposit %d of day %d stays", i+1, day+1)
			}
		}
		c.idle(24 * time.Hour)
	}
}

// Each deposit follows the last one's sweep, so a wallet that refills the treasury would look the same.
func TestLateDepositsPastSixteenADayAreSweptAtThatPace(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for name, amount := range map[string]func(i int) bitcoin.Amount{
		"equal":   func(int) bitcoin.Amount { return 100_000 },
		"falling": func(i int) bitcoin.Amount { return 100_000 - bitcoin.Amount(i) },
		"random":  func(int) bitcoin.Amount { return spread(rng, 70_000, 130_000) },
	} {
		c := &clockwork{World: groupUnder(treasury.Version, 1)}
		carryOut(c.World, charter.Change{Action: charter.Retire, Successor: elsewhere[0]})
		began := c.Time().Add(24 * time.Hour) // as the clockwork's clocks read
		for i := range 200 {
			c.Deposit(amount(i))
			c.run(20)
			if due, waits := c.BlockDue(0); waits != (i >= 16) || c.Busy() {
				t.Fatalf("%s: deposit %d waits: %t, and the group is busy: %t", name, i+1, waits, c.Busy())
			} else if waits {
				require.WithinDuration(t, began.Add(time.Duration(i-15)*90*time.Minute), due, time.Second)
				require.Positive(t, c.Summary().Balance)
				c.idle(due.Sub(c.Time()))
				c.run(20)
			}
			if c.Summary().Balance > 0 || c.Summary().InFlight > 0 {
				t.Fatalf("%s: late deposit %d stays", name, i+1)
			}
		}
	}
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
