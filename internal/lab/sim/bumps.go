package sim

import (
	"slices"

	"quorate/internal/core/request"
)

// hasBumps reports whether the requester speeds up its payments. That is so in the last tenth of each million of the seeds with miners.
func (w *world) hasBumps() bool { return w.hasMiners() && w.Seed%1e6 >= 900_000 }

// bumpAny asks for a child, most often of a payment that is under way. The rate may be past the policy's.
func (w *world) bumpAny() {
	v := pick(w, w.recent().versions...)
	underWay := func(r *withdrawal) bool { return r.status == request.Committed || r.status == request.Submitted }
	if i := slices.IndexFunc(w.clients.requests, underWay); i >= 0 && !w.oneIn(4) {
		v = w.clients.requests[i].chosen
	}
	most, now := w.group.Charter.Policy.MaxFeeRate, w.ledger.feeRate
	rate := pick(w, 1, now, now+1, now*3/2, 2*now, 5*now, most, most+most/4)
	if rate <= most {
		w.ledger.bumpedRate = max(w.ledger.bumpedRate, rate)
	}
	var body request.Body
	body.AddBump(v.id, int64(max(rate, 1)))
	w.decide(v, w.group.Requester, &body, func(n *node, a request.Answer) {
		switch {
		case a.Err != nil:
			w.count("bump: " + string(a.Err.Code))
		case a.Status == request.Refused || a.Status == request.Confirmed:
		case a.Status == request.Pending || rate > most:
			w.fail("bump: %v took a rate of %d for %s, which is %v", n, rate, v.id, a.Status)
		default:
			w.count("bump: taken")
		}
	})
}
