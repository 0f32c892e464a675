package treasury

import (
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
)

// Plan 1 let a key change its name, and recorded only the name. So a request under another name is,
// for reads and submissions alike, one of three things:
//
//   - the requester's own, if the charter shows that or a retry has claimed it;
//   - possibly its own, if that name had left the policy: it may as well have been another requester's,
//     with the same ids;
//   - another's.
//
// Only an address and an amount can settle the second case. A submission brings those. A read doesn't,
// so it says that the id is ambiguous.
//
// What seems another's may still be the key's, since plan 1 could move a key without a trace. So
// a withdrawal that is the same as any request of that plan is neither paid nor called paid: a person decides.
// The same holds for every request that a successor has inherited: see [rules.Book.OldNames].

var errAmbiguous = request.Errorf(request.CodeAmbiguous, "id",
	"release 0.1.0 recorded this id under a name that has left the policy, which may have been yours; "+
		"never pay it under a new id, but send the same withdrawal again")

// searchPast returns the requester's own record of an id under another name, or else those that may be.
func (a *account) searchPast(past *rules.Past, id string) (own record, found bool, possible []record) {
	for _, name := range past.Names {
		r, ok := a.records.find(hashID(name.Number, id), name.Number, id)
		switch {
		case !ok || r.number > past.Last:
		case name.Certain || a.rules.Claimed(past.Requester, r.number):
			return r, true, nil
		default:
			possible = append(possible, r)
		}
	}
	return record{}, false, possible
}

// findRenamed returns the record that a withdrawal's id has under another name. A withdrawal that is the
// same as a possible one claims that for good. Any other is new.
func (a *account) findRenamed(past *rules.Past, w *request.Withdrawal) (record, bool) {
	own, found, possible := a.searchPast(past, w.ID)
	i := slices.IndexFunc(possible, func(r record) bool { return r.asks(w) })
	if i < 0 || a.rules.Closed() { // the handover is final, so the claim is for the successor to make
		return own, found
	}
	a.rules.Claim(past.Requester, possible[i].number)
	a.agreed.note(noteClaim, possible[i].number, uint64(past.Requester))
	return possible[i], true
}

// errMayBePaid returns an error if a new id fits an unassigned payment, or may be an old request under another name.
func (a *account) errMayBePaid(requester int, w *request.Withdrawal) *request.Error {
	if a.unassigned.fits(w.Script, w.Amount) {
		return errUnassigned
	}
	names, last := a.rules.OldNames()
	for n := range names {
		name := a.rules.Nth(n)
		if name == requester {
			continue
		}
		r, found := a.records.find(hashID(name, w.ID), name, w.ID)
		if found && r.number <= last && r.asks(w) {
			return request.Errorf(request.CodeAmbiguous, "id", "%q is recorded with this address and amount as request %d, under "+
				"another name that may have been yours, so it is not paid again; have an operator read that request, "+
				"and use a new id only if it was another's", w.ID, r.number)
		}
	}
	return nil
}

// lookUpRenamed is [Treasury.Lookup] for an id that has no record under the requester's name.
func (a *account) lookUpRenamed(requester int, id string) request.Record {
	own, found, possible := a.searchPast(new(a.rules.WidestPast(requester)), id)
	if found {
		return a.describe(own, id)
	}
	unknown := request.Record{Requester: a.rules.Qualified(requester), ID: id}
	if len(possible) > 0 {
		unknown.Ambiguous = errAmbiguous
	}
	return unknown
}
