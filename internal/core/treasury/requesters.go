package treasury

import "quorate/internal/core/request"

var errSentByAnother = request.Errorf(request.CodeAmbiguous, "if_repeat",
	"another requester has sent this id with the same address and amount, so it is not paid again")

// SolePayer reports whether the group has never had another treasury, nor the treasury a second requester. A predecessor's count too.
func (a Account) SolePayer() bool { return a.roster.count == 1 && len(a.rules.Requesters()) <= 1 }

// errRepeat answers a new id with [request.Withdrawal.StopIfRepeat].
func (a *account) errRepeat(requester int, w *request.Withdrawal) *request.Error {
	switch {
	case !w.StopIfRepeat:
		return nil
	case a.agreed.has(noIfRepeat):
		return request.ErrIfRepeat
	}
	return a.errSentByAnother(requester, w)
}

// errSentByAnother carries that field out, as plan 6 does. It reads no old records.
func (a *account) errSentByAnother(requester int, w *request.Withdrawal) *request.Error {
	for n := range a.rules.Requesters() {
		other := a.rules.Nth(n)
		if other == requester {
			continue
		}
		r, found := a.records.find(hashID(other, w.ID), other, w.ID)
		if found && !r.old() && r.asks(w) && a.status(r) != request.Refused {
			return errSentByAnother
		}
	}
	return nil
}
