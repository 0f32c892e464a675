package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/paged"
)

func TestShelvesCoverEveryValueOnce(t *testing.T) {
	for i := range shelves - 1 {
		low, high := floor(i), floor(i+1)-1
		if shelfOf(low) != i || shelfOf(high) != i || high < low || high-low > low/8 || shelfFor(high+1) != i+1 {
			t.Fatalf("shelf %d holds %d to %d", i, low, high)
		}
	}
	if floor(0) != 0 || floor(shelves-1) <= bitcoin.MaxAmount {
		t.Errorf("the shelves go from %d to %d", floor(0), floor(shelves-1))
	}
}

// Picks are compared with a sorted list of the same coins.
func TestPicksAgainstSortedList(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	price := Price{Fee: 380, Cost: 384, Dust: 330}
	p := New(paged.New(memstore.New().State), 1, 0, nil)
	p.SetPrice(price)
	var coins []bitcoin.Amount // the economic ones
	for range 3000 {
		for range rng.IntN(8) {
			c := bitcoin.Coin{Amount: bitcoin.Amount(rng.Int64N(1 << (8 + rng.IntN(12))))}
			if p.Deposit(c); c.Amount >= price.MinCoin() {
				coins = append(coins, c.Amount)
			}
		}
		slices.Sort(coins)
		need := 1 + bitcoin.Amount(rng.Int64N(1<<(8+rng.IntN(14))))
		fewest, rest, worth := 0, need, bitcoin.Amount(0)
		ceiling := [...]bitcoin.Amount{NoCeiling, floor(shelfOf(bitcoin.Amount(rng.Int64N(1 << 19))))}[rng.IntN(2)]
		for _, c := range slices.Backward(coins) {
			if worth += c - price.Cost; rest > 0 && c < ceiling {
				fewest, rest = fewest+1, rest-(c-price.Fee)
			}
		}
		bound := p.InputsUnder(need, Confirmed, ceiling)
		if p.Worth() != worth || p.WorthAt(price) != worth || (bound == Unpayable) != (rest > 0) {
			t.Fatalf("worth %d instead of %d; %d inputs for %d", p.Worth(), worth, bound, need)
		}
		if bound == Unpayable {
			continue
		}
		taken := p.Take(nil, need, Confirmed, ceiling)
		for _, c := range taken {
			if c.Amount >= ceiling {
				t.Fatalf("took a coin of %d under a ceiling of %d", c.Amount, ceiling)
			}
			i, _ := slices.BinarySearch(coins, c.Amount)
			coins, need = slices.Delete(coins, i, i+1), need-(c.Amount-price.Fee)
		}
		if need > 0 || len(taken) > bound || len(taken) > fewest+1+fewest/8 {
			t.Fatalf("took %d coins, %d short, where the bound is %d and %d would do", len(taken), need, bound, fewest)
		}
	}
}
