package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
)

// Upkeep plans the internal transactions, which pay only the treasury.

const (
	// maxStock is how many coins of a useful size are enough for any demand. Past it, payments
	// spend unconfirmed change rather than pay for more coins.
	maxStock = 4096
	// A fan-out makes at least minPieces coins, each of which can pay piecePayments such requests.
	minPieces     = 4
	piecePayments = 8
	// mergeInputs is how many coins a consolidation merges. Payments queue behind it while it is
	// signed and checked, so it is small.
	mergeInputs = 64
	// maxMerging is how many consolidations may be on their way to the ledger while no payment is being
	// signed. Otherwise there is one at a time. One epoch may plan them all, or a payment of many coins would
	// spend its time on trips to the ledger.
	maxMerging = 64
)

// fanOut splits a large coin if coins that can pay this need are running short.
func (t *Treasury) fanOut(need bitcoin.Amount, p *pass) {
	price := t.sizes.price(t.market.rate)
	n, upTo := t.coinToSplit(need+price.Fee, p.awaited)
	if n < minPieces && t.backlog.waiting > 0 {
		// Those behind may be far smaller, and would each wait for the change of the one before.
		if mean := t.backlog.owed / bitcoin.Amount(t.paymentsWaiting()); mean < need {
			n, upTo = t.coinToSplit(mean+price.Fee, max(p.awaited, (need+price.Fee)/2))
		}
	}
	if n < minPieces {
		return
	}
	frameFee, outputFee := t.market.rate*t.sizes.frame, t.market.rate*t.sizes.own
	n = min(n, t.piecesAfforded(), t.piecesGuarded(t.pool.Largest(upTo)))
	// A backlog that was admitted before the limit was lowered is paid beyond it, and would else go one at a time.
	beyond := t.limited() && (t.backlog.outlimited || t.backlog.owed > t.room())
	exceeds := func(n bitcoin.Amount) bool {
		return t.limited() && !beyond && t.headroom(load{amount: frameFee + n*(outputFee+price.Cost), coins: int(n)}, t.market.rate) < 0
	}
	if n < minPieces || exceeds(n) && exceeds(minPieces) {
		return
	}
	for exceeds(n) {
		n = max(n/2, minPieces)
	}
	inputs := []bitcoin.Coin{t.pool.TakeLargest(upTo)}
	left := netValue(inputs, price) - frameFee - n*outputFee
	amounts := slices.Repeat([]bitcoin.Amount{left / n}, int(n))
	amounts[0] += left % n
	t.addTemplate(kindFanOut, t.market.rate, nil, inputs, amounts)
	p.budget -= int(n)
}

// coinToSplit says into how many pieces the largest coin up to which stage should go.
//
// It prefers a confirmed coin, whose pieces hang on no other transaction. But it leaves the confirmed
// coins to the waiting requests, if those would otherwise have to spend unconfirmed ones.
func (t *Treasury) coinToSplit(value, awaited bitcoin.Amount) (pieces bitcoin.Amount, upTo pool.Stage) {
	largest := t.pool.Largest(pool.Submitted)
	pieces = t.piecesWanted(largest, value, awaited)
	if pieces < minPieces {
		return pieces, pool.Submitted
	}
	enough := t.paymentsWaiting() + 1
	confirmed := t.pool.Count(value, pool.Confirmed, enough)
	_, unconfirmed := t.pool.Total(pool.Submitted)
	_, settled := t.pool.Total(pool.Confirmed)
	spare := confirmed == enough || unconfirmed-settled < value
	switch fewer := t.piecesWanted(t.pool.Largest(pool.Confirmed), value, awaited); {
	case spare && fewer >= minPieces:
		return fewer, pool.Confirmed
	case largest == t.pool.Largest(pool.Confirmed):
		return 0, pool.Confirmed
	}
	return pieces, pool.Submitted
}

// piecesWanted returns into how many pieces the largest coin should go, for the sake of requests
// that need a coin of this value.
//
// Each payment keeps a coin busy until it confirms. So the demand is the number of payments that are
// waiting or in flight, and the aim is twice as many coins, counting those in flight.
func (t *Treasury) piecesWanted(largest, value, awaited bitcoin.Amount) bitcoin.Amount {
	// Pieces too small for a request that is waiting would only have to be merged again.
	waiting := t.paymentsWaiting()
	pieces := largest / max(piecePayments*value, 2*awaited)
	if pieces < minPieces {
		return 0
	}
	demand := min(t.totals.Received+t.totals.Committed+t.totals.Submitted, waiting+t.flights.count, maxStock)
	enough := min(demand+demand/2, maxStock)
	stock := t.pool.Count(value, pool.Planned, enough)
	if stock == enough {
		return 0
	}
	if t.smallCoinsServe(largest, value, enough) {
		return 0
	}
	// The demand may be for smaller coins, with those of this size lying idle.
	if idle := t.pool.Count(value, pool.Confirmed, enough); idle >= stock-idle+waiting {
		return 0
	}
	// While nothing has to wait, small requests mustn't use up the coins that larger ones will need.
	if t.pool.Count(value, pool.Submitted, waiting+1) > waiting {
		mean := t.totals.Paid / bitcoin.Amount(t.totals.Templates+1)
		pieces = min(pieces, largest/piecePayments/(mean+1))
	}
	return min(pieces, bitcoin.Amount(max(2*demand-stock+1, minPieces)), maxOutputs)
}

// consolidate merges coins for a request that needs more than maxInputs. It reports false if the
// coins for that are in flight.
func (t *Treasury) consolidate(number uint64, terms terms) bool {
	if !t.mayMerge() {
		return true
	}
	if !t.merge(number, terms) {
		return false
	}
	for t.mayMerge() && !t.flightsFull() && t.pool.Inputs(terms.need, pool.Planned) > maxInputs && t.merge(number, terms) {
	}
	return true
}

func (t *Treasury) mayMerge() bool {
	return t.backlog.merging == 0 || t.backlog.merging < maxMerging && t.totals.Committed == 0
}

// merge plans one consolidation, if it has the coins.
func (t *Treasury) merge(number uint64, terms terms) bool {
	// Later payments would spend what a merge gathers beyond the need, and the next would
	// gather it again. So it takes only coins that the payment needs.
	inputs := t.pool.TakeToMerge(terms.need, mergeInputs, mergeInputs, pool.Confirmed)
	if inputs == nil {
		inputs = t.pool.TakeToMerge(terms.need, mergeInputs, mergeInputs, pool.Submitted)
	}
	if inputs == nil {
		return false
	}
	merged := netValue(inputs, t.sizes.price(terms.rate)) - terms.rate*(t.sizes.frame+t.sizes.own)
	t.addTemplate(kindConsolidation, terms.rate, nil, inputs, []bitcoin.Amount{merged})
	t.charge(number, netValue(inputs, pool.Price{})-merged)
	t.backlog.merging++
	t.backlog.more = true
	return true
}
