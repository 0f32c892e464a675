package treasury

import (
	"cmp"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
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
func guardedInputs(w *wallet.Wallet, b bill) int {
	return int(max((b.allowance-mostFees(w, b, relayRate, 0))/w.Price(relayRate).Cost, boundInputs) * 3 / 4)
}

// guardWith returns the guard once a request has joined the backlog, and whether it may: its allowance covers
// a rate on the coins that the others leave, and the invariant holds. A new request gives its number, and a held one 0.
func (a *account) guardWith(c *candidate, rate bitcoin.Amount, number uint64) (g guard, ok bool) {
	b, reserve := c.bill, a.wallet.Reserve(a.rate)
	ahead, inputs := a.claimAhead(c, reserve), guardedInputs(a.wallet, b)
	if ahead > 0 {
		g = guard{coin: c.guard.coin, inputs: c.guard.inputs}
	}
	if b.allowance != unbounded {
		each := (b.amount + mostFees(a.wallet, b, relayRate, 0)) / bitcoin.Amount(inputs)
		g.coin, g.inputs = max(g.coin, each+a.wallet.Price(relayRate).Cost+1), min(cmp.Or(g.inputs, inputs), inputs)
	}
	claim := ahead + b.amount + reserve
	ok = ahead == 0 || a.guards(g, claim)
	if !ok && number != 0 && c.guard.last.number == 0 {
		g.last = excepted{number, b.amount, inputs}
		ok = a.guards(g, claim)
	}
	return g, ok && a.affordable(b, ahead, rate)
}

// leave follows a request's leaving the backlog.
func (g *guard) leave(number uint64) {
	if g.last.number == number {
		g.last = excepted{}
	}
}

// guardedPrice is the price at which the pool counts only the coins of at least g.coin.
func (a *account) guardedPrice(g guard, rate bitcoin.Amount) pool.Price {
	price := a.wallet.Price(rate)
	price.Dust = max(price.Dust, g.coin)
	return price
}

// guards reports whether the invariant holds for a claim even at the market's rate.
func (a *account) guards(g guard, claim bitcoin.Amount) bool {
	return a.pool.CoinsWorth(claim, a.guardedPrice(g, a.rate)) != pool.Unpayable || a.guardedWorth(g, a.rate) >= claim
}

// guardedWorth returns the largest claim for which the invariant holds at a rate.
func (a *account) guardedWorth(g guard, rate bitcoin.Amount) bitcoin.Amount {
	price := a.wallet.Price(rate)
	worth := max(a.pool.WorthAt(a.guardedPrice(g, rate)), a.pool.WorthOfLargest(g.inputs, price))
	return max(worth, min(worth+g.last.amount, a.pool.WorthOfLargest(g.last.inputs, price)))
}

// leeway is what a payment may take from the guarded coins, beyond its claim at relayRate.
type leeway struct {
	tight bool // otherwise they cover the market's rate, and any change
	spare bitcoin.Amount
}

func (a *account) leeway(b bill) leeway {
	rate := a.rate
	price := a.guardedPrice(a.backlog.guard, rate)
	smallChange := price.MinCoin() - a.wallet.Price(rate).MinCoin() // what the reserve doesn't cover of it
	if b.count == a.backlog.waiting || a.pool.CoinsWorth(a.backlog.claim(a.wallet.Reserve(rate))+smallChange, price) != pool.Unpayable {
		return leeway{}
	}
	return leeway{true, max(a.guardedWorth(a.backlog.guard, relayRate)-a.backlog.claim(a.wallet.Reserve(relayRate)), 0)}
}

// guardedChange returns the least change that a payment must have: a guarded coin, or one that pays all the others.
func (a *account) guardedChange(b bill, rate bitcoin.Amount, room leeway) bitcoin.Amount {
	if !room.tight {
		return 0
	}
	reserve := a.wallet.Reserve(rate)
	others := a.backlog.claim(reserve) - b.amount - bitcoin.Amount(b.count)*reserve
	if a.agreed.since(6) { // the guarded coins don't cover the excepted request, so change for it would take tiny ones
		others = max(others-a.backlog.guard.last.amount, 0)
	}
	return min(a.guardedPrice(a.backlog.guard, relayRate).MinCoin(), others+a.wallet.Price(rate).Cost)
}

// piecesGuarded returns into how many pieces the invariant lets a fan-out split a coin.
func (a *account) piecesGuarded(coin bitcoin.Amount) bitcoin.Amount {
	rate := a.rate
	price, frame := a.guardedPrice(a.backlog.guard, rate), rate*a.wallet.Frame
	worth, last := a.pool.WorthAt(price), a.backlog.guard.last
	worth = max(worth, min(worth+last.amount, a.pool.WorthOfLargest(last.inputs-maxOutputs, a.wallet.Price(rate))))
	spare := worth - a.backlog.claim(a.wallet.Reserve(rate)) - frame
	return min(spare/a.wallet.Piece(rate), (coin-price.Fee-frame)/(price.MinCoin()+rate*a.wallet.Own))
}

func (g guard) append(dst []byte) []byte {
	return appendNumbers(dst, uint64(g.coin), uint64(g.inputs), g.last.number, uint64(g.last.amount), uint64(g.last.inputs))
}

func (g *guard) read(r *codec.Reader) {
	g.coin, g.inputs = bitcoin.ReadSum(r), int(r.Uvarint())
	g.last = excepted{r.Uvarint(), bitcoin.ReadAmount(r), int(r.Uvarint())}
}
