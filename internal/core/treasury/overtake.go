package treasury

import "quorate/internal/base/bitcoin"

// A payment of very many coins takes long, since each needs its signatures. Later requests that
// need consolidation too don't wait for its end. They are paid from the coins that it has merged so far, until
// they have taken a part of what it needs itself. So they add no more than that part to its work.
const overtakingPart = 8

// mayOvertake reports whether the first can do without the coins for r. It has paid to merge them, so its allowance
// must cover as many again at its rate.
func (a *account) mayOvertake(r, first *record, rate bitcoin.Amount) bool {
	both := a.billOf(first)
	both.amount += r.amount + mostFees(a.wallet, a.billOf(r), a.rate, 1)
	return a.backlog.overtaken+r.amount <= first.amount/overtakingPart && a.affordable(both, 0, rate)
}

// letOvertake pays those behind the first that waits for a merge, if they can be paid now, and keeps the rest in order. It goes
// through the whole line, so it runs only before a consolidation, and only if the line fits an epoch's budget.
func (a *account) letOvertake(first *record, rate bitcoin.Amount, p *pass) {
	b := &a.backlog
	q := b.line(forMerge)
	if !a.mayMerge() || q.Len() < 2 || q.Len() > planBudget {
		return
	}
	q.Push(q.Pop())
	for range q.Len() - 1 {
		r := a.records.get(q.Pop())
		if p.budget > 0 && !a.full() && a.mayOvertake(&r, first, rate) && a.offer(&r, 1, p) == payNow {
			b.overtaken += r.amount
			p.budget--
		} else {
			q.Push(r.number)
		}
	}
}
