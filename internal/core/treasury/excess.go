package treasury

import "quorate/internal/base/bitcoin"

// The floor can rise until the funds or the volume limit cover only some of the admitted requests. Those are then paid, in the
// order of their lines. The rest are held for what they lack, and released like any other. They were acknowledged, so new requests leave them
// their funds.

// reachFloor follows [account.setRate]. If no request could be paid at the floor, all keep their claims and their old rate.
// So do those that were admitted under a higher volume limit: once held, they would be judged by the lower one, and might never fit.
func (a *account) reachFloor() {
	floor := a.agreed.market.floor.rate
	if a.nodesTake(a.rate) || !a.nodesTake(a.wantedRate()) || a.paused() || !a.agreed.has(floorHoldsExcess) {
		return
	} else if a.limited() && a.outlimited() || !a.bearsAny(floor) {
		return
	}
	a.holdExcess(floor)
	a.setRate()
}

// bearsAny reports whether one of the waiting requests could be paid at a rate, if it were alone.
func (a *account) bearsAny(rate bitcoin.Amount) bool {
	worth := a.pool.WorthAt(a.wallet.Price(rate))
	for _, why := range served {
		if !a.bearsOnly(one(a.backlog.line(why).least, true), rate, worth) { // which spares reading a line that has none
			continue
		}
		for r := range a.inLines(why) {
			if a.bearsOnly(one(r.amount, r.marked(markExempt)), rate, worth) {
				return true
			}
		}
	}
	return false
}

// bearsOnly is [account.bears] for a load in place of the backlog. The pool has that worth at the rate.
func (a *account) bearsOnly(only load, rate, worth bitcoin.Amount) bool {
	if only.amount+bitcoin.Amount(only.requests)*a.wallet.Margin(rate) > worth {
		return false
	}
	b := &a.backlog
	instead := load{amount: only.amount - b.owed, exempt: only.exempt - b.exempt, requests: only.requests - int(b.waiting)}
	return !a.limited() || a.headroom(instead, rate) >= 0
}

// holdExcess keeps each waiting request that can be paid at a rate, beside those that it has kept so far.
func (a *account) holdExcess(rate bitcoin.Amount) {
	var kept load
	worth := a.pool.WorthAt(a.wallet.Price(rate))
	a.sift(served[:], forFloor, func(r *record) bool {
		next := one(r.amount, r.marked(markExempt))
		with := load{amount: kept.amount + next.amount, exempt: kept.exempt + next.exempt, requests: kept.requests + 1}
		fits := a.bearsOnly(with, rate, worth)
		if fits {
			kept = with
		}
		return !fits
	})
	a.reviewAll(forFloor) // which finds what each lacks
}

// isExcess reports whether a request that the floor has held lacks funds.
func (a *account) isExcess(r *record) bool {
	why := r.reason()
	return a.agreed.has(floorHoldsExcess) && (why == forFloor || why == forExcess) && r.amount > a.fundsForExcess()
}

// fundsForExcess is the largest that doesn't. While the backlog holds the rate down, only a volume limit could be to blame instead.
func (a *account) fundsForExcess() bitcoin.Amount {
	if a.limited() {
		return a.covered()
	}
	return a.releasable()
}
