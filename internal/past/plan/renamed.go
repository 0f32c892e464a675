package plan

import (
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/past/plan/rules"
)

// Rules 1 let a key change its name, and recorded only the name. So a request under another name is,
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
// What seems another's may still be the key's, since rules 1 could move a key without a trace. So from rules 4
// on, a withdrawal that is the same as any request of theirs is neither paid nor called paid: a person decides.

const ambiguity = "release 0.1.0 recorded this id under a name that has left the policy, which may have been yours; " +
	"never pay it under a new id, but send the same withdrawal again"

var (
	errAmbiguous = request.Errorf(request.CodeAmbiguous, "id", ambiguity)
	// Rules 2 pay the retry of a key that was renamed and named back.
	errAmbiguousForNow = request.Errorf(request.CodeAmbiguous, "id", ambiguity+" once the group plans by version 3")
)

// searchPast returns the requester's own record of an id under another name, or else those that may be.
func (t *Treasury) searchPast(past *rules.Past, id string) (own record, found bool, possible []record) {
	for _, name := range past.Names {
		r, ok := t.find(hashID(name.Number, id), name.Number, id)
		switch {
		case !ok || r.number > past.Last:
		case name.Certain || t.rules.Claimed(past.Requester, r.number):
			return r, true, nil
		default:
			possible = append(possible, r)
		}
	}
	return record{}, false, possible
}

// findRenamed returns the record that a withdrawal's id has under another name. A withdrawal that is the
// same as a possible one claims that for good. Any other is new.
func (t *Treasury) findRenamed(past *rules.Past, w *request.Withdrawal) (record, bool) {
	own, found, possible := t.searchPast(past, w.ID)
	i := slices.IndexFunc(possible, func(r record) bool { return r.asks(w) })
	if i < 0 || t.rules.Closed() { // the handover is final, so the claim is for the successor to make
		return own, found
	}
	if t.gate.version >= 3 {
		t.rules.Claim(past.Requester, possible[i].number)
		t.transcript = appendNumbers(append(t.transcript, noteClaim), possible[i].number, uint64(past.Requester))
	}
	return possible[i], true
}

// errMayBePaid returns an error if rules 1 recorded the very same withdrawal under another name.
func (t *Treasury) errMayBePaid(requester int, w *request.Withdrawal) *request.Error {
	names, last := t.rules.OldNames()
	for name := range names {
		if name == requester {
			continue
		}
		r, found := t.find(hashID(name, w.ID), name, w.ID)
		switch {
		case !found || r.number > last || !r.asks(w):
		case t.gate.version < 3:
			return errAmbiguousForNow
		default:
			return request.Errorf(request.CodeAmbiguous, "id", "%q is recorded with this address and amount as request %d, under "+
				"another name that may have been yours in release 0.1.0, so it is not paid again; have an operator read that request, "+
				"and use a new id only if it was another's", w.ID, r.number)
		}
	}
	return nil
}

// guardRetry returns why a withdrawal that seems new is left open, or nil.
func (t *Treasury) guardRetry(requester int, w *request.Withdrawal) *request.Error {
	if t.gate.version < 2 || t.gate.version < 4 && !t.gate.mayOverrule(t.charter) {
		return nil
	}
	why := t.errMayBePaid(requester, w)
	if why != nil && t.gate.version < 4 {
		t.gate.overrule()
	}
	return why
}

// lookUpRenamed is [Treasury.Lookup] for an id that has no record under the requester's name.
func (t *Treasury) lookUpRenamed(requester int, id string) request.Record {
	own, found, possible := t.searchPast(new(t.rules.WidestPast(requester)), id)
	if found {
		return t.describe(own, id)
	}
	unknown := request.Record{Requester: t.rules.Name(requester), ID: id}
	if len(possible) > 0 {
		unknown.Ambiguous = errAmbiguous
		if t.gate.version < 3 {
			unknown.Ambiguous = errAmbiguousForNow
		}
	}
	return unknown
}
