package treasury

import (
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
	"quorate/internal/identity/charter"
)

// On Bitcoin the pool gives out only coins that are in a block, so each template that it pays for begins a cluster
// of its own. A payment that finds no such coin may chain on one unmined output, under two rules:
//
//  1. Its cluster stays within the charter's limits, with room left for children.
//  2. Every unmined template keeps its last output for a child of its own. Nodes lift only one parent with one child,
//     so a chain that has fallen below their floor can come back only link by link.
//
// A payment therefore always has change, and has a second output of change while coins are scarce.

const (
	// spareChildren is for how many children a payment leaves room in its cluster.
	spareChildren = 3
	// ampleCoins is how many mined coins, beyond one for each payment that waits or is in flight, make chaining needless.
	ampleCoins = 16
	// patientBlocks is [patience] on Bitcoin, where coins come back only with a block.
	patientBlocks = 2
)

// childSize returns the vbytes of a child.
func (a *account) childSize(inputs int) bitcoin.Amount {
	return a.wallet.Frame + a.wallet.Own + bitcoin.Amount(inputs)*a.wallet.Input
}

// takes reports whether a template's cluster has room for so many chained payments of a bill.
func (a *account) takes(l *link, payments uint32, b bill) bool {
	each := b.size + a.wallet.Input + 2*a.wallet.Own + 2 // the count of outputs may grow by two bytes
	return a.fits(l, payments+spareChildren, bitcoin.Amount(payments)*each+spareChildren*a.childSize(1+fewInputs))
}

// parentFor returns an unmined template whose largest output alone can meet the terms. It prefers one that pays the
// market's rate, and then the smallest cluster.
func (a *account) parentFor(b bill, terms terms, p *pass) (best *link) {
	m, least := a.mempool(p), uint32(math.MaxUint32)
	m.open = slices.DeleteFunc(m.open, func(l *link) bool {
		_, largest, outputs := a.largestOutput(l, kindPayment)
		fresh := a.flights.isSubmitted(l.number) && l.number >= a.flights.nodes.oldBefore() // see [account.hasStuckCoins]
		if !fresh || !a.mayBuildOn(l) || outputs == 0 || !a.takes(l, 1, bill{}) {
			return true
		}
		rank := l.cluster().count
		if paid, _ := l.withChildren(); paid.farBelow(a.rate) {
			rank += a.charter.Chain.ClusterCount
		}
		if enough := largest-a.wallet.Price(terms.rate).Fee >= terms.need && largest < p.ceiling; enough && rank < least && a.takes(l, 1, b) {
			best, least = l, rank
		}
		return false
	})
	return best
}

// maySplitChange reports whether the open payment should and can make two outputs of change. Its coins must still be in the pool.
func (a *account) maySplitChange(o *payment) bool {
	if !a.flights.onBitcoin() {
		return false
	}
	price, ample := a.wallet.Price(a.rate), a.paymentsWaiting()+a.flying.templates+ampleCoins
	if a.pool.Count(o.need+price.Fee, pool.Submitted, ample) == ample || a.charter.Chain.ClusterCount < 2+spareChildren {
		return false
	}
	if o.parent != nil {
		if _, _, outputs := a.largestOutput(o.parent, kindPayment); !a.takes(o.parent, uint32(outputs)+1, o.bill) { // they fill the cluster anyway
			return false
		}
	}
	return a.spares(a.wallet.Piece(a.rate), 1)
}

// splitChange divides a payment's change into a part that can pay for its child, and the rest for the next payment.
// The first is also made large enough for later payments like this one, so that coins cease to be scarce.
func (a *account) splitChange(o *payment, inputs int, change bitcoin.Amount) []bitcoin.Amount {
	extra, size := o.rate*a.wallet.Own, fees(a.wallet, o.bill, 1, inputs)+a.wallet.Own
	kept := max(a.keptForChild(size), min(piecePayments*o.need, change/ampleCoins))
	if change-extra < 2*kept || mostFees(a.wallet, o.bill, o.rate, inputs)+extra > o.allowance {
		return []bitcoin.Amount{change}
	}
	return []bitcoin.Amount{change - extra - kept, kept}
}

