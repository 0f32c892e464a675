package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

// Upkeep plans the internal transactions, which pay only the treasury.

const (
	// maxStock is how many coins of a useful size are enough for any demand. Past it, payments
	// spend unconfirmed change rather than pay for more coins.
	maxStock = 4096
	// A fan-out makes at least minPieces coins, each of which can pay piecePayments such requests.
	minPieces     = 4
	piecePayments = 8
	// maxMerging is how many consolidations may be on their way to the ledger while no payment is being
	// signed. Otherwise there is one at a time. One epoch may plan them all, or a payment of many coins would
	// spend its time on trips to the ledger.
	maxMerging = 64
	// mergesAmongMany is how many of those one epoch plans for a treasury with neighbours, which wait while the coins are read.
	mergesAmongMany = 2
)

// fanOut splits a large coin if coins that can pay this need are running short.
func (a *account) fanOut(need bitcoin.Amount, p *pass) {
	price := a.wallet.Price(a.rate)
	if p.burst && a.pool.Count(need+price.Fee, pool.Submitted, 1) > 0 { // one burst is no sign of a lasting demand
		return
	}
	n, upTo := a.coinToSplit(need+price.Fee, p.awaited)
	if n < minPieces {
		return
	}
	frameFee, outputFee := a.rate*a.wallet.Frame, a.rate*a.wallet.Own
	n = min(n, a.piecesAfforded(), a.piecesGuarded(a.pool.Largest(upTo)))
	beyond := a.limited() && a.outlimited() // such a backlog would else go one at a time
	exceeds := func(n bitcoin.Amount) bool {
		return a.limited() && !beyond && a.headroom(load{amount: frameFee + n*(outputFee+price.Cost), coins: int(n)}, a.rate) < 0
	}
	if n < minPieces || exceeds(n) && exceeds(minPieces) {
		return
	}
	for exceeds(n) {
		n = max(n/2, minPieces)
	}
	inputs := a.vetted(func() []bitcoin.Coin { return []bitcoin.Coin{a.pool.TakeLargest(upTo)} })
	if inputs == nil {
		return
	}
	left := netValue(inputs, price) - frameFee - n*outputFee
	amounts := slices.Repeat([]bitcoin.Amount{left / n}, int(n))
	amounts[0] += left % n
	a.favourLast(amounts)
	a.addTemplate(kindFanOut, a.rate, nil, inputs, amounts)
	p.budget -= int(n)
}

// upkeepBudget is what fan-outs may take from the pool's worth. It leaves every served request its amount and
// reserve, and so too every held one that waits only for volume or the floor, or has yet to be reviewed.
func (a *account) upkeepBudget() bitcoin.Amount {
	budget := a.slack()
	for _, why := range held {
		if l := a.backlog.line(why); why == forVolume || why == forFloor || why == forExcess || l.unseen > 0 {
			budget -= l.claim(a.wallet.Margin(a.rate))
		}
	}
	return budget
}

// piecesAfforded returns how many pieces a fan-out may make. Each costs an output now and an input later. The
// largest request that waits for volume must still fit in the limit if it comes to spend every piece.
func (a *account) piecesAfforded() bitcoin.Amount {
	pieces := (a.upkeepBudget() - a.rate*a.wallet.Frame) / a.wallet.Piece(a.rate)
	if l := a.backlog.line(forVolume); l.Len() > 0 {
		volume := a.rules.Policy().VolumeLimit - a.addedExposure(l.most)
		return min(pieces, volume/(2*a.wallet.Price(a.rate).Cost)) // twice, for consolidations
	}
	return pieces
}

// coinToSplit says into how many pieces the largest coin up to which stage should go. A planned one comes last.
func (a *account) coinToSplit(value, awaited bitcoin.Amount) (pieces bitcoin.Amount, upTo pool.Stage) {
	pieces, upTo = a.sentCoinToSplit(value, awaited)
	if largest := a.pool.Largest(pool.Planned); pieces < minPieces && a.spendsPlanned() && largest > a.pool.Largest(pool.Submitted) {
		return a.piecesWanted(largest, value, awaited), pool.Planned
	}
	return pieces, upTo
}

