package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func levelAt(coins int64) func(*charter.Charter) {
	return func(c *charter.Charter) {
		c.PlanVersion, c.Policy.Level = treasury.Version, charter.Level{MaxCoins: coins, MergeFeeRate: 5}
	}
}

func pile(coins int, each bitcoin.Amount, edits ...func(*charter.Charter)) *treasurytest.World {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(coins, each), edits...)
	w.ConfirmAfter = 10
	return w
}

func runFor(w *treasurytest.World, epochs int) {
	for i := range epochs {
		if w.Step(); i%7 == 0 {
			restart(w)
		}
	}
}

func TestAPoolComesDownToItsLevelAndStaysThere(t *testing.T) {
	for _, level := range []int64{1, 2, 10, 100, 700} {
		w := pile(1000, 50_000, levelAt(level))
		runFor(w, 300)
		s := w.Summary()
		if s.Coins > uint64(level) || s.Coins < uint64(level)/2 || s.Totals.Inputs > 1200 || s.Available+s.Totals.Fees != 1000*50_000 {
			t.Errorf("at a level of %d, %d inputs left %d coins with %d satoshis", level, s.Totals.Inputs, s.Coins, s.Available)
		}
		if runFor(w, 20); w.Busy() || w.Summary().Totals != s.Totals {
			t.Errorf("at a level of %d, the treasury goes on working", level)
		}
	}
}

func TestMergingWaitsForAVoteAndForLowFees(t *testing.T) {
	w := pile(300, 50_000)
	merged := func() bool {
		runFor(w, 50)
		return w.Summary().Totals.Templates > 0
	}
	if merged() {
		t.Fatal("it merged without a vote")
	}
	w.FeeRate = 6
	w.Step()
	policy := w.Group.Charter.Policy
	policy.Level = charter.Level{MaxCoins: 100, MergeFeeRate: 5}
	if w.Carry(charter.Change{Action: charter.SetPolicy, Policy: &policy}); merged() {
		t.Fatal("it merged at too high a rate")
	}
	w.Carry(charter.Change{Action: charter.Pause})
	runFor(w, 10)
	if w.FeeRate = 5; merged() {
		t.Fatal("it merged while paused")
	}
	if w.Carry(charter.Change{Action: charter.Resume}); !merged() || w.Summary().Coins > 100 {
		t.Errorf("%d coins are left", w.Summary().Coins)
	}
}

func TestDustNeitherIsMergedNorMakesOtherCoinsMerge(t *testing.T) {
	w := pile(500, 400, levelAt(10))
	for range 10 {
		w.Deposit(1_000_000)
	}
	if runFor(w, 50); w.Summary().Totals.Templates > 0 {
		t.Errorf("it spent %d satoshis", w.Summary().Totals.Fees)
	}
}

func TestMergingLeavesHalfTheVolumeLimit(t *testing.T) {
	w := pile(2000, 50_000, levelAt(100), limitTo(400_000, time.Hour))
	runFor(w, 200)
	if spent := outflow(w); spent == 0 || spent > 200_000 {
		t.Errorf("merges took %d of 400,000 satoshis", spent)
	}
	if answer := ask(w, "after", 150_000); answer.Err != nil {
		t.Error(answer.Err)
	}
}

func TestFourMergesAreSignedAtATimeAndEveryTreasuryGetsItsTurn(t *testing.T) {
	w := worldOf(40, func(p *charter.Policy) { p.Level = charter.Level{MaxCoins: 20, MergeFeeRate: 5} })
	w.FeeRate, w.SubmitAfter = 50, 3
	for n := uint32(1); n < 40; n++ {
		for range 30 {
			w.DepositTo(n, 50_000)
		}
		w.Step()
	}
	var epochs []uint64
	w.Planned = func(uint64, *bitcoin.Template) {
		if epochs = append(epochs, w.Epoch); len(epochs) > 4 && w.Epoch < epochs[len(epochs)-5]+w.SubmitAfter {
			t.Errorf("merges were planned in the epochs %v", epochs[len(epochs)-5:])
		}
	}
	w.FeeRate = 2 // which wakes none of them
	runFor(w, 400)
	for n := range uint32(40) {
		if coins := must(w.Account(n)).Summary().Coins; coins > 20 {
			t.Errorf("treasury %d has %d coins", n, coins)
		}
	}
}

// Fan-outs make coins for the payments in flight, and merges must not keep undoing that.
func TestALowLevelCostsPaymentsLittle(t *testing.T) {
	run := func(edits ...func(*charter.Charter)) (fees bitcoin.Amount, waits uint64) {
		w, rng := pile(5, 1e10, edits...), rand.New(rand.NewPCG(1, 2))
		for epoch := range 1000 {
			for i := range rng.IntN(20) {
				w.Withdraw(fmt.Sprint(epoch, "-", i), 100_000+bitcoin.Amount(rng.IntN(100_000)))
			}
			w.Step()
			waits += w.Waiting()
		}
		return w.Summary().Totals.Fees, waits
	}
	fees, waits := run()
	if more, longer := run(levelAt(5)); more > fees+fees/50 || longer > waits+waits/10 {
		t.Errorf("fees rose from %d to %d, and epochs of waiting from %d to %d", fees, more, waits, longer)
	}
}
