package pool_test

import (
	"math/rand/v2"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

func TestCountInputsForeseesAPick(t *testing.T) {
	price := pool.Price{Fee: 200, Cost: 250, Dust: 330}
	for number := range uint32(2) { // with queues, and with trays
		rng := rand.New(rand.NewPCG(uint64(number), 21))
		p := pool.New(paged.New(memstore.New().State), 0x10, number, nil)
		p.SetPrice(price)
		for i := range 300 {
			for j := range 100 {
				p.Deposit(bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: uint32(100*i + j)}, Amount: 50_000 + bitcoin.Amount(rng.IntN(20_000))})
			}
			p.Stow(pool.ShortList, pool.LargeCoins)
			need := 1 + bitcoin.Amount(rng.IntN(4_000_000))
			inputs := p.CountInputs(need, pool.Confirmed, price, 128, nil)
			fewer := p.CountInputs(need, pool.Confirmed, price, inputs-1, nil)
			if taken := len(p.Take(nil, need, pool.Confirmed, pool.NoCeiling)); taken != inputs || fewer != 0 {
				t.Fatalf("pool %d takes %d coins for %d, and has counted %d, or %d at the least", number, taken, need, inputs, fewer)
			}
		}
	}
}
