package treasury

import "quorate/internal/identity/charter"

// Plan 5 gave up a retired treasury's held requests as it did a closed group's: they stayed received, for the sake of a
// handover that must not change. But a retirement hands nothing over, and their requesters could never refund them.

// mendStranded cancels those of the next few treasuries, after a group of several has left plan 5.
func (t *Treasury) mendStranded() {
	r := &t.group().roster
	for range min(r.unmended, endingTurn) {
		r.unmended--
		a := t.wake(r.unmended)
		a.sift([]reason{givenUp}, cancelled, func(r *record) bool { return !a.inherited(*r) && a.stranded(r) })
	}
}

// stranded reports whether a request that was given up may still be cancelled.
//
// A group's only treasury may have had a handover exported after its retirement, so its requests stay as they are
// until someone cancels them.
func (a *account) stranded(r *record) bool {
	if !a.agreed.since(6) || a.roster.closed() {
		return false
	} else if a.inherited(*r) {
		return a.barsIDs() && !a.inDoubt(*r) && a.wasResumed()
	}
	return a.roster.count > 1 || a.retiredWithoutClose()
}

func (a *account) retiredWithoutClose() (retired bool) {
	for place := a.rules.Changes(); place > 0 && historyPages.find(a.records.store, a.number, place-1) != nil; place-- {
		switch m, _ := a.readHistory(a.number, place-1); {
		case m.Voided:
		case m.Change.Action == charter.Close, m.Change.Action == charter.Sweep:
			return false
		case m.Change.Action == charter.Retire:
			retired = true
		}
	}
	return retired
}
