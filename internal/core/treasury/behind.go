package treasury

import (
	"iter"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A stricter policy can release held requests too: it stops one that they wait behind, or one that has their funds or volume.
// Its preview lists those apart, so that the operators know. Its vote doesn't state their number as it does the others',
// or anyone who can add one could void the removal of a stolen key.

// previewBehind returns the held requests that a policy may let go on in that way, and doesn't release itself.
func (a *account) previewBehind(change charter.Change) (sum charter.Sum, _ []request.Record) {
	if a.backlog.held == 0 {
		return sum, nil
	}
	next, touched := a.rules.Under(change.Policy), a.touchedBy(change)
	var largest ranking
	for r := range a.inLines(a.linesFreedUnder(next)...) {
		if next.Permits(r.requester, r.key(), r.withdrawal()) && !touched(&r) {
			sum.Requests, sum.Amount = sum.Requests+1, sum.Amount+r.amount
			largest.add(r)
		}
	}
	return sum, largest.describe(a)
}

// linesFreedUnder returns the held lines that wait for a request which other rules may stop.
func (a *account) linesFreedUnder(next *rules.Book) []reason {
	for r := range a.inLines(served[:]...) {
		if !next.Permits(r.requester, r.key(), r.withdrawal()) {
			return []reason{forExcess, forVolume, forFunds, forLimit, forRoom, forFees, forFloor, forQuota, forOlder}
		}
	}
	for r := range a.inLines(forVolume, forQuota) {
		if claimTermsOf(next, &r) != claimTermsOf(&a.rules, &r) {
			return []reason{forOlder}
		}
	}
	return nil
}

// claimTerms is all that the rules have to say on whether a held request keeps its claim to the volume.
type claimTerms struct {
	permitted, exempt bool
	limit, quota      bitcoin.Amount

	// These decide its fees, which have a bound, and count towards the limit.
	minRate, maxRate   bitcoin.Amount
	bound              charter.BasisPoints
	gathers, addresses bool
}

func claimTermsOf(b *rules.Book, r *record) claimTerms {
	p := b.Policy()
	return claimTerms{
		permitted: b.Permits(r.requester, r.key(), r.withdrawal()), exempt: b.Exempts(r.script), limit: p.VolumeLimit, quota: b.Quota(r.requester),
		minRate: p.MinFeeRate, maxRate: p.MaxFeeRate, bound: p.FeeBound(), gathers: p.ShareWait > 0, addresses: p.Addresses > 0,
	}
}

// inLines yields the records of the requests that wait for some reasons.
func (a *account) inLines(reasons ...reason) iter.Seq[record] {
	return func(yield func(record) bool) {
		for _, why := range reasons {
			for number := range a.backlog.line(why).All() {
				if !yield(a.records.get(number)) {
					return
				}
			}
		}
	}
}
