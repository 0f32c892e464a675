package treasury

import (
	"iter"

	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/crypto/shalanes"
	"quorate/internal/identity/charter"
)

// scanBudget is about how many records or events one call looks at.
const scanBudget = 4096

// Lookup returns a request's record, with the status Unknown if there is none. Like an answer, it
// may be shown once [Treasury.Vote] is committed.
func (t *Treasury) Lookup(requester, id string) (found request.Record, err error) {
	defer paged.Catch(&err)
	n, known := t.account().rules.Number(requester)
	if !known {
		return request.Record{Requester: requester, ID: id}, nil
	}
	if r, ok := t.group().records.find(hashID(n, id), n, id); ok && t.account().inDoubt(r) {
		return request.Record{Requester: requester, ID: id, Ambiguous: errUnassigned}, nil
	} else if ok {
		return t.account().describe(r, id), nil
	}
	return t.account().lookUpRenamed(n, id), nil
}

// Requests returns how many requests are recorded. They are numbered from 1.
func (t *Treasury) Requests() uint64 { return t.group().records.count }

// Refusals returns how many requests are recorded as refused.
func (t *Treasury) Refusals() uint64 { return t.account().totals.Refused }

// Request is like [Treasury.Lookup], by number.
func (t *Treasury) Request(number uint64) (found request.Record, err error) {
	defer paged.Catch(&err)
	if number == 0 || number > t.group().records.count {
		return found, nil
	}
	r := t.group().records.get(number)
	return t.account().describe(r, string(r.id)), nil
}

// OutcomeLeaves sets leaves to those of the requests after a number, in the chain of outcomes.
func (t *Treasury) OutcomeLeaves(leaves []receipt.Hash, after uint64) (err error) {
	defer paged.Catch(&err)
	shalanes.Sum(leaves, func(b []byte, i int) []byte {
		r := t.group().records.get(after + 1 + uint64(i))
		fact := receipt.Fact{Number: r.number, Amount: int64(r.amount), Requester: t.account().rules.Name(r.requester), Script: r.script, Refusal: string(r.refusal)}
		return fact.AppendWithID(b, receipt.Outcomes, r.id)
	})
	return nil
}

// List returns up to limit requests with numbers above after, in order. The requester "" and the
// status Unknown stand for any. A call does bounded work, so a page may be short or empty though
// there are more: go on from next.
func (t *Treasury) List(requester string, status request.Status, after uint64, limit int) (page []request.Record, next uint64, more bool, err error) {
	defer paged.Catch(&err)
	next = after
	candidate := t.account().candidates(status)
	for budget := scanBudget; next < t.group().records.count && len(page) < limit && budget > 0; budget-- {
		if next = candidate(next + 1); next > t.group().records.count {
			return page, t.group().records.count, false, nil
		}
		r := t.group().records.get(next)
		if (requester == "" || requester == t.account().rules.Name(r.requester)) && (status == request.Unknown || status == t.account().status(r)) {
			page = append(page, t.account().describe(r, string(r.id)))
		}
	}
	return page, next, next < t.group().records.count, nil
}

// candidates returns a function that gives the first number, from one on, whose request may have a status.
// Requests can wait for ever, so it skips the settled ones after those too.
func (a *account) candidates(status request.Status) func(from uint64) uint64 {
	if status == request.Unknown || status.Final() {
		return func(from uint64) uint64 { return from }
	}
	inFlight := a.records.count + 1
	for _, p := range a.flights.pages {
		inFlight = min(inFlight, p.oldest)
	}
	return func(from uint64) uint64 {
		first := inFlight
		for why := range reasons {
			if l := &a.backlog.lines[why]; status == request.Received && l.Len() > 0 && from <= l.last {
				first = min(first, l.lowest())
			}
		}
		return max(from, first)
	}
}

// Payment returns the request that an output of a template in flight pays, without reading the disk. It
// has the txid whatever its status. An output to the treasury alone has no request.
func (t *Treasury) Payment(n uint64, vout uint32) (request.Record, bool) {
	f := t.group().flights.get(n)
	if f == nil || int(vout) >= len(f.payees) {
		return request.Record{}, false
	}
	return request.Record{
		Number: f.payees[vout].request, Requester: t.account().rules.Name(f.requester), ID: f.payees[vout].id,
		Script: f.Outputs[vout].Script, Amount: f.Outputs[vout].Amount, Status: t.account().templateStatus(n), TxID: f.txid, Vout: vout,
	}, true
}

