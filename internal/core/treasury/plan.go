package treasury

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/core/treasury/wallet"
)

const (
	// planBudget is about how many requests and inputs one epoch handles.
	planBudget = 4096
	// MaxInFlight is how many of a treasury's templates, and how many requests in them, may be unconfirmed. Beyond it, requests wait on disk.
	MaxInFlight = 1 << 20
	// patience is for how many epochs others may take the coins that a request is waiting for.
	patience = 64
	// fewInputs is how many confirmed coins are better than one that is vast.
	fewInputs = 4
	// manyInputs is how many coins a request takes at once, even if half as many are on their way, or some are only planned.
	manyInputs = 8
)

// A pass is one epoch's planning for one treasury. The next reuses its memory.
type pass struct {
	share, budget int // what it began with, and what is left
	open          payment
	awaited       bitcoin.Amount // the most that a line's first request is waiting for
	ceiling       bitcoin.Amount // keeps payments off the coins that a consolidation is gathering
	overLimit     bitcoin.Amount // see [account.overLimitForChildren]
	taken         []record       // new requests that are out of their queue
	mempool       *mempool       // nil until it is needed
	first         uint64         // the number of its first template
	burst         bool           // see [account.meetsBurst]

	old, recent owners // of the earlier epochs' templates; see [nodes.oldBefore]

	coming *bitcoin.Wallet // nil unless one begins after this epoch: see coming_home.go
}

func (p *pass) begin(share int, first uint64) {
	*p = pass{
		share: share, budget: share, ceiling: pool.NoCeiling, open: payment{requests: p.open.requests[:0]}, taken: p.taken,
		first: first, old: p.old, recent: p.recent, coming: p.coming,
	}
}

// full reports whether the treasury has as much in flight as it may. That is as much as the group still has room for, out of twice
// [MaxInFlight]. So however many treasuries flood, they leave room for one that has less in flight.
func (a *account) full() bool {
	return max(a.flying.templates+a.flights.count, a.flying.requests+a.flights.requests) >= 2*MaxInFlight
}

// plan serves the lines, those that have waited longest first.
//
// A request whose coins are in flight could wait for ever if later ones kept taking them as they
// came back. So once it is out of patience, the lines after it stop. Everything in flight then
// comes back within one trip to the ledger, and by [account.slack] that is enough.
func (a *account) plan(p *pass) {
	b := &a.backlog
	defer a.setTimer()
	if b.more = false; a.paused() {
		return
	}
	if !a.wallets.mayPlan(a.agreed) {
		b.more = true
		return
	}
	a.raiseFees(p)
	if !a.nodesTake(a.rate) {
		return
	}
	p.burst = a.meetsBurst()
	if a.hasScreened {
		a.planReturns(p)
	}
	for _, l := range served {
		if b.waiting == 0 { // as for most accounts that an epoch wakes
			break
		}
		switch {
		case l != forTurn:
			a.serve(l, p)
		case a.shareUpTo() > 1:
			a.serveGathered(p)
		default:
			a.serveNew(p)
		}
		if a.outOfPatience(l) && !a.hasStuckCoins(p) && !a.vets() {
			break
		}
	}
	a.sweep(p)
	a.level()
	if a.slack() < 0 {
		panic(fmt.Sprintf("treasury: epoch %d leaves admitted requests %d satoshis short", a.agreed.epoch, -a.slack()))
	}
}

func (a *account) outOfPatience(l reason) bool {
	now, allowed := a.clock()
	since := a.backlog.line(l).stuck
	return since != 0 && now-since >= allowed
}

// serve pays the requests of a line in order, until one has to wait. One that needs a consolidation moves to
// that line, and one that can't pay the nodes' floor is held, so they don't hold up those behind them.
func (a *account) serve(l reason, p *pass) {
	b, most := &a.backlog, 1
	if l == forCoins || l == forRelease && a.agreed.has(boundsPooled) {
		most = a.shareUpTo()
	}
	for q := b.line(l); q.Len() > 0 && a.mayGoOn(p); {
		r := a.records.get(q.Peek())
		way := a.offer(&r, most, p)
		if way == awaitFloor {
			way = a.payPooled(&r, most, p)
		}
		if way == awaitCoins || way == mergeFirst && l == forMerge {
			a.holdLine(l, &r, way, p)
			a.letPass(l, p)
			return
		}
		q.Pop()
		b.moveOn(l)
		switch way {
		case mergeFirst:
			a.stepAside(&r, forMerge)
		case awaitFloor:
			a.move(&r, forFloor)
		}
	}
	a.pay(p)
}

