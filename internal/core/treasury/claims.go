package treasury

import (
	"slices"

	"quorate/internal/core/request"
)

// A review of a held line works out anew what volume its requests claim, and a long one takes several epochs.
// From plan 6 on, a request that such a claim could stop is not admitted until the claim is known. From plan 7
// on, that includes the claims of the line forOlder, whose requests take the place of one that has gone, and a request
// that passes its review waits for them too. From plan 8 on, a limit is in doubt only after a claim to it has gone: see passes.go.

var errAwaitsHeld = request.Errorf(request.CodeUndecided, "",
	"held requests may have a claim to the volume, and are being looked at again; send the same id again")

// renewClaims goes on with a review that the epoch's cancels have begun, so that short lines keep no request waiting.
func (a *account) renewClaims() {
	if a.backlog.held > 0 && a.agreed.since(6) && (a.backlog.line(forVolume).unseen > 0 || a.reviewsQuotas()) {
		a.review(leastShare)
	}
}

func (a *account) reviewsQuotas() bool {
	return a.backlog.line(forQuota).unseen+a.backlog.line(forOlder).unseen > 0
}

// claimants returns a claim with no amount for each requester that may have one under its own limit.
func (a *account) claimants() (doubted quotaClaims) {
	for _, c := range a.quotaClaims() {
		if c.amount > 0 || a.reviewsQuotas() {
			doubted = append(doubted, quotaClaim{requester: c.requester})
		}
	}
	return doubted
}

// quotaInDoubt reports whether a requester had a claim under its own limit, which the review has yet to reach.
func (a *account) quotaInDoubt(requester int) bool {
	if a.agreed.has(wholePasses) {
		return a.awaitsQuotaPass(requester)
	}
	return slices.Contains(a.quotaClaims(), quotaClaim{requester: requester}) && a.reviewsQuotas()
}

// awaitsQuotaPass is [account.quotaInDoubt] under [wholePasses], and false before.
func (a *account) awaitsQuotaPass(requester int) bool {
	return a.backlog.line(forQuota).doubts(requester) && a.quotaClaims().of(requester) == 0
}

// endClaim follows a held request out of its queue, on its way to a reason. If it had a claim, another may take that over.
func (a *account) endClaim(r *record, to reason) {
	b := &a.backlog
	switch from := r.reason(); {
	case from == to || !a.agreed.has(wholePasses):
	case from == forVolume && b.line(forVolume).Len() == 0:
		b.line(forOlder).doubt(anyone)
	case from == forQuota && r.amount <= b.line(forQuota).claims.of(r.requester):
		a.doubtQuotaClaim(r.requester)
	}
}

func (a *account) doubtQuotaClaim(requester int) {
	l := a.backlog.line(forQuota)
	l.claims = l.claims.without(requester)
	l.doubt(requester)
	a.backlog.line(forOlder).doubt(requester)
}

// doubtQuotaClaims follows a new policy, under which a request may stay in its line and yet have no claim.
func (a *account) doubtQuotaClaims() {
	if a.agreed.has(wholePasses) {
		for _, c := range a.quotaClaims() {
			a.doubtQuotaClaim(c.requester)
		}
	}
}

// claimInDoubt reports whether a held request may have a claim, not yet known, to the volume that a new one would use.
func (a *account) claimInDoubt(requester int, w *request.Withdrawal) bool {
	if a.backlog.held == 0 || !a.agreed.since(6) {
		return false
	}
	l := a.backlog.line(forVolume)
	if l.unseen > 0 && l.least == 0 || a.quotaInDoubt(requester) && !a.rules.Exempts(w.Script) {
		return true
	}
	return a.agreed.has(olderClaims) && a.olderMayClaim(requester, w)
}

// olderMayClaim reports whether a limit that a request falls under has no known claim, while the line forOlder has yet to
// be looked at.
func (a *account) olderMayClaim(requester int, w *request.Withdrawal) bool {
	l, older := a.backlog.line(forVolume), a.backlog.line(forOlder)
	unclaimed := l.Len() == 0 || l.least == 0
	shared := a.limited() && unclaimed
	own := a.rules.Quota(requester) > 0 && a.quotaClaims().of(requester) == 0 && !a.rules.Exempts(w.Script)
	if !a.agreed.has(wholePasses) {
		return older.unseen > 0 && (shared || own)
	}
	return older.doubts(anyone) && (shared || own && unclaimed && older.mayHave(requester)) || own && older.doubts(requester)
}

// joinsDoubted reports whether a request that has just passed its review must queue behind claims that are not yet known.
func (a *account) joinsDoubted(r *record) bool {
	return a.agreed.has(olderClaims) && r.reason() == forReview && a.claimInDoubt(r.requester, r.withdrawal())
}
