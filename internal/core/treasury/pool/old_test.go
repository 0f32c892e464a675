package pool

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/paged"
)

func TestWalksFindEveryOldCoinAmongPicksAndDeposits(t *testing.T) {
	for seed := range uint64(40) {
		walkAtRandom(t, rand.New(rand.NewPCG(seed, 3)), uint32(seed%4))
	}
}

func walkAtRandom(t *testing.T, rng *rand.Rand, number uint32) {
	s, price := paged.New(memstore.New().State), Price{Fee: 1, Cost: 1}
	p, held, minted, spread := New(s, 1, number, nil), map[bitcoin.Coin]bool{}, uint32(0), 1+rng.Int64N(20_000)
	p.SetPrice(price)
	deposit := func(coins, oldIn int) {
		for range coins {
			minted++
			c := bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: minted}, Amount: bitcoin.Amount(1000 + rng.Int64N(spread))}
			c.Address = bitcoin.Place{}.In(min(rng.IntN(oldIn), 1)).Index
			held[c] = true
			p.Deposit(c)
		}
		p.Stow(ShortList, rng.IntN(2)*LargeCoins)
	}
	remove := func(coins []bitcoin.Coin) {
		for _, c := range coins {
			require.True(t, held[c])
			delete(held, c)
		}
	}
	haul := func() {
		h := Haul{Least: 1, Coins: 1 + rng.IntN(20), Value: bitcoin.Amount(rng.IntN(100_000)), Work: 40 + rng.IntN(100)}
		_, most := p.LargestOld()
		coins, sum := p.TakeOld(h), bitcoin.Amount(0)
		for _, c := range coins {
			sum += c.Amount
			require.True(t, c.Wallet() == 0 && c.Amount <= most)
		}
		require.True(t, len(coins) <= 1 || len(coins) <= h.Coins && sum <= h.Value)
		remove(coins)
	}
	deposit(1500, 1+rng.IntN(4))
	p.Seek(1)
	for range 300 {
		deposit(rng.IntN(40), 30)
		if need := bitcoin.Amount(1 + rng.IntN(60_000)); need < p.Worth() {
			remove(p.Take(nil, need, Confirmed, NoCeiling))
		}
		haul()
		if rng.IntN(10) == 0 {
			saved := p.Save(nil)
			require.NoError(t, s.Flush(new(store.Batch)))
			p = New(s, 1, number, nil)
			p.Load(codec.NewReader(saved))
			p.LoadSearch()
			p.SetPrice(price)
		}
	}
	for largest, _ := p.LargestOld(); largest > 0; largest, _ = p.LargestOld() {
		haul()
	}
	for len(held) > 0 {
		c := p.TakeLargest(Confirmed)
		require.Equal(t, 1, c.Wallet())
		remove([]bitcoin.Coin{c})
	}
	require.Zero(t, p.Worth())
}
