package treasury

import (
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
)

// A quorum can give an unassigned payment to an id that the salvage's records lacked. The id gets the next number, and is
// inherited in every other respect: it is confirmed from the start, makes no event, and counts in no total.

// adoptedTemplate stands in such a record for its template's number.
const adoptedTemplate = 1<<templateBits - 1

func (r record) adopted() bool {
	return r.progress != nil && r.reason() == planned && r.template() == adoptedTemplate
}

// adopt passes over an id that has a record, and a requester that the treasury has never had.
func (a *account) adopt(list charter.Assignments) {
	owners := map[bitcoin.Outpoint]charter.Adoption{}
	for adoption := range list.Adoptions() {
		owners[adoption.Payment] = adoption
	}
	if len(owners) == 0 {
		return
	}
	a.unassigned.remove(func(p handover.Payment) bool {
		owner, listed := owners[p.Outpoint]
		requester, known := a.rules.Number(owner.Requester)
		if !listed || !known {
			return false
		}
		hash, w := hashID(requester, owner.ID), &request.Withdrawal{ID: owner.ID, Script: []byte(p.Script), Amount: p.Amount}
		if _, found := a.findOwn(hash, requester, w); found {
			return false
		}
		a.events.logOutcomes(a.records.count)
		a.agreed.noteBytes(noteRequest, a.records.add(hash, requester, [32]byte{}, w, ""))
		a.events.outcomes = a.records.count
		a.records.setTemplate(a.records.count, adoptedTemplate, int(p.Index), &p.TxID)
		if a.roster.count > 1 {
			a.statement.Push(a.records.count)
		}
		return true
	})
}
