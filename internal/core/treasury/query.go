package treasury

import (
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/crypto/shalanes"
)

// scanBudget is about how many records or events one call looks at.
const scanBudget = 4096

// Lookup returns the record of a qualified requester's id, with the status Unknown if there is none. Like an answer, it
// may be shown once [Treasury.Vote] is committed. With an error it is empty, since callers keep a confirmed one across recalls.
func (t *Treasury) Lookup(requester, id string) (_ request.Record, err error) {
	defer paged.Catch(&err)
	treasury, name := request.SplitRequester(requester)
	if treasury >= t.Treasuries() {
		return request.Record{Requester: requester, ID: id}, nil
	}
	a := t.peek(treasury)
	n, known := a.rules.Number(name)
	if !known {
		return request.Record{Requester: requester, ID: id}, nil
	}
	if r, ok := t.group().records.lookUp(n, id); ok && a.inDoubt(r) {
		return request.Record{Requester: requester, ID: id, Ambiguous: a.doubtAbout(r)}, nil
	} else if ok {
		found := a.describe(r, id)
		t.group().itemize(&found, r)
		return found, nil
	}
	return a.lookUpRenamed(n, id), nil
}

// Requests returns how many requests are recorded. They are numbered from 1.
func (t *Treasury) Requests() uint64 { return t.group().records.count }

// Refusals returns how many requests are recorded as refused.
func (t *Treasury) Refusals() uint64 { return t.group().roster.sums.totals.Refused }

// Request is like [Treasury.Lookup], by number.
func (t *Treasury) Request(number uint64) (found request.Record, err error) {
	defer paged.Catch(&err)
	if number == 0 || number > t.group().records.count {
		return found, nil
	}
	r := t.group().records.get(number)
	return t.ownerOf(r.requester).describe(r, string(r.id)), nil
}

// OutcomeLeaves sets leaves to those of the requests after a number, in the chain of outcomes.
func (t *Treasury) OutcomeLeaves(leaves []receipt.Hash, after uint64) (err error) {
	defer paged.Catch(&err)
	shalanes.Sum(leaves, func(b []byte, i int) []byte {
		r := t.group().records.get(after + 1 + uint64(i))
		fact := receipt.Fact{Number: r.number, Amount: int64(r.amount), Requester: t.ownerOf(r.requester).rules.Qualified(r.requester), Script: r.script, Refusal: string(r.refusal)}
		fact.Pending = r.marked(markReviewed)
		return fact.AppendWithID(b, receipt.Outcomes, r.id)
	})
	return nil
}

func (a *account) status(r record) request.Status {
	switch {
	case r.refusal != "" || r.reason().refuses() != "":
		return request.Refused
	case r.reason() == forReview:
		return request.Pending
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
	if d.Status <= request.Received {
		d.Waiting = a.explain(&r)
	}
	return d
}

// describeAt returns a record as it was at a status that it has reached.
func (a *account) describeAt(r record, id string, status request.Status) request.Record {
	d := request.Record{
		Number: r.number, Requester: a.rules.Qualified(r.requester), ID: id,
		Script: r.script, Amount: r.amount, Status: status, Refusal: r.refusal, Reviewed: r.marked(markReviewed), Adopted: r.adopted(),
	}
	switch {
	case r.refusal != "":
		d.Status, d.Rejections = request.Refused, a.rejections(&r)
	case status == request.Refused:
		d.Refusal, d.Rejections = r.reason().refuses(), a.rejections(&r)
	case status > request.Received:
		d.TxID, d.Vout = r.txid(), r.vout()
	}
	return d
}

// Payment is [Flights.Payment], with the request's status.
func (t *Treasury) Payment(n uint64, vout uint32) (request.Record, bool) {
	record, inFlight := t.Flights.Payment(n, vout)
	if inFlight {
		record.Status = t.first().templateStatus(n)
	}
	return record, inFlight
}
