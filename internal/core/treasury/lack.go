package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
)

// A candidate is a request that would join the backlog: a new one, a held one, or one that is only estimated.
type candidate struct {
	*request.Withdrawal
	requester int
	bill      bill
	held      *record // or nil

	more  load           // itself, after any that an estimate puts first
	funds bitcoin.Amount // the most that those may come to
	room  bitcoin.Amount // what the volume limit leaves
	quota bitcoin.Amount // what else to count towards its requester's own limit
	guard guard          // of those before it
}

// claimAhead is [backlog.claim] for all that come before a candidate.
func (a *account) claimAhead(c *candidate, reserve bitcoin.Amount) bitcoin.Amount {
	return a.backlog.claim(reserve) + c.more.amount - c.Amount + bitcoin.Amount(c.more.requests-1)*reserve
}

// newCandidate returns that of a request which arrives now.
func (a *account) newCandidate(requester int, w *request.Withdrawal) candidate {
	return candidate{
		Withdrawal: w, requester: requester, bill: a.newBill(w), guard: a.backlog.guard,
		more: one(w.Amount, a.rules.Exempts(w.Script)), funds: a.spendable(), room: a.room(), quota: a.quotaClaims().of(requester),
	}
}

// heldCandidate returns that of a held request, which is out of its line.
func (a *account) heldCandidate(r *record) candidate {
	return candidate{
		Withdrawal: r.withdrawal(), requester: r.requester, bill: a.renewedBill(r), held: r, guard: a.backlog.guard,
		more: one(r.amount, a.rules.Exempts(r.script)), funds: a.releasable(), room: a.room(),
	}
}

// lackOf returns the first thing that a candidate lacks, of those that the policy allows: forFees, forQuota,
// forFunds, forVolume, or forCoins if its fees could pass their bound only beside the backlog. Otherwise it returns
// forRelease, and the guard with which it joins.
//
// The fees come first, so that a spell of high rates uses up no id.
func (a *account) lackOf(c *candidate) (reason, guard) {
	rate, number := a.rate, a.records.count+1
	switch {
	case c.held != nil && a.keepsBound(c.held):
		rate = relayRate
	case !a.affordable(c.bill, 0, a.wantedRate()):
		return forFees, guard{}
	}
	if a.rules.ExceedsQuota(c.requester, c.Script, c.Amount+c.quota, rules.Now{}) {
		return forQuota, guard{}
	}
	var short request.Code
	if c.held == nil {
		short = a.lacksBehindHeld(c.more, c.funds, c.room)
	} else { // see [account.yieldsToOlder]
		short, number = a.lacks(c.more, c.funds, c.room), 0
	}
	switch short {
	case request.CodeInsufficientFunds:
		return forFunds, guard{}
	case request.CodeVolumeLimit:
		return forVolume, guard{}
	}
	if g, fits := a.guardWith(c, rate, number); fits {
		return forRelease, g
	}
	return forCoins, guard{}
}

// lacksForNew is [account.lacksBehindHeld] for the funds that a new request may have.
func (a *account) lacksForNew(more load, room bitcoin.Amount) request.Code {
	return a.lacksBehindHeld(more, a.spendable(), room)
}

// lacksBehindHeld is [account.lacks], after the volume that a held request waits for. Later and smaller requests could
// otherwise use that up for ever. The smallest stands for all, since it is released as soon as it fits.
func (a *account) lacksBehindHeld(more load, funds, room bitcoin.Amount) request.Code {
	why, l := a.lacks(more, funds, room), a.backlog.line(forVolume)
	if why != "" || l.least == 0 || l.Len() == 0 {
		return why
	}
	if a.exposure(more, a.rate)+a.addedExposure(l.least) > room && !a.mayPass(more, l.least) {
		return request.CodeVolumeLimit
	}
	return ""
}