// keptForChild returns what the last output of a template of so many vbytes should have, to pay for a child in a spike.
func (a *account) keptForChild(size bitcoin.Amount) bitcoin.Amount {
	policy := a.rules.Policy()
	rate := min(policy.MaxFeeRate, max(charter.DefaultMaxFeeRate, 4*a.rate))
	return min(rate*(size+a.childSize(1)), policy.ChildBudget()) + a.guardedPrice(a.backlog.guard, a.rate).MinCoin()
}

// favourLast moves up to half of each of a fan-out's equal pieces to the last, until that can pay for a child.
func (a *account) favourLast(pieces []bitcoin.Amount) {
	if !a.flights.onBitcoin() {
		return
	}
	last := bitcoin.Amount(len(pieces) - 1)
	each, wanted := pieces[last], a.keptForChild(a.childSize(1)+last*a.wallet.Own)
	moved := max(min((wanted-each)/last, each/2, each-a.guardedPrice(a.backlog.guard, a.rate).MinCoin()), 0)
	for i := range last {
		pieces[i], pieces[last] = pieces[i]-moved, pieces[last]+moved
	}
}

// spares reports whether the treasury can lose an amount, and gain so many coins, and still pay every admitted
// request within the funds, the bound on its fees and the volume limit.
func (a *account) spares(amount bitcoin.Amount, coins int) bool {
	return a.sparesFunds(amount) && a.sparesVolume(amount, coins, 0)
}

func (a *account) sparesFunds(amount bitcoin.Amount) bool {
	b := &a.backlog
	lost := amount + a.wallet.Price(a.rate).MinCoin() // what is left of a coin may be too small to count
	if b.waiting+b.held > 0 && a.upkeepBudget() < lost {
		return false
	}
	return b.waiting == 0 || a.guards(b.guard, b.claim(a.wallet.Reserve(a.rate))+amount+a.guardedPrice(b.guard, a.rate).MinCoin())
}

// sparesVolume takes the limit to be higher by over.
func (a *account) sparesVolume(amount bitcoin.Amount, coins int, over bitcoin.Amount) bool {
	return !a.limited() || a.headroom(load{coins: coins}, a.rate)+over >= amount && a.headroom(load{amount: amount, coins: coins}, a.rate)+over >= 0
}

// clock returns the time, above zero, by which a line's patience is measured, and how much of that it has.
func (a *account) clock() (now, allowed uint64) {
	if a.flights.onBitcoin() {
		return a.flights.nodes.tip + 1, patientBlocks
	}
	return a.agreed.epoch, patience
}

// hasStuckCoins reports whether blocks have passed over a template of the treasury's. A payee can cause that, by
// filling its cluster. So nobody must wait behind a request that needs those coins.
func (a *account) hasStuckCoins(p *pass) bool { return len(p.old.of(a)) > 0 }

// stopsLaterLines reports, between passes, whether a line is out of patience and holds up those after it.
func (a *account) stopsLaterLines() bool {
	if !slices.ContainsFunc(served[:], a.outOfPatience) || a.vets() {
		return false
	}
	for _, f := range a.flights.unmined(Span{0, a.flights.nodes.oldBefore()}) {
		if f.Treasury == a.number {
			return false
		}
	}
	return true
}

// letPass pays those behind a line's first that can be paid now, and keeps the rest in order. It goes through
// the whole line, so it runs only when there is news of blocks or a wallet is stalled, and only if the line fits an epoch's budget.
func (a *account) letPass(l reason, p *pass) {
	q := a.backlog.line(l)
	stuck := a.vets() || a.flights.nodes.newsAt == a.agreed.epoch && a.hasStuckCoins(p)
	if !stuck || q.Len() > planBudget {
		return
	}
	q.Push(q.Pop())
	for range q.Len() - 1 {
		if r := a.records.get(q.Pop()); p.budget > 0 && !a.full() && a.offer(&r, 1, p) == payNow {
			p.budget--
		} else {
			q.Push(r.number)
		}
	}
}