// serveNew pays the new requests that have their coins at hand. The others wait for coins, the smallest first.
// Their payments leave most of each coin to be split again, where the largest would use all coins up.
func (a *account) serveNew(p *pass) {
	p.taken = p.taken[:0]
	for q := a.backlog.line(forTurn); q.Len() > 0 && a.mayGoOn(p); {
		if r := a.records.get(q.Pop()); a.offer(&r, 1, p) != payNow {
			p.taken = append(p.taken, r)
		}
	}
	unsorted := p.taken
	if n := len(unsorted); n > 0 && unsorted[n-1].number == a.backlog.guard.last.number {
		unsorted = unsorted[:n-1] // it is paid last
	}
	slices.SortFunc(unsorted, func(x, y record) int { return cmp.Or(cmp.Compare(x.amount, y.amount), cmp.Compare(x.number, y.number)) })
	for i := range p.taken {
		a.stepAside(&p.taken[i], forCoins)
	}
}

// mayGoOn reports whether a pass may try one more request, and charges it for that.
func (a *account) mayGoOn(p *pass) bool {
	if a.full() {
		return false
	}
	p.budget--
	a.backlog.more = a.backlog.more || p.budget < 0
	return p.budget >= 0
}

// offer puts a request in the open payment or else in a new one, which it pays once that has the most
// requests. If it returns another way than payNow, no payment is open.
func (a *account) offer(r *record, most int, p *pass) way {
	if isHomeIn(p.coming, a.number, r.script) {
		a.pay(p)
		a.backlog.more = true
		return awaitCoins
	}
	if a.isDust(r) {
		a.pay(p)
		return awaitFloor
	}
	if a.vets() {
		return a.offerVetted(r, p)
	}
	if !a.join(r, p) {
		a.pay(p)
		b := a.billOf(r)
		a.fanOut(a.termsAt(b, a.rate, 0).need, p)
		if way := a.openAlone(r, b, p); way != payNow {
			return way
		}
	}
	if len(p.open.requests) == most {
		a.pay(p)
	}
	return payNow
}

// openAlone is [account.open] for a new payment. Before it settles for a lower rate, it reads the coins themselves.
func (a *account) openAlone(r *record, b bill, p *pass) way {
	terms, within := a.termsOf(b)
	if within && terms.rate == a.rate || !a.hasThePick(r, b, p) {
		return a.open(r, b, terms, p)
	}
	counted := a.termsAt(b, a.rate, 0)
	var upTo pool.Stage
	if counted.inputs, upTo = a.countedInputs(b, a.rate); counted.inputs == 0 {
		return a.open(r, b, terms, p)
	}
	p.open = payment{append(p.open.requests, *r), b, counted, upTo, pool.NoCeiling, nil}
	return payNow
}

// hasThePick reports whether no other request has a claim to the coins that one would take at the market's rate.
func (a *account) hasThePick(r *record, b bill, p *pass) bool {
	return p.ceiling == pool.NoCeiling && !a.waitsToBeLast(r, b) && !a.leeway(b).tight
}

func (a *account) waitsToBeLast(r *record, b bill) bool {
	return r.number == a.backlog.guard.last.number && b.count < a.backlog.waiting
}

// open adds a request to the open payment, which then has this bill, if the coins for that are at hand.
func (a *account) open(r *record, b bill, terms terms, p *pass) (way way) {
	if a.waitsToBeLast(r, b) {
		return awaitCoins
	}
	if !a.nodesTake(terms.rate) {
		return awaitFloor
	}
	a.pickingAt(terms.rate, func() {
		ceiling := a.ceiling(terms, p)
		var upTo pool.Stage
		var parent *link
		if way, upTo = a.wayToPay(terms, ceiling, p.burst); way == awaitCoins && a.flights.onBitcoin() {
			parent = a.parentFor(b, terms, p)
		}
		if way == payNow || parent != nil {
			way, p.open = payNow, payment{append(p.open.requests, *r), b, terms, upTo, ceiling, parent}
		}
	})
	return way
}

