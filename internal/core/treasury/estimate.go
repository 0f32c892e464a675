package treasury

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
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
// One that is short or not allowed takes no coins and no volume from those behind it.
func (a Account) Estimate(name string, items []request.Withdrawal, after Earlier, at time.Time) (_ []Estimate, err error) {
	defer paged.Catch(&err)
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
		c := a.candidateAfter(requester, w, before, now)
		if a.rules.Reviews(w) { // it is judged only after that
			c.more.exempt += w.Amount
		} else if e.Allowed {
			switch lack, _ := a.lackOf(&c); lack {
			case forFees:
				e.Allowed = false
			case forQuota, forVolume:
				e.Allowed, e.Refusal = false, request.CodeVolumeLimit
			case forFunds:
				e.Short = true
			}
		}
		if e.Allowed && !e.Short {
			before = c.more
		}
	}
	return list, nil
}

// candidateAfter is [account.newCandidate] for a request that comes at a later time, and after others.
func (a Account) candidateAfter(requester int, w *request.Withdrawal, before load, now int64) candidate {
	c := a.newCandidate(requester, w)
	c.more.amount = min(c.more.amount+before.amount, 2*bitcoin.MaxAmount)
	c.more.exempt += before.exempt
	c.more.requests += before.requests
	c.funds -= bitcoin.Amount(before.requests) * a.wallet.Margin(a.rate)
	if c.room = a.rules.Room(now); a.rules.Quota(requester) > 0 {
		freed := a.rules.QuotaRoom(requester, now) - a.rules.QuotaRoom(requester, 0)
		c.quota += before.amount - before.exempt - freed
	}
	return c
}

func (a Account) price(w *request.Withdrawal, before load) Estimate {
	rate, b := a.wantedRate(), a.newBill(w)
	reserve := a.wallet.Reserve(rate)
	expected := a.expectedInputs(b, a.backlog.claim(reserve)+before.amount+bitcoin.Amount(before.requests)*reserve, rate)
	inputs := max(expected, 1)
	e := Estimate{Fee: fees(a.wallet, b, rate, inputs), Limit: b.allowance, Allowed: mostFees(a.wallet, b, rate, inputs) <= b.allowance, Short: expected == 0}
	if joins := before.requests%a.shareUpTo() != 0; joins && e.Allowed { // it spends the change of the one before
		e.Fee -= rate * (a.wallet.Frame + a.wallet.Own + a.wallet.Input)
	} else if second := rate * a.wallet.Own; mostFees(a.wallet, b, rate, inputs)+second <= b.allowance && a.maySplitChange(&payment{terms: a.termsAt(b, rate, 0)}) {
		e.Fee += second
	}
	return e
}
