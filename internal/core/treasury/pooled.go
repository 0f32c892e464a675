package treasury

import "quorate/internal/base/bitcoin"

// Requests that share a transaction pool their bounds on fees. So one that misses the floor alone is held only if it
// also misses it together with the others of its line.
//
// Once it is held, only its own bound releases it. A review sees one request at a time, so it could only release them on trial.
// Until the plan held them again, which a pause prevents, the operators could neither count them nor cancel them as held.

// looksPerTry is how many records can be read for the cost of trying one request.
const looksPerTry = 16

// mayPool reports whether a bill could pay the floor, if others bore the frame, the change and one input.
func (a *account) mayPool(r *record, b bill) bool {
	if !a.agreed.has(boundsPooled) || a.rules.Policy().ShareUpTo <= 1 || !a.shares(r) || a.isDust(r) {
		return false
	}
	floor := a.agreed.market.floor.rate
	b.allowance += mostFees(a.wallet, bill{size: a.wallet.Frame}, floor, 1)
	return a.affordable(b, 0, floor)
}

// payPooled pays a line's first request, which misses the floor alone, with up to so many in all. It takes only the others out of the line.
func (a *account) payPooled(first *record, most int, p *pass) way {
	if most == 1 || a.vets() || !a.mayPool(first, a.billOf(first)) {
		return awaitFloor
	}
	sharers, bills := a.sharersOf(first, most, p)
	best := awaitFloor
	for n := len(sharers); n > 1; n = (n + 1) / 2 { // fewer may do with the coins at hand
		terms, within := a.termsOf(bills[n-1])
		if !within || terms.need > bitcoin.MaxAmount {
			continue
		}
		p.open.requests = append(p.open.requests, sharers[:n-1]...)
		switch a.open(&sharers[n-1], bills[n-1], terms, p) {
		case payNow:
			for i := 1; i < n; i++ {
				a.takeOut(&sharers[i])
			}
			a.pay(p)
			return payNow
		case awaitCoins:
			best = awaitCoins
		}
		p.open.requests = p.open.requests[:0]
	}
	return best
}

// sharersOf returns a line's first request and those that may pool with it, each with the bill for all so far.
func (a *account) sharersOf(first *record, most int, p *pass) (sharers []record, bills []bill) {
	sharers, bills = []record{*first}, []bill{a.billOf(first)}
	looked := 0
	for r := range a.inLines(first.reason()) {
		if len(sharers) == most || looked == planBudget {
			break
		}
		looked++
		if r.requester != first.requester || r.number <= sharers[len(sharers)-1].number || isHomeIn(p.coming, a.number, r.script) {
			continue
		}
		own := a.billOf(&r)
		if b := joined(a.wallet, bills[len(bills)-1], own); a.mayPool(&r, own) && !a.waitsToBeLast(&r, b) {
			sharers, bills = append(sharers, r), append(bills, b)
		}
	}
	p.budget -= looked / looksPerTry
	return sharers, bills
}
