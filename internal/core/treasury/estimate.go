package treasury

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
)

// Estimate is what a new request is expected to cost.
type Estimate struct {
	Fee     bitcoin.Amount // consolidations included
	Limit   bitcoin.Amount // the bound that it would get
	Allowed bool           // false if it would be answered with [request.CodeFeeLimit], or has a refusal
	Short   bool           // the funds don't cover it
	Refusal request.Code   // unless it is for volume, there are no figures

	Uncounted bool // it uses no volume, being exempt or pending
}

// Earlier sums up the requests that an estimate comes after.
type Earlier struct {
	Requests          int
	Amount, Uncounted bitcoin.Amount
}

// Estimate judges a requester's valid withdrawals as if they were sent at a time and in order, after some others.
// One that is not allowed takes no coins and no volume from those behind it.
func (a Account) Estimate(name string, items []request.Withdrawal, after Earlier, at time.Time) []Estimate {
	requester, known := a.rules.Number(name)
	if !known {
		requester = -1
	}
	list, before := make([]Estimate, len(items)), load{amount: after.Amount, exempt: after.Uncounted, requests: after.Requests}
	now := max(at.UnixMilli(), a.agreed.market.now) // the group's time stands still while it is idle
	for i := range items {
		w, e := &items[i], &list[i]
		if e.Refusal = a.rules.Forbids(requester, w); e.Refusal != "" {
			continue
		}
		*e = a.price(w, before)
		e.Uncounted = a.rules.Exempts(w.Script) || a.rules.Reviews(w)
		own := one(w.Amount, e.Uncounted)
		all := load{amount: min(before.amount+own.amount, 2*bitcoin.MaxAmount), exempt: before.exempt + own.exempt, requests: before.requests + 1}
		if e.Allowed && !a.rules.Reviews(w) && a.exceedsVolume(requester, w, all, now) {
			e.Allowed, e.Refusal = false, request.CodeVolumeLimit
		}
		if e.Allowed {
			before = all
		}
	}
	return list
}

func (a Account) price(w *request.Withdrawal, before load) Estimate {
	rate, b := a.wantedRate(), a.newBill(w)
	reserve := a.wallet.Reserve(rate)
	expected := a.expectedInputs(b, a.backlog.claim(reserve)+before.amount+bitcoin.Amount(before.requests)*reserve, rate)
	inputs := max(expected, 1)
	e := Estimate{Fee: fees(a.wallet, b, rate, inputs), Limit: b.allowance, Allowed: mostFees(a.wallet, b, rate, inputs) <= b.allowance, Short: expected == 0}
	if joins := before.requests%a.shareUpTo() != 0; joins && e.Allowed { // it spends the change of the one before
		e.Fee -= rate * (a.wallet.Frame + a.wallet.Own + a.wallet.Input)
	}
	return e
}

// exceedsVolume reports whether the last withdrawal of a load would be refused for either volume limit.
func (a Account) exceedsVolume(requester int, last *request.Withdrawal, all load, now int64) bool {
	hasQuota := a.rules.Quota(requester) > 0 && !a.rules.Exempts(last.Script)
	if hasQuota && all.amount-all.exempt+a.quotaClaims().of(requester) > a.rules.QuotaRoom(requester, now) {
		return true
	}
	return a.limited() && a.lacksForNew(all, a.rules.Room(now)) == request.CodeVolumeLimit
}
