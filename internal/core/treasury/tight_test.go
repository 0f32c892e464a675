package treasury_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// paidOf sends a batch once, and returns how many of its requests are confirmed in the end.
func paidOf(t *testing.T, w *treasurytest.World, amounts []bitcoin.Amount) int {
	t.Helper()
	for i, amount := range amounts {
		w.Withdraw(fmt.Sprint(i), amount)
	}
	limit := w.Rules().Policy.VolumeLimit
	for end := w.Epoch + 100*perSecond; !w.Settle(1); {
		s := w.Summary()
		if w.Epoch > end {
			t.Fatalf("not settled: %+v", s)
		}
		// A backlog that claims all the funds may spend every coin, so the limit must hold back for them all.
		least := s.Totals.Paid + s.Totals.Fees + s.Owed
		if s.Waiting > 2 && s.Spendable == 0 {
			least = s.Totals.Opening - s.Uneconomic - 1000*s.FeeRate // what is unclaimed is less than a reserve
		}
		if limit > 0 && (s.Volume > limit || s.Volume < least) {
			t.Fatalf("under a limit of %d: %+v", limit, s)
		}
	}
	return int(w.Summary().Totals.Confirmed)
}

// Each batch leaves little or nothing of the funds, and some treasuries have a volume limit that is barely larger.
func TestABatchThatRules3AdmitIsPaidInFull(t *testing.T) {
	const batches = 300
	compared := 0
	for seed := range uint64(batches) {
		rng := rand.New(rand.NewPCG(seed, 4))
		coins, size := make([]bitcoin.Amount, spread(rng, 1, 40)), spread(rng, 1e5, 1e9)
		var funds bitcoin.Amount
		for i := range coins {
			coins[i] = spread(rng, 1e5, 1e5+size)
			funds += coins[i]
		}
		rate, policy := spread(rng, 1, 8), rng.IntN(4)
		found := func(version int) *treasurytest.World {
			w := treasurytest.Founded(memstore.New().State, slices.Values(coins), func(c *charter.Charter) {
				switch c.PlanVersion = version; policy {
				case 0:
					c.Policy.ShareUpTo = 5
				case 1:
					c.Policy.VolumeLimit, c.Policy.VolumeWindow = funds+funds/10, 3600e9
				}
			})
			w.Speaks, w.FeeRate, w.ConfirmAfter = version, rate, 10
			w.Step()
			return w
		}
		old := found(3)
		left := old.Summary().Spendable - spread(rng, 1, 40_000) + 1
		var amounts []bitcoin.Amount
		reserve, count := reserveAt(old), spread(rng, 2, 200)
		for most := spread(rng, 1000, 1000+left/count); bitcoin.Amount(len(amounts)) < count && left > most+reserve+1000; {
			amounts = append(amounts, most-bitcoin.Amount(rng.Int64N(int64(most)-999))*bitcoin.Amount(seed%2))
			left -= amounts[len(amounts)-1] + reserve
		}
		if amounts = append(amounts, left); seed%5 == 0 {
			rng.Shuffle(len(amounts), func(i, j int) { amounts[i], amounts[j] = amounts[j], amounts[i] })
		}
		if left < 1000 || paidOf(t, old, amounts) < len(amounts) {
			continue
		}
		compared++
		if paid := paidOf(t, found(4), amounts); paid < len(amounts) {
			t.Errorf("seed %d: %d of %d requests were paid from %d coins", seed, paid, len(amounts), len(coins))
		}
	}
	if compared < batches*3/4 {
		t.Errorf("rules 3 admitted only %d batches in full", compared)
	}
}

// reserveAt returns what a waiting request holds beyond its amount, at a world's fee rate.
func reserveAt(like *treasurytest.World) bitcoin.Amount {
	const amount = 1e6
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 2*amount))
	w.FeeRate = like.FeeRate
	answer(w, "takes the coin", 1000)
	before := w.Summary().Spendable
	answer(w, "waits", amount)
	return before - w.Summary().Spendable - amount
}
