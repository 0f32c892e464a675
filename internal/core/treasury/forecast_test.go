package treasury_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// spread draws from low to high, evenly on a logarithmic scale.
func spread(rng *rand.Rand, low, high bitcoin.Amount) bitcoin.Amount {
	return bitcoin.Amount(float64(low) * math.Pow(float64(high)/float64(low), rng.Float64()))
}

// someTreasury has a few kinds of coin, any fee rate and ledger, and half the time a volume limit.
func someTreasury(rng *rand.Rand, edits ...func(*charter.Charter)) (w *treasurytest.World, limited bool) {
	var coins []bitcoin.Amount
	var sum bitcoin.Amount
	for range 1 + rng.IntN(3) {
		value, count := spread(rng, 2000, 1e10), spread(rng, 1, 2000)
		coins, sum = append(coins, slices.Repeat([]bitcoin.Amount{value}, int(count))...), sum+value*count
	}
	limit := func(*charter.Charter) {}
	if limited = rng.IntN(2) == 0; limited {
		limit = limitTo(spread(rng, sum/1000+1, sum), 24*time.Hour)
	}
	w = treasurytest.New(memstore.New().State, slices.Values(coins), append(edits, limit, anyFees)...)
	w.FeeRate, w.SubmitAfter, w.ConfirmAfter = spread(rng, 1, 100), 1+rng.Uint64N(5), 6+rng.Uint64N(100)
	w.Settle(10)
	return w, limited
}

func TestAdmissibleIsTheLargestAmountThatIsAdmitted(t *testing.T) {
	for seed := range uint64(40) {
		for more := range bitcoin.Amount(2) {
			w, _ := someTreasury(rand.New(rand.NewPCG(seed, 0)))
			amount := w.Summary().Admissible + more
			if amount < 1000 {
				continue
			}
			w.Withdraw("a", amount)
			if a := w.Step().Answers[0][0]; (a.Err == nil && a.Status != request.Refused) != (more == 0) {
				t.Errorf("seed %d, %d above: %+v", seed, more, a)
			}
		}
	}
}

// fullList returns amounts, from the largest down, that take all that Overhead leaves. It returns
// nil if that is too little.
func fullList(rng *rand.Rand, w *treasurytest.World, limited bool) []bitcoin.Amount {
	s, amounts := w.Summary(), make([]bitcoin.Amount, spread(rng, 2, 600))
	mean := s.Admissible / bitcoin.Amount(2*len(amounts))
	least := max(mean/spread(rng, 1, 1000), 1000)
	funds, volume := treasury.Overhead(w.Group.Charter.Wallet(), s, len(amounts), least)
	room := s.Spendable - funds
	if limited {
		room = min(room, s.Admissible-volume)
	}
	room -= least * bitcoin.Amount(len(amounts))
	if room < 0 {
		return nil
	}
	weights, total, skew := make([]bitcoin.Amount, len(amounts)), bitcoin.Amount(0), spread(rng, 1, 1000)
	for i := range weights {
		weights[i] = spread(rng, 1, skew)
		total += weights[i]
	}
	for i := range amounts {
		amounts[i] = least + room/total*weights[i]
	}
	amounts[0] += room % total
	slices.SortFunc(amounts, func(a, b bitcoin.Amount) int { return cmp.Compare(b, a) })
	return amounts
}

func TestRequestsThatLeaveTheirOverheadAreAllAdmitted(t *testing.T) {
	seeds := *seeds * 5
	tried := 0
	for seed := range uint64(seeds) {
		rng := rand.New(rand.NewPCG(seed, 1))
		w, limited := someTreasury(rng, sharingIf(seed >= uint64(seeds/2), rng))
		amounts := fullList(rng, w, limited)
		if amounts == nil {
			continue
		}
		tried++
		// They come in batches, at any pace, and a batch may overtake its neighbour.
		batches := slices.Collect(slices.Chunk(amounts, int(spread(rng, 1, 300))))
		for i, pause := 0, rng.IntN(4); i < len(batches); i++ {
			if i+1 < len(batches) && rng.IntN(4) == 0 {
				batches[i], batches[i+1] = batches[i+1], batches[i]
			}
			for j, amount := range batches[i] {
				w.Withdraw(fmt.Sprint(i, " ", j), amount)
			}
			for range 1 + pause {
				w.Step()
			}
		}
		if admitted := w.Requests() - w.Summary().Totals.Refused; admitted != uint64(len(amounts)) {
			t.Errorf("seed %d (limited: %v): %d of %d were admitted", seed, limited, admitted, len(amounts))
		}
	}
	if tried < seeds/2 {
		t.Errorf("only %d treasuries could afford a list", tried)
	}
}

func TestAListThatTheFundsJustCoverLosesNoIDToAFewCoins(t *testing.T) {
	for _, rows := range []int{30, 100, 200} {
		w := treasurytest.New(memstore.New().State, treasurytest.Coins(2, 1e6))
		w.Step()
		s := w.Summary()
		fits := sort.Search(1e6, func(more int) bool {
			amount := bitcoin.Amount(more + 1)
			funds, _ := treasury.Overhead(w.Group.Charter.Wallet(), s, rows, amount)
			return amount*bitcoin.Amount(rows)+funds > s.Spendable
		})
		for i := range rows {
			w.Withdraw(fmt.Sprint(i), bitcoin.Amount(fits))
		}
		w.Step()
		if refused := w.Summary().Totals.Refused; refused > 0 || w.Requests() != uint64(rows) {
			t.Errorf("of %d rows of %d, %d were decided and %d refused", rows, fits, w.Requests(), refused)
		}
	}
}

// There a payment may have a second output of change.
func TestRequestsThatLeaveTheirOverheadAreAllAdmittedOnBitcoin(t *testing.T) {
	tried := 0
	for seed := range uint64(*seeds) {
		rng, w := rand.New(rand.NewPCG(seed, 2)), onBitcoin(charter.DefaultClusterCount, func(p *charter.Policy) { p.MaxFee = charter.MaxFeeCeiling })
		for range spread(rng, 1, 50) {
			w.Deposit(spread(rng, 1e6, 1e9))
		}
		w.FeeRate, w.ConfirmAfter = spread(rng, 1, 100), 6+rng.Uint64N(100)
		w.Settle(20)
		amounts := fullList(rng, w, false)
		for i, pause := 0, rng.IntN(12); i < len(amounts); i++ {
			w.Withdraw(fmt.Sprint(i), amounts[i])
			for range 1 + pause {
				w.Step()
			}
		}
		if tried += len(amounts); w.Summary().Totals.Refused > 0 {
			t.Errorf("seed %d: %d of %d were refused", seed, w.Summary().Totals.Refused, len(amounts))
		}
	}
	if tried == 0 {
		t.Error("no treasury could afford a list")
	}
}
