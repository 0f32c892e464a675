package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
)

// btcd's dust limit is the default times its floor, and no fee makes it take a smaller output. So a member's quote says
// whether its node is like that, and each treasury's wallet follows the median. All of its coins, change and reserves then go
// by that limit. A request for less is held like one that misses the floor.
//
// Invariant: the scale is never above the floor. So while it is above 1, no template falls back on [relayRate].

// dustMark is the bit of a negative [Quote] that says so. No floor is that high.
const dustMark = 1 << (estimateShift - 1)

// QuoteDust marks the [Quote] of an author whose node's dust limit rises with its floor.
func QuoteDust(plan int, quote bitcoin.Amount) bitcoin.Amount {
	if _, floor := Unquote(quote); floor <= relayRate || plan < int(dustFollowsNodes) {
		return quote
	}
	return -(-quote | dustMark)
}

// splitDust takes the mark off what [Unquote] returns as the floor. The scale is 0 without one.
func splitDust(marked bitcoin.Amount) (floor, scale bitcoin.Amount) {
	if floor = marked &^ dustMark; floor != marked {
		scale = floor
	}
	return floor, scale
}

// followDust gives the wallet the nodes' dust limit. A higher one leaves the coins less worth, and asks for larger reserves.
func (a *account) followDust() {
	was, scale := a.wallet.DustScale, max(a.agreed.market.floor.dust, 1)
	if scale == was {
		return
	}
	a.wallet = a.wallet.WithDustScale(scale)
	a.useRate(a.rate)
	if scale == 1 {
		a.records.store.Delete(a.dustKey())
	} else {
		a.records.store.Set(a.dustKey(), appendNumbers(nil, uint64(scale)))
	}
	if scale > was && !a.bears(a.rate) {
		a.holdExcess(a.rate)
	}
	a.reviewAll(forFloor)
	a.reviewAll(forFees)
}

func (a *account) dustKey() paged.Key { return ownKey(spaceBacklog, partDust, a.number) }

func (a *account) loadDust(s *paged.Store) {
	if a.flights.onBitcoin() {
		s.ReadIfAny(a.dustKey(), func(r *codec.Reader) { a.wallet = a.wallet.WithDustScale(bitcoin.ReadAmount(r)) })
	}
}

// isDust reports whether nodes would refuse a request's output.
func (a *account) isDust(r *record) bool {
	return a.wallet.DustScale > 1 && r.amount < a.wallet.DustOf(r.script)
}
