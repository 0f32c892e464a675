package pool

import "quorate/internal/base/bitcoin"

// TakeSmallest removes n confirmed coins from the lowest shelves that surely have this value. There must be that many.
func (p *Pool) TakeSmallest(n int, least bitcoin.Amount) []bitcoin.Coin {
	return p.takeFrom(shelfFor(least), n, Confirmed)
}

func (p *Pool) takeFrom(shelf, n int, upTo Stage) []bitcoin.Coin {
	coins := make([]bitcoin.Coin, n)
	for i := range coins {
		coins[i] = p.pop(p.stocked[upTo].from(shelf))
	}
	return coins
}
