package treasury

import (
	"cmp"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
)

// Requests are not paid in the order of their admission, and one that is left with only tiny coins would
// pass its bound at any rate. So the plan keeps this invariant, with all fees at relayRate:
//
//	The backlog's claim is covered by the coins of at least guard.coin, or by the guard.inputs largest.
//
// Either way, each waiting request can be paid within its allowance whichever goes first. A request is
// admitted or released, and a coin is split, only if the invariant then holds. A payment takes no more than
// its own claim from those coins, except for a higher rate and for change under guard.coin. When there is
// little to spare, it must do without both.
//
// One request may be excepted, if it can afford the tiny coins itself, as one for all the funds may. It is paid last.

// guard is the strictest need of any request since the backlog was last empty. The zero value asks nothing.
type guard struct {
	coin   bitcoin.Amount
	inputs int
	last   excepted
}

// excepted is the newest request, or zero. The invariant leaves its amount out, and as many of the largest
// coins as it has inputs cover the whole claim.
type excepted struct {
	number uint64
	amount bitcoin.Amount
	inputs int
}

// guardedInputs returns three quarters of the inputs that an allowance covers. The rest is for a coin that makes
// up the change, and because picks go by shelf, and so may take coins that are an eighth smaller than the largest.
func (s sizes) guardedInputs(b bill) int {
	return int(max((b.allowance-s.mostFees(b, relayRate, 0))/s.price(relayRate).Cost, boundInputs) * 3 / 4)
}

// guardWith returns the guard once a request has joined the backlog, and whether it may: its allowance covers
// a rate on the coins that the others leave, and the invariant holds. A new request gives its number, and a held one 0.
func (t *Treasury) guardWith(b bill, rate bitcoin.Amount, number uint64) (g guard, ok bool) {
	reserve, inputs := t.taken(t.market.rate), t.sizes.guardedInputs(b)
	ahead := t.backlog.claim(reserve)
	if ahead > 0 {
		g = guard{coin: t.guard.coin, inputs: t.guard.inputs}
	}
	if b.allowance != unbounded {
		each := (b.amount + t.sizes.mostFees(b, relayRate, 0)) / bitcoin.Amount(inputs)
		g.coin, g.inputs = max(g.coin, each+t.sizes.price(relayRate).Cost+1), min(cmp.Or(g.inputs, inputs), inputs)
	}
	claim := ahead + b.amount + reserve
	ok = ahead == 0 || t.guards(g, claim)
	if !ok && number != 0 && t.guard.last.number == 0 {
		g.last = excepted{number, b.amount, inputs}
		ok = t.guards(g, claim)
	}
	return g, ok && t.affordable(b, ahead, rate)
}

// leave follows a request's leaving the backlog.
func (g *guard) leave(number uint64) {
	if g.last.number == number {
		g.last = excepted{}
	}
}

// guardedPrice is the price at which the pool counts only the coins of at least g.coin.
func (t *Treasury) guardedPrice(g guard, rate bitcoin.Amount) pool.Price {
	price := t.sizes.price(rate)
	price.Dust = max(price.Dust, g.coin)
	return price
}

// guards reports whether the invariant holds for a claim even at the market's rate.
func (t *Treasury) guards(g guard, claim bitcoin.Amount) bool {
	return t.pool.CoinsWorth(claim, t.guardedPrice(g, t.market.rate)) != pool.Unpayable || t.guardedWorth(g, t.market.rate) >= claim
}

// guardedWorth returns the largest claim for which the invariant holds at a rate.
func (t *Treasury) guardedWorth(g guard, rate bitcoin.Amount) bitcoin.Amount {
	price := t.sizes.price(rate)
	worth := max(t.pool.WorthAt(t.guardedPrice(g, rate)), t.pool.WorthOfLargest(g.inputs, price))
	return max(worth, min(worth+g.last.amount, t.pool.WorthOfLargest(g.last.inputs, price)))
}

// leeway is what a payment may take from the guarded coins, beyond its claim at relayRate.
type leeway struct {
	tight bool // otherwise they cover the market's rate, and any change
	spare bitcoin.Amount
}

func (t *Treasury) leeway(b bill) leeway {
	rate := t.market.rate
	price := t.guardedPrice(t.guard, rate)
	smallChange := price.MinCoin() - t.sizes.price(rate).MinCoin() // what the reserve doesn't cover of it
	if b.count == t.backlog.waiting || t.pool.CoinsWorth(t.backlog.claim(t.taken(rate))+smallChange, price) != pool.Unpayable {
		return leeway{}
	}
	return leeway{true, max(t.guardedWorth(t.guard, relayRate)-t.backlog.claim(t.taken(relayRate)), 0)}
}

// guardedChange returns the least change that a payment must have: a guarded coin, or one that pays all the others.
func (t *Treasury) guardedChange(b bill, rate bitcoin.Amount, room leeway) bitcoin.Amount {
	if !room.tight {
		return 0
	}
	reserve := t.taken(rate)
	others := t.backlog.claim(reserve) - b.amount - bitcoin.Amount(b.count)*reserve
	return min(t.guardedPrice(t.guard, relayRate).MinCoin(), others+t.sizes.price(rate).Cost)
}

// piecesGuarded returns into how many pieces the invariant lets a fan-out split a coin.
func (t *Treasury) piecesGuarded(coin bitcoin.Amount) bitcoin.Amount {
	rate := t.market.rate
	price, frame := t.guardedPrice(t.guard, rate), rate*t.sizes.frame
	worth, last := t.pool.WorthAt(price), t.guard.last
	worth = max(worth, min(worth+last.amount, t.pool.WorthOfLargest(last.inputs-maxOutputs, t.sizes.price(rate))))
	spare := worth - t.backlog.claim(t.taken(rate)) - frame
	return min(spare/t.sizes.piece(rate), (coin-price.Fee-frame)/(price.MinCoin()+rate*t.sizes.own))
}

var guardKey = paged.Key{Space: spaceBacklog, Part: 0x100}

// save writes a page only while there is a guard, so a state without one needs no conversion.
func (g guard) save(s *paged.Store) {
	if g != (guard{}) {
		s.Set(guardKey, appendNumbers(nil, uint64(g.coin), uint64(g.inputs), g.last.number, uint64(g.last.amount), uint64(g.last.inputs)))
	} else {
		s.Delete(guardKey)
	}
}

func (g *guard) load(s *paged.Store) {
	if page := s.Find(guardKey); page != nil {
		paged.Decode(guardKey, page, func(r *codec.Reader) {
			g.coin, g.inputs = bitcoin.ReadSum(r), int(r.Uvarint())
			g.last = excepted{r.Uvarint(), bitcoin.ReadAmount(r), int(r.Uvarint())}
		})
	}
}
