package treasury

import (
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// A stolen key may have had requests admitted that have no template yet. So whenever payouts are paused, no
// served line has a request whose key the policy lacks. Those are held: they stay received, but are not owed. So are
// those whose address or amount a new policy forbids.
//
// A held request is released once the rules would admit it as a new one, key and all. Until then it stands in the
// line of the first thing that it lacks. It is refused only if the operators cancel it.

// followChange moves the requests that a change of the rules concerns. It holds and ends all at once, since
// the very next change may be a resume or a sweep.
//
// A close has the pending requests expire, and cancels the held ones. Plan 5 only gives those up: see stranded.go.
// One that is held after the close can still be released until the resume, at
// which a quorum has seen what it ends. One that then needs only time stays.
func (a *account) followChange(action charter.Action) {
	all, end := func(*record) bool { return true }, cancelled
	if !a.agreed.since(6) {
		end = givenUp
	}
	a.holdUnlisted()
	if action == charter.SetPolicy {
		a.doubtQuotaClaims()
		a.holdForbidden()
		a.followPolicy()
	}
	for _, why := range held {
		a.reviewAll(why)
	}
	switch {
	case action == charter.Close:
		a.sift(held[:], end, all)
		a.sift([]reason{forReview}, expired, all)
	case action == charter.Resume && a.rules.Closed():
		a.review(2 * a.backlog.held)
		a.sift(held[:], end, func(r *record) bool { return !a.needsOnlyTime(r) })
	}
}

// needsOnlyTime reports whether a held request waits for no more than a volume limit's window.
func (a *account) needsOnlyTime(r *record) bool {
	if why := r.reason(); why == forVolume || !a.agreed.since(6) {
		return why == forVolume
	}
	if !slices.Contains([]reason{forQuota, forOlder, forRoom}, r.reason()) || a.beyondLimits(r) || r.amount > a.covered() {
		return false
	}
	added := a.exposure(one(r.amount, a.rules.Exempts(r.script)), a.rate) - a.exposure(load{}, a.rate)
	return !a.limited() || added <= a.rules.Policy().VolumeLimit
}

func (a *account) holdUnlisted() {
	if a.paused() {
		a.sift(served[:], forKey, func(r *record) bool { return !a.listsKeyOf(r) })
	}
}

// holdForbidden follows a new policy. A request can wait for minutes, for coins or for others to share its transaction,
// and operators who deny its address meanwhile mean it.
func (a *account) holdForbidden() {
	if a.agreed.has(policyHoldsForbidden) {
		a.sift(served[:], forPolicy, func(r *record) bool { return a.forbids(r) != "" })
	}
}

// reviewAll has each request of a line looked at again. Meanwhile its claims are in doubt: see claims.go.
func (a *account) reviewAll(why reason) {
	l := a.backlog.line(why)
	if a.agreed.has(wholePasses) {
		l.askPass()
		return
	}
	var claims quotaClaims
	if why == forQuota && a.agreed.since(6) {
		claims = a.claimants()
	}
	l.unseen, l.least, l.most, l.claims = l.Len(), 0, 0, claims
}

// reviewing reports whether some held requests have yet to be looked at.
func (b *backlog) reviewing() bool {
	return b.held > 0 && slices.ContainsFunc(held[:], func(why reason) bool { return b.line(why).unseen > 0 })
}

// reviewHeld releases the held requests that can now be paid, ahead of the epoch's new ones. None holds up another.
func (a *account) reviewHeld(coinsChanged bool, budget uint64) {
	if a.backlog.held == 0 {
		return
	}
	for _, why := range [...]reason{forFees, forFloor} {
		if coinsChanged && a.backlog.line(why).unseen == 0 {
			a.reviewAll(why)
		}
	}
	a.review(budget)
}

// review looks at up to so many held requests, in the lines whose reason may have ceased to be true. One
// request's move can do that to another line, so it goes on until there is none.
func (a *account) review(budget uint64) {
	if a.backlog.held > 0 && a.agreed.has(wholePasses) {
		a.makePasses(budget)
		return
	}
	for b := &a.backlog; b.held > 0; {
		a.reviewOutdated()
		if budget == 0 || !b.reviewing() {
			return
		}
		for _, why := range held {
			for l := b.line(why); l.unseen > 0 && budget > 0; l.unseen, budget = l.unseen-1, budget-1 {
				a.reconsider(new(a.records.get(l.Pop())))
			}
		}
	}
}

func (a *account) reviewOutdated() {
	for _, why := range held {
		if l := a.backlog.line(why); l.Len() > 0 && l.unseen == 0 && a.outdated(why, l) {
			a.reviewAll(why)
		}
	}
}

// outdated reports whether the funds or the volume have changed enough to move a request out of a line.
func (a *account) outdated(why reason, l *line) bool {
	switch why {
	case forFunds, forLimit:
		return a.reasonForAmount(l.least) != why
	case forExcess:
		return l.least <= a.fundsForExcess()
	case forRoom:
		return a.hasRoomFor(one(l.least, true))
	case forVolume:
		margin := a.wallet.Margin(a.rate)
		return a.hasRoomFor(one(l.least, false)) || l.claim(margin)-margin > a.covered() || a.exceedsLimit(l.most)
	default:
		return false
	}
}

// reconsider gives a held request, which is out of its queue, its present reason.
func (a *account) reconsider(r *record) {
	a.leave(r) // first, or its own claim would stand in its way
	c := a.heldCandidate(r)
	why, g := a.reasonFor(&c)
	a.forgetPassing(r.reason(), why)
	a.endClaim(r, why)
	if why == forRelease {
		if a.backlog.guard = g; c.bill != a.billOf(r) {
			a.records.setAllowance(r.number, c.bill.allowance)
		}
		a.agreed.note(noteMoved, r.number, uint64(why))
		a.countVolume(r)
	}
	claims := a.quotaClaims()
	if r.reason() == forQuota { // its line is not empty, though it is out of the queue
		claims = a.backlog.line(forQuota).claims
	}
	if a.enter(r, why); why == forQuota && !a.beyondLimits(r) {
		a.backlog.line(why).claims = claims.with(r)
	}
	if why == forOlder && a.awaitsQuotaPass(r.requester) { // no claim may turn up, and then nothing else would have it looked at
		a.backlog.line(forOlder).doubt(r.requester)
	}
}

// countVolume comes before a new or released request joins the served ones.
func (a *account) countVolume(r *record) {
	exempt := a.rules.Exempts(r.script)
	if exempt != r.marked(markExempt) {
		a.records.setMark(r.number, markExempt, exempt)
		*r = a.records.get(r.number)
	}
	if !exempt && a.rules.Quota(r.requester) > 0 {
		a.useQuota(r)
	}
	a.beginPassing(r)
}

// reasonFor returns the line of the first thing that a held request lacks, or else what [account.lackOf] does.
func (a *account) reasonFor(c *candidate) (reason, guard) {
	switch r := c.held; {
	case !a.listsKeyOf(r):
		return forKey, guard{}
	case a.forbids(r) != "":
		return forPolicy, guard{}
	case a.yieldsToOlder(r):
		return forOlder, guard{}
	case a.missesFloor(c):
		return forFloor, guard{}
	case a.isExcess(r):
		return forExcess, guard{}
	}
	switch why, g := a.lackOf(c); {
	case why == forCoins:
		return forFees, g
	case why == forFees && a.agreed.since(6) && a.rate != a.wantedRate():
		// The backlog holds the rate down, so it lacks funds or volume too. Only those lines notice when the market comes back.
		return a.reasonForRoom(c), g
	case why != forFunds && why != forVolume:
		return why, g
	default:
		return a.reasonForRoom(c), g
	}
}

func (a *account) reasonForRoom(c *candidate) reason {
	if c.more.lastExempt {
		return forRoom
	}
	return a.reasonForAmount(c.Amount)
}

func (a *account) reasonForAmount(amount bitcoin.Amount) reason {
	switch {
	case a.hasRoomFor(one(amount, false)):
		return forRelease
	case !a.limited() || amount+a.backlog.line(forVolume).claim(a.wallet.Margin(a.rate)) > a.covered():
		return forFunds
	case a.exceedsLimit(amount):
		return forLimit
	}
	return forVolume
}

func (a *account) forbids(r *record) request.Code {
	return a.refusalOf(r.requester, r.withdrawal())
}

func (a *account) hasRoomFor(more load) bool {
	return a.lacks(more, a.releasable(), a.room()) == ""
}

func (a *account) exceedsLimit(amount bitcoin.Amount) bool {
	return a.addedExposure(amount) > a.rules.Policy().VolumeLimit
}
