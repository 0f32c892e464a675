package treasury

import (
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
)

// A held request that lacks only volume needs only time. So new requests must leave it that volume, and an idle group
// must make a block when some comes free.

// recheckAfter is the time between blocks, in milliseconds, once the group's time says that an amount has left the
// window. Members whose clocks have jumped may not agree yet.
const recheckAfter = 5000

// A quotaClaim is the smallest amount that waits for room under one requester's own limit. It stands for
// all of that requester's, as in [account.lacksForNew].
type quotaClaim struct {
	requester int
	amount    bitcoin.Amount
}

// quotaClaims has at most one for each requester. It is never changed, only replaced.
type quotaClaims []quotaClaim

func (cs quotaClaims) of(requester int) bitcoin.Amount {
	for _, c := range cs {
		if c.requester == requester {
			return c.amount
		}
	}
	return 0
}

func (cs quotaClaims) with(r *record) quotaClaims {
	if least := cs.of(r.requester); least != 0 && least <= r.amount {
		return cs
	}
	return append(cs.without(r.requester), quotaClaim{r.requester, r.amount})
}

func (cs quotaClaims) without(requester int) quotaClaims {
	return slices.DeleteFunc(slices.Clone(cs), func(c quotaClaim) bool { return c.requester == requester })
}

func (cs quotaClaims) append(dst []byte) []byte {
	dst = codec.AppendInt(dst, len(cs))
	for _, c := range cs {
		dst = appendNumbers(dst, uint64(c.requester), uint64(c.amount))
	}
	return dst
}

func readQuotaClaims(r *codec.Reader) quotaClaims {
	return readList(r, MaxWaiting, 2, func(r *codec.Reader) quotaClaim { return quotaClaim{r.Int(math.MaxInt), bitcoin.ReadAmount(r)} })
}

func (a *account) quotaClaims() quotaClaims {
	if a.backlog.held == 0 || a.backlog.line(forQuota).Len() == 0 {
		return nil
	}
	return a.backlog.line(forQuota).claims
}

// lacksQuota is [rules.Book.ExceedsQuota] for a new request.
func (a *account) lacksQuota(requester int, w *request.Withdrawal, voters rules.Now) bool {
	return a.rules.ExceedsQuota(requester, w.Script, w.Amount+a.quotaClaims().of(requester), voters)
}

// yieldsToOlder reports whether a request that comes from its review must leave the volume to a held one, as a new
// request must. Among those that wait for volume the smallest goes first, so a stream of them would starve a large one.
func (a *account) yieldsToOlder(r *record) bool {
	if from := r.reason(); from != forReview && from != forOlder || a.rules.Exempts(r.script) || a.beyondLimits(r) {
		return false
	}
	return a.backlog.line(forVolume).Len() > 0 || a.quotaClaims().of(r.requester) > 0 || a.awaitsQuotaPass(r.requester) || a.joinsDoubted(r)
}

// beyondLimits reports whether no wait could make room for a request's amount.
func (a *account) beyondLimits(r *record) bool {
	above := func(limit bitcoin.Amount) bool { return limit > 0 && r.amount > limit }
	return (above(a.rules.Quota(r.requester)) || above(a.rules.Policy().VolumeLimit)) && !a.rules.Exempts(r.script)
}

// awaitedVolume returns the start of the oldest amount in each window that a held request waits for.
func (a *account) awaitedVolume() (starts []rules.Start) {
	add := func(start rules.Start, dated bool) {
		if dated {
			starts = append(starts, start)
		}
	}
	if b := &a.backlog; b.held > 0 && a.limited() && b.line(forVolume).Len()+b.line(forRoom).Len() > 0 || a.moveAwaitsVolume() {
		add(a.rules.OldestVolume())
	}
	for _, c := range a.quotaClaims() {
		if c.amount > 0 {
			add(a.rules.OldestOfQuota(c.requester))
		}
	}
	return starts
}

// volumeFrees returns the group's time at which plan 5 expects the first of those to leave, or 0.
func (a *account) volumeFrees() (at int64) {
	for _, start := range a.awaitedVolume() {
		at = sooner(at, start.Time+a.rules.Policy().VolumeWindow.Milliseconds())
	}
	if now := a.agreed.market.now; at != 0 && at <= now { // an alarm in the past would hide every later one
		return now + recheckAfter
	}
	return at
}

// sooner returns the earlier of two times, where 0 stands for never.
func sooner(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}