// sentCoinToSplit is [account.coinToSplit] for the coins that the ledger has.
//
// It prefers a confirmed coin, whose pieces hang on no other transaction. But it leaves the confirmed
// coins to the waiting requests, if those would otherwise have to spend unconfirmed ones.
func (a *account) sentCoinToSplit(value, awaited bitcoin.Amount) (pieces bitcoin.Amount, upTo pool.Stage) {
	largest := a.pool.Largest(pool.Submitted)
	pieces = a.piecesWanted(largest, value, awaited)
	if pieces < minPieces {
		return pieces, pool.Submitted
	}
	enough := a.paymentsWaiting() + 1
	confirmed := a.pool.Count(value, pool.Confirmed, enough)
	_, unconfirmed := a.pool.Total(pool.Submitted)
	_, settled := a.pool.Total(pool.Confirmed)
	spare := confirmed == enough || unconfirmed-settled < value
	switch fewer := a.piecesWanted(a.pool.Largest(pool.Confirmed), value, awaited); {
	case spare && fewer >= minPieces:
		return fewer, pool.Confirmed
	case largest == a.pool.Largest(pool.Confirmed):
		return 0, pool.Confirmed
	}
	return pieces, pool.Submitted
}

// piecesWanted returns into how many pieces the largest coin should go, for the sake of requests
// that need a coin of this value.
//
// Each payment keeps a coin busy until it confirms. So the demand is the number of payments that are
// waiting or in flight, and the aim is twice as many coins, counting those in flight.
func (a *account) piecesWanted(largest, value, awaited bitcoin.Amount) bitcoin.Amount {
	// Pieces too small for a request that is waiting would only have to be merged again.
	waiting := a.paymentsWaiting()
	pieces := largest / max(piecePayments*value, 2*awaited)
	if pieces < minPieces {
		return 0
	}
	demand := min(a.totals.Received+a.totals.Committed+a.totals.Submitted, waiting+a.flying.templates, maxStock)
	enough := min(demand+demand/2, maxStock)
	stock := a.pool.Count(value, pool.Planned, enough)
	if stock == enough {
		return 0
	}
	if a.smallCoinsServe(largest, value, enough) {
		return 0
	}
	// The demand may be for smaller coins, with those of this size lying idle.
	if idle := a.pool.Count(value, pool.Confirmed, enough); idle >= stock-idle+waiting {
		return 0
	}
	// While nothing has to wait, small requests mustn't use up the coins that larger ones will need.
	if a.pool.Count(value, pool.Submitted, waiting+1) > waiting {
		mean := a.totals.Paid / bitcoin.Amount(a.totals.Templates+1)
		pieces = min(pieces, largest/piecePayments/(mean+1))
	}
	return min(pieces, bitcoin.Amount(max(2*demand-stock+1, minPieces)), maxOutputs)
}

// consolidate merges coins for a request that needs more than wallet.MaxInputs. It reports false if the
// coins for that are in flight.
func (a *account) consolidate(number uint64, terms terms) bool {
	if !a.mayMerge() {
		return true
	}
	if !a.merge(number, terms) {
		return false
	}
	for planned := 1; a.mayMergeAgain(planned, terms) && a.merge(number, terms); planned++ {
	}
	return true
}

func (a *account) mayMergeAgain(planned int, terms terms) bool {
	if a.roster.count > 1 && planned == mergesAmongMany {
		return false
	}
	return a.mayMerge() && !a.full() && a.pool.Inputs(terms.need, pool.Planned) > wallet.MaxInputs
}

func (a *account) mayMerge() bool {
	return a.backlog.merging == 0 || a.backlog.merging < maxMerging && a.totals.Committed == 0
}

// merge plans one consolidation, if it has the coins.
func (a *account) merge(number uint64, terms terms) bool {
	// Later payments would spend what a merge gathers beyond the need, and the next would
	// gather it again. So it takes only coins that the payment needs.
	inputs := a.vetted(func() []bitcoin.Coin {
		if coins := a.pool.TakeToMerge(terms.need, wallet.MergeInputs, wallet.MergeInputs, pool.Confirmed); coins != nil {
			return coins
		}
		return a.pool.TakeToMerge(terms.need, wallet.MergeInputs, wallet.MergeInputs, pool.Submitted)
	})
	if inputs == nil {
		return false
	}
	merged := netValue(inputs, a.wallet.Price(terms.rate)) - terms.rate*(a.wallet.Frame+a.wallet.Own)
	a.addTemplate(kindConsolidation, terms.rate, nil, inputs, []bitcoin.Amount{merged})
	a.charge(number, netValue(inputs, pool.Price{})-merged)
	a.backlog.merging++
	a.backlog.more = true
	return true
}
