package salvage

import (
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
)

// A restored group can refuse an id whose payment it has forgotten, for any reason, or bar it as unknown. So no
// refusal stands while a payment that has no request may be that id's.

// doubts is the payments that no request has claimed.
type doubts struct {
	paid      *Payments
	unclaimed map[payment]bool              // with no tag if that says nothing of one id
	alone     map[shownTag]handover.Content // those that had a transaction to themselves
	sent      map[name][]handover.Content   // see [heard.others]
}

func (p *Payments) doubts(sent heard) doubts {
	d := doubts{p, map[payment]bool{}, map[shownTag]handover.Content{}, sent.others}
	for _, tx := range p.order {
		payees, shown := p.payees(tx), tx.tag
		if len(payees) > 1 {
			shown = shownTag{}
		}
		for _, out := range payees {
			for _, n := range p.payers(tx, out) {
				d.unclaimed[payment{shown, out.Content, n}], d.alone[shown] = true, out.Content
			}
		}
	}
	return d
}

// fit reports whether a payment of this content may be the one of r's id. It can't be if it went alone under another id's tag.
func (d doubts) fit(r *request.Record, content handover.Content) bool {
	return slices.ContainsFunc(append(d.paid.tagsOf(nameOf(r)), shownTag{}), func(shown shownTag) bool {
		return d.unclaimed[payment{shown, content, r.Treasury()}]
	})
}

// reopen takes the refusal from a request whose id may have been paid, and gives it that payment's address and amount.
// The successor then calls it ambiguous, and can assign the payment. It pays no inherited request either way.
func (d doubts) reopen(r request.Record) (_ request.Record, reopened bool) {
	if r.Status != request.Refused || len(d.unclaimed) == 0 {
		return r, false
	}
	contents := append([]handover.Content{handover.ContentOf(&r)}, d.sent[nameOf(&r)]...)
	if r.Barred() { // it has no content of its own
		for _, shown := range d.paid.tagsOf(nameOf(&r)) {
			contents = append(contents, d.alone[shown])
		}
	}
	for _, content := range contents {
		if content.Amount > 0 && d.fit(&r, content) {
			r.Status, r.Refusal, r.Script, r.Amount = request.Received, "", []byte(content.Script), content.Amount
			return r, true
		}
	}
	return r, false
}
