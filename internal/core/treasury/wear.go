package treasury

import (
	"cmp"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// This file finds the rows of an estimate that are [Estimate.Tight]. It turns none down.

// wear is the most that the plan may do to the coins while it pays a list's earlier requests. It doesn't know that more
// are coming.
type wear struct {
	large  bitcoin.Amount // how many coins can each bear several of those payments
	usedUp bitcoin.Amount // how many of those, and of the coins that it splits off, the payments use up
	spare  bitcoin.Amount // and how many they don't
	cost   bitcoin.Amount // of all splits
	pieces bitcoin.Amount // that its fan-outs make
	piece  bitcoin.Amount // the least value of those
	haste  bitcoin.Amount // the fees for small coins, which a payment takes sooner than wait for a large one
}

// sizes describes a list's earlier requests.
type sizes struct {
	least, most bitcoin.Amount
	drawn       bitcoin.Amount // no less than their sum, if none counts for more than [piecePayments] times the least
}

// with adds one more to so many.
func (s sizes) with(amount bitcoin.Amount, earlier int) sizes {
	least := min(cmp.Or(s.least, amount), amount)
	if earlier > 0 && s.drawn/bitcoin.Amount(earlier) > piecePayments*least {
		s.drawn = piecePayments * least * bitcoin.Amount(earlier)
	}
	return sizes{least, max(s.most, amount), s.drawn + min(amount, piecePayments*least)}
}

// coinsFrom returns how many coins surely have a value.
func (a Account) coinsFrom(value bitcoin.Amount) bitcoin.Amount {
	return bitcoin.Amount(a.pool.Count(min(value, bitcoin.MaxAmount), pool.Planned, math.MaxUint64))
}

func (a Account) wearOf(before load, seen sizes) (w wear) {
	if before.requests == 0 {
		return w
	}
	rate, requests := a.wantedRate(), bitcoin.Amount(before.requests)+bitcoin.Amount(a.backlog.waiting)
	piece := piecePayments * (seen.least + a.wallet.Price(rate).Fee)
	splittable := a.pool.WorthAt(pool.Price{Dust: min(minPieces*piece, bitcoin.MaxAmount)})
	pieces, cost := mostFanOuts(a.wallet, rate, splittable, requests, bitcoin.Amount(a.flying.templates), seen.least)
	w.large, w.cost, w.pieces, w.piece = a.coinsFrom(piece), cost, pieces, piece
	w.usedUp = min(w.large+pieces, seen.drawn/((piecePayments-1)*max(seen.least, 1))+bitcoin.Amount(a.backlog.waiting))
	w.spare = w.large + pieces - w.usedUp
	if a.flights.onBitcoin() { // see [account.splitChange]
		kept := a.keptForChild(a.childSize(1))
		splits := min(requests, a.pool.WorthAt(pool.Price{Dust: kept})/kept)
		w.usedUp, w.cost = w.usedUp+splits, w.cost+splits*a.wallet.Piece(rate)
	}
	if a.limited() && a.pool.Count(min(seen.most+a.wallet.Margin(rate), bitcoin.MaxAmount), pool.Confirmed, uint64(requests)) < uint64(requests) {
		price := a.wallet.Price(rate)
		small := max(a.coinsFrom(price.MinCoin())-a.coinsFrom(max(a.pool.Largest(pool.Planned), 1)), 0) + requests
		afforded := requests*boundInputs + a.rules.Policy().FeeBound().Of(min(before.amount+a.backlog.owed, bitcoin.MaxAmount))/price.Fee
		w.haste = min(small, afforded, requests*wallet.MaxInputs) * price.Cost
	}
	return w
}

// passesAtBest reports whether a candidate that is turned down would pass if a list's earlier requests cost no fees.
func (a Account) passesAtBest(c candidate) bool {
	c.more.requests, c.funds = 1, a.spendable()
	c.bill.amount -= c.bill.amount / 8 // the coins that then come first on a shelf may be larger by that
	lack, _ := a.lackOf(&c)
	return lack == forRelease || lack == forCoins || lack == forVolume && c.more.amount-c.more.exempt <= c.room
}

// bears reports whether a candidate that passes would still do so after the wear of a list's earlier requests.
func (a Account) bears(c candidate, worn wear, reviewed bool) bool {
	if !a.leavesCoins(&c, worn) {
		return false
	}
	if reviewed { // it waits for whatever else it lacks
		return true
	}
	c.funds, c.room = c.funds-worn.cost, c.room-worn.cost-worn.haste
	lack, _ := a.lackOf(&c)
	return lack == forRelease || lack == forCoins
}

// leavesCoins reports whether those requests leave coins that pay a candidate within its allowance. They take whole
// coins, and each may leave change that is too small for a bill which can afford only so many inputs.
func (a Account) leavesCoins(c *candidate, worn wear) bool {
	b, rate, requests := c.bill, a.wantedRate(), bitcoin.Amount(c.more.requests-1)
	ahead := a.claimAhead(c, a.wallet.Reserve(rate)) + worn.cost
	if inputs := a.expectedInputs(b, ahead, rate); inputs == 0 || mostFees(a.wallet, b, rate, inputs) > b.allowance {
		return false
	}
	price, need := a.wallet.Price(rate), a.termsAt(b, rate, 0).need
	most := (b.allowance - mostFees(a.wallet, b, rate, 0)) / price.Fee
	useful := need/most + price.Fee
	_, least := a.pool.InputsAt(ahead+need, price)
	scraps := max(a.coinsFrom(min(useful, least))-worn.large, 0) + worn.usedUp
	beyond := scraps + worn.spare - most + 1                 // it can afford all coins but these
	if scraps = min(scraps, requests); worn.piece < useful { // they were made for far smaller requests
		scraps += worn.pieces
	}
	ahead += max(min(scraps, beyond), 0) * min(useful-price.Fee, bitcoin.MaxAmount/(scraps+1))
	worst := a.pool.MostInputsBehind(ahead, need, price)
	return worst != pool.Unpayable && mostFees(a.wallet, b, rate, worst) <= b.allowance
}