// stepAside puts a request at the end of a line that the pass has served.
func (a *account) stepAside(r *record, to reason) {
	b := &a.backlog
	a.move(r, to)
	b.more = b.more || b.line(to).Len() == 1
}

// holdLine has a line wait for the coins of its first request.
func (a *account) holdLine(l reason, first *record, way way, p *pass) {
	b := &a.backlog
	terms, _ := a.termsOf(a.billOf(first))
	p.awaited = max(p.awaited, terms.need)
	if way == mergeFirst {
		a.letOvertake(first, terms.rate, p)
		terms, _ = a.termsOf(a.billOf(first))
	}
	if way == mergeFirst && !a.nodesTake(terms.rate) { // those that overtook it have left it dearer coins
		b.more = true
		return
	}
	a.pickingAt(terms.rate, func() {
		if way == mergeFirst && a.consolidate(first.number, terms) {
			b.line(l).stuck = 0
		} else if b.line(l).stuck == 0 {
			b.line(l).stuck, _ = a.clock()
		}
		if l == forMerge {
			p.ceiling = a.pool.CeilingFor(terms.need)
		}
	})
}

type way int

const (
	payNow way = iota
	awaitCoins
	mergeFirst
	awaitFloor
)

// wayToPay says how to meet terms, and for payNow from which coins. Unconfirmed coins let one stuck
// transaction hold up others, so they come second. Inputs set the fee and the cost of signing.
//
// A request that can't do without the coins over the ceiling goes behind the one they are kept for.
func (a *account) wayToPay(terms terms, ceiling bitcoin.Amount, burst bool) (way, pool.Stage) {
	need := terms.need
	inputs, upTo := a.pool.InputsUnder(need, pool.Confirmed, ceiling), pool.Confirmed
	if inputs == 1 {
		return payNow, upTo
	}
	fewest := a.pool.InputsUnder(need, pool.Planned, ceiling)
	most := a.mostInputs(terms)
	chains := fewest == 1 && most > 0 && burst
	if inputs <= most && !chains {
		return payNow, upTo
	}
	if fewer := a.pool.InputsUnder(need, pool.Submitted, ceiling); fewer < inputs {
		inputs, upTo = fewer, pool.Submitted
	}
	switch {
	case chains && inputs > 1:
		return payNow, pool.Planned
	case inputs <= most && (inputs <= manyInputs || inputs < 2*min(fewest, wallet.MaxInputs)):
		return payNow, upTo
	case fewest <= min(most, manyInputs) && a.spendsPlanned():
		return payNow, pool.Planned
	case fewest <= most:
		return awaitCoins, upTo
	}
	return mergeFirst, upTo
}

// spendsPlanned reports whether an output may be spent before the ledger has its transaction, whose txid is known.
// Bitcoin's nodes limit such chains: see relay.go.
func (a *account) spendsPlanned() bool {
	return a.agreed.has(spendsPlanned) && !a.flights.onBitcoin() && !a.awaitsHolders()
}

// meetsBurst reports whether several requests have reached a treasury that has nothing in flight, as after an outage. They
// would soon run out of confirmed coins, and each further input or split costs a fee and a signature from every signer.
// So they take each other's change. None of that can hang behind an older transaction that is stuck.
func (a *account) meetsBurst() bool {
	return a.backlog.waiting > 1 && a.flying.templates == 0 && a.agreed.has(burstsChain) && a.spendsPlanned() && !a.vets()
}

// mostInputs returns how many inputs a payment may have. The volume limit has set aside the fewest.
func (a *account) mostInputs(terms terms) int {
	most := min(terms.inputs, wallet.MaxInputs)
	if !a.limited() {
		return most
	}
	more := max(a.headroom(load{}, a.rate), 0) / a.wallet.Price(a.rate).Cost
	return min(min(a.pool.Inputs(terms.need, pool.Planned), most)+int(more), most)
}