// AppendPayment appends the fact of [Treasury.Payment] for the chain of confirmations.
func (t *Treasury) AppendPayment(dst []byte, n uint64, vout uint32) ([]byte, bool) {
	f := t.group().flights.get(n)
	if f == nil || int(vout) >= len(f.payees) {
		return dst, false
	}
	fact := receipt.Fact{
		Number: f.payees[vout].request, Requester: t.account().rules.Name(f.requester), ID: f.payees[vout].id,
		Script: f.Outputs[vout].Script, Amount: int64(f.Outputs[vout].Amount), TxID: f.txid, Vout: vout,
	}
	return fact.Append(dst, receipt.Confirmations), true
}

// Pays yields the vout and the number of each request that a template in flight pays, in ascending order.
func (t *Treasury) Pays(n uint64) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		if f := t.group().flights.get(n); f != nil {
			for vout, p := range f.payees {
				if !yield(uint32(vout), p.request) {
					return
				}
			}
		}
	}
}

// Payer returns for whom a template in flight pays, and how many requests. An internal one pays none.
func (t *Treasury) Payer(n uint64) (requester string, requests int) {
	f := t.group().flights.get(n)
	if f == nil || f.kind != kindPayment {
		return "", 0
	}
	return t.account().rules.Name(f.requester), len(f.payees)
}

func (a *account) status(r record) request.Status {
	switch {
	case r.refusal != "" || r.reason() == cancelled:
		return request.Refused
	case r.reason() != planned:
		return request.Received
	case a.inherited(r):
		return request.Confirmed
	}
	return a.templateStatus(r.template())
}

func (a *account) templateStatus(n uint64) request.Status {
	switch {
	case n >= a.agreed.committed().Templates:
		return request.Received
	case a.flights.get(n) == nil:
		return request.Confirmed
	case a.flights.isSubmitted(n):
		return request.Submitted
	}
	return request.Committed
}

// describe returns a record as it stands. Most callers have its id as a string already.
func (a *account) describe(r record, id string) request.Record {
	d := a.describeAt(r, id, a.status(r))
	if d.Status == request.Received {
		d.Waiting = a.explain(&r)
	}
	return d
}

// describeAt returns a record as it was at a status that it has reached.
func (a *account) describeAt(r record, id string, status request.Status) request.Record {
	d := request.Record{
		Number: r.number, Requester: a.rules.Name(r.requester), ID: id,
		Script: r.script, Amount: r.amount, Status: status, Refusal: r.refusal,
	}
	switch {
	case r.refusal != "":
		d.Status = request.Refused
	case status == request.Refused:
		d.Refusal = request.CodeCancelled
	case status != request.Received:
		d.TxID, d.Vout = r.txid(), r.vout()
	}
	return d
}

// PendingChange is a change that some members have approved, but too few.
type PendingChange = rules.Pending

// Rules is what the operators have decided.
type Rules struct {
	Version uint64 // how many changes have taken effect; an approval must name it
	Paused  bool
	Policy  *charter.Policy // never changed, so any goroutine may read it
	Pending []PendingChange

	Closed    bool   // the group admits no request ever again
	Successor string // the address that its funds then go to, once that is approved
}

// Rules returns the rules in force.
func (t *Treasury) Rules() Rules {
	successor, _ := t.account().rules.Successor()
	return Rules{t.account().rules.Version(), t.account().rules.Paused(), t.account().rules.Policy(), t.account().rules.Pending(t.group().market.now), t.account().rules.Closed(), successor}
}

// Policy returns the policy in force, for less work than [Treasury.Rules].
func (t *Treasury) Policy() *charter.Policy { return t.account().rules.Policy() }

// RulesVersion likewise returns [Rules.Version].
func (t *Treasury) RulesVersion() uint64 { return t.account().rules.Version() }

// Wants reports whether ordering an approval could change anything. It could not if the approval is
// for an earlier version, has expired, is pointless, renames a key or is counted already.
func (t *Treasury) Wants(a *charter.Approval) bool {
	return t.account().rules.Wants(a, t.group().market.now)
}
