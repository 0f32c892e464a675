package treasury

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
)

// Estimate is what a new request is expected to cost.
type Estimate struct {
	Fee     bitcoin.Amount // consolidations included
	Limit   bitcoin.Amount // the bound that it would get
	Allowed bool           // false if it would be answered with [request.CodeFeeLimit], or has a refusal
	Short   bool           // the funds don't cover it
	Refusal request.Code   // unless it is for volume, there are no figures

	Uncounted bool // it uses no volume, being exempt or pending

	// The fields above are what admission says when it first sees the row, in one batch with those that pass before it.
	// What is left once those are paid depends on the pace of the sender and the ledger. These say where that matters.
	Waits bool // it is judged only after a review, or after a wait for coins, its own or an earlier row's
	Tight bool // the answer may be the opposite if it is judged after earlier rows are paid
}

// Earlier sums up the requests that an estimate comes after.
type Earlier struct {
	Requests          int
	Amount, Uncounted bitcoin.Amount
}

// Estimate judges a requester's valid withdrawals as if they were sent at a time, in one batch with some others before
// them. One that is short or not allowed takes no coins and no volume from those behind it.
func (a Account) Estimate(name string, items []request.Withdrawal, after Earlier, at time.Time) (_ []Estimate, err error) {
	defer paged.Catch(&err)
	requester, known := a.rules.Number(name)
	if !known {
		requester = -1
	}
	r := rehearsal{
		Account: a, requester: requester, guard: a.backlog.guard,
		now:    a.agreed.ownClocksAt(at.UnixMilli()),
		before: load{amount: after.Amount, exempt: after.Uncounted, requests: after.Requests},
	}
	if after.Requests > 0 {
		r.sizes = sizes{after.Amount / bitcoin.Amount(after.Requests), after.Amount, after.Amount}
	}
	list := make([]Estimate, len(items))
	for _, reviewed := range [...]bool{false, true} { // a pending request takes nothing from the rest of its batch
		for i := range items {
			if w := &items[i]; a.rules.Reviews(w) == reviewed {
				list[i] = r.judge(w, reviewed)
			}
		}
	}
	return list, nil
}

// A rehearsal is the admission of a batch that leaves the account as it is.
type rehearsal struct {
	Account
	requester int
	now       rules.Now

	// Of the rows that have passed so far.
	before load
	guard  guard
	sizes  sizes

	waits bool // some row has waited for coins, and so holds up the rest
}

// judge is [account.judge] for the next row.
func (r *rehearsal) judge(w *request.Withdrawal, reviewed bool) Estimate {
	if r.rules.Closed() || r.roster.closed() {
		return Estimate{Refusal: request.CodeClosed}
	}
	if refusal := r.refusalOf(r.requester, w); refusal != "" {
		return Estimate{Refusal: refusal}
	}
	c := r.candidate(w)
	e := r.price(&c)
	e.Uncounted = reviewed || r.rules.Exempts(w.Script)
	if reviewed {
		c.more.exempt = r.before.exempt + w.Amount
	} else {
		r.admit(&c, &e)
	}
	if e.Waits = r.waits || reviewed; e.Allowed && !e.Short {
		e.Tight = r.before.requests > 0 && !r.bears(c, r.wearOf(r.before, r.sizes), reviewed)
		r.before, r.sizes = c.more, r.sizes.with(w.Amount, r.before.requests)
	} else {
		e.Tight = r.before.requests > 0 && r.passesAtBest(c)
	}
	return e
}

// admit gives a priced row the verdict of admission. One that must wait for coins has none yet, so its price decides.
func (r *rehearsal) admit(c *candidate, e *Estimate) {
	switch lack, g := r.lackOf(c); lack {
	case forFees:
		e.Allowed = false
	case forQuota, forVolume:
		e.Allowed, e.Refusal = false, request.CodeVolumeLimit
	case forFunds:
		e.Allowed, e.Short, e.Fee = true, true, fees(r.wallet, c.bill, r.wantedRate(), 1)
	case forCoins:
		r.waits = true
	default:
		e.Allowed, e.Short, r.guard = true, false, g
	}
}

// candidate is [account.newCandidate] for a request that comes at a later time, and after others.
func (r *rehearsal) candidate(w *request.Withdrawal) candidate {
	c := r.newCandidate(r.requester, w)
	c.more.amount = min(c.more.amount+r.before.amount, 2*bitcoin.MaxAmount)
	c.more.exempt += r.before.exempt
	c.more.requests += r.before.requests
	c.funds -= bitcoin.Amount(r.before.requests) * r.wallet.Margin(r.rate)
	if c.room, c.guard = r.rules.Room(r.now), r.guard; r.rules.Quota(r.requester) > 0 {
		c.quota += r.before.amount - r.before.exempt - r.rules.QuotaFreed(r.requester, r.now)
	}
	return c
}

// price returns what a candidate costs on the coins that those before it leave.
func (a Account) price(c *candidate) Estimate {
	rate, b := a.wantedRate(), c.bill
	expected := a.expectedInputs(b, a.claimAhead(c, a.wallet.Reserve(rate)), rate)
	inputs := max(expected, 1)
	e := Estimate{Fee: fees(a.wallet, b, rate, inputs), Limit: b.allowance, Allowed: mostFees(a.wallet, b, rate, inputs) <= b.allowance, Short: expected == 0}
	if !e.Allowed && e.Fee <= e.Limit { // it is change that would be dust which takes it past the bound
		e.Fee = mostFees(a.wallet, b, rate, inputs)
	}
	if joins := (c.more.requests-1)%a.shareUpTo() != 0; joins && e.Allowed { // it spends the change of the one before
		e.Fee -= rate * (a.wallet.Frame + a.wallet.Own + a.wallet.Input)
	} else if second := rate * a.wallet.Own; mostFees(a.wallet, b, rate, inputs)+second <= b.allowance && a.maySplitChange(&payment{terms: a.termsAt(b, rate, 0)}) {
		e.Fee += second
	}
	return e
}
