package treasury

import (
	"cmp"
	"math"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// Estimate is what a new request is expected to cost.
type Estimate struct {
	Fee     bitcoin.Amount // consolidations included
	Limit   bitcoin.Amount // the bound that it would get
	Allowed bool           // false if it would be answered with [request.CodeFeeLimit], or has a refusal
	Short   bool           // the funds don't cover it
	Refusal request.Code   // unless it is for volume, there are no figures

	Uncounted bool // it uses no volume, being exempt or pending
}

// Earlier sums up the requests that an estimate comes after.
type Earlier struct {
	Requests          int
	Amount, Uncounted bitcoin.Amount
}

// Estimate judges a requester's valid withdrawals as if they were sent at a time and in order, after some others.
// One that is short or not allowed takes no coins and no volume from those behind it. The others are assumed to take the
// most that they can, at whatever pace they come.
func (a Account) Estimate(name string, items []request.Withdrawal, after Earlier, at time.Time) (_ []Estimate, err error) {
	defer paged.Catch(&err)
	requester, known := a.rules.Number(name)
	if !known {
		requester = -1
	}
	list, before := make([]Estimate, len(items)), load{amount: after.Amount, exempt: after.Uncounted, requests: after.Requests}
	now := max(at.UnixMilli(), a.agreed.market.now) // the group's time stands still while it is idle
	var seen sizes
	if after.Requests > 0 {
		seen = sizes{after.Amount / bitcoin.Amount(after.Requests), after.Amount, after.Amount}
	}
	for i := range items {
		w, e := &items[i], &list[i]
		if e.Refusal = a.rules.Forbids(requester, w); e.Refusal != "" {
			continue
		}
		worn := a.wearOf(before, seen)
		*e = a.price(w, before, worn)
		e.Uncounted = a.rules.Exempts(w.Script) || a.rules.Reviews(w)
		c := a.candidateAfter(requester, w, before, now)
		if a.rules.Reviews(w) { // it is judged only after that
			c.more.exempt += w.Amount
		} else if e.Allowed {
			switch lack, _ := a.lackOf(new(worn.on(c))); lack {
			case forFees:
				e.Allowed = false
			case forQuota, forVolume:
				e.Allowed, e.Refusal = false, request.CodeVolumeLimit
			case forFunds:
				e.Short = true
			}
		}
		if e.Allowed && !e.Short {
			before, seen = c.more, seen.with(w.Amount, before.requests)
		}
	}
	return list, nil
}

// candidateAfter is [account.newCandidate] for a request that comes at a later time, and after others.
func (a Account) candidateAfter(requester int, w *request.Withdrawal, before load, now int64) candidate {
	c := a.newCandidate(requester, w)
	c.more.amount = min(c.more.amount+before.amount, 2*bitcoin.MaxAmount)
	c.more.exempt += before.exempt
	c.more.requests += before.requests
	c.funds -= bitcoin.Amount(before.requests) * a.wallet.Margin(a.rate)
	if c.room = a.rules.Room(now); a.rules.Quota(requester) > 0 {
		freed := a.rules.QuotaRoom(requester, now) - a.rules.QuotaRoom(requester, 0)
		c.quota += before.amount - before.exempt - freed
	}
	return c
}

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

func (w wear) on(c candidate) candidate {
	c.funds, c.room = c.funds-w.cost, c.room-w.cost-w.haste
	return c
}

// inputsAfter is [account.expectedInputs] behind a list's earlier requests. Those take whole coins, and each may leave
// change that is too small for this bill, which can afford only so many inputs.
func (a Account) inputsAfter(b bill, before load, worn wear) int {
	rate, requests := a.wantedRate(), bitcoin.Amount(before.requests)
	reserve := a.wallet.Reserve(rate)
	ahead := a.backlog.claim(reserve) + before.amount + requests*reserve + worn.cost
	inputs := a.expectedInputs(b, ahead, rate)
	if requests == 0 || inputs == 0 || mostFees(a.wallet, b, rate, inputs) > b.allowance {
		return inputs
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
	switch worst := a.pool.MostInputsBehind(ahead, need, price); {
	case worst == pool.Unpayable && worn.piece >= useful: // the pieces would serve, so it is the funds that run out
		return 0
	case worst == pool.Unpayable, mostFees(a.wallet, b, rate, worst) > b.allowance:
		return int(most) + 1
	}
	return inputs
}

func (a Account) price(w *request.Withdrawal, before load, worn wear) Estimate {
	rate, b := a.wantedRate(), a.newBill(w)
	expected := a.inputsAfter(b, before, worn)
	inputs := max(expected, 1)
	e := Estimate{Fee: fees(a.wallet, b, rate, inputs), Limit: b.allowance, Allowed: mostFees(a.wallet, b, rate, inputs) <= b.allowance, Short: expected == 0}
	if !e.Allowed && e.Fee <= e.Limit { // it is change that would be dust which takes it past the bound
		e.Fee = mostFees(a.wallet, b, rate, inputs)
	}
	if joins := before.requests%a.shareUpTo() != 0; joins && e.Allowed { // it spends the change of the one before
		e.Fee -= rate * (a.wallet.Frame + a.wallet.Own + a.wallet.Input)
	} else if second := rate * a.wallet.Own; mostFees(a.wallet, b, rate, inputs)+second <= b.allowance && a.maySplitChange(&payment{terms: a.termsAt(b, rate, 0)}) {
		e.Fee += second
	}
	return e
}
