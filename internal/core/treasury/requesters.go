package treasury

import "quorate/internal/core/request"

var errSentByAnother = request.Errorf(request.CodeAmbiguous, "if_repeat",
	"another requester has sent this id with the same address and amount, so it is not paid again")

// Requesters returns the names of all who have ever been the treasury's requesters. A new one comes last.
func (a Account) Requesters() []string { return a.rules.Requesters() }

// errRepeat carries out [request.Withdrawal.StopIfRepeat]. It closes the gap between a sender's search for repeats and its
// batch, so it needs no old records.
func (a *account) errRepeat(requester int, w *request.Withdrawal) *request.Error {
	if !w.StopIfRepeat {
		return nil
	}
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

// StopsRepeats reports whether the plan in force knows [request.Withdrawal.StopIfRepeat].
func (a Account) StopsRepeats() bool { return a.agreed.since(6) }
