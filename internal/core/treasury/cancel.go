package treasury

import (
	"cmp"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// A cancel makes a request that has no template refused. It comes as an item of the requester's batch, or as a change
// that the operators approve. Either takes effect within an epoch, before that epoch's planning, so a request gets
// its template or its cancel and never both. An unknown id is recorded as refused, with no content: it is barred.
//
// A policy states how many held or pending requests it lets through, and takes no effect if there are more.

var errCancelInDoubt = request.Errorf(request.CodeAmbiguous, "id",
	"the id is not recorded under your name, but an earlier group or name may have paid it, so it is not called cancelled; ask an operator")

// cancel ends a request, unless it has ended or a handover has it.
func (a *account) cancel(r *record) {
	if a.mayCancel(r) {
		a.takeOut(r)
		a.move(r, cancelled)
	}
}

func (a *account) mayCancel(r *record) bool {
	return r.progress != nil && !r.reason().ended() && (r.reason() != givenUp || a.stranded(r))
}

// barsIDs reports whether a cancel can still record an id. A closed group's handover is final. But a retired treasury
// among others has no successor that could bar the id instead.
func (a *account) barsIDs() bool {
	return !a.rules.Closed() || a.agreed.since(6) && a.roster.count > 1 && !a.roster.closed()
}

// errNoBar returns why an id that has no record can't be barred. Its requester would take that for proof
// that nothing was paid.
func (a *account) errNoBar(requester int, id string) *request.Error {
	if !a.barsIDs() {
		return a.errClosed()
	}
	names, last := a.rules.OldNames()
	for n := range names {
		name := a.rules.Nth(n)
		if r, found := a.records.find(hashID(name, id), name, id); found && r.number <= last {
			return errCancelInDoubt
		}
	}
	if _, _, possible := a.searchPast(new(a.rules.Past(requester)), id); possible != nil || a.unassigned.any() {
		return errCancelInDoubt
	}
	return nil
}

// bar records an unknown id as cancelled, or returns why not.
func (a *account) bar(requester int, id string) *request.Error {
	why := a.errNoBar(requester, id)
	if why == nil {
		a.record(hashID(requester, id), requester, [32]byte{}, &request.Withdrawal{ID: id}, request.CodeCancelled)
	}
	return why
}

// cancelSelected enacts the operators' cancel. One with no ids is of held requests only.
func (a *account) cancelSelected(change charter.Change) {
	if len(change.Cancels.IDs) == 0 {
		a.sift(held[:], cancelled, a.touchedBy(change))
	}
	a.eachNamed(change.Cancels, func(requester int, id string, r *record) {
		if r != nil {
			a.cancel(r)
		} else {
			_ = a.bar(requester, id) // the operators' command reads what became of it
		}
	})
}

// eachNamed visits the ids of a selection, each with its record or nil.
func (a *account) eachNamed(s *charter.Selection, visit func(requester int, id string, r *record)) {
	requester, known := a.rules.Number(s.Requester)
	if !known {
		return
	}
	for _, id := range s.IDs {
		if r, found := a.findOwn(hashID(requester, id), requester, &request.Withdrawal{ID: id}); found {
			visit(requester, id, &r)
		} else {
			visit(requester, id, nil)
		}
	}
}

// MaxPreviewed is how many requests a [Preview] names.
const MaxPreviewed = 20

// Preview is what a change would do to the requests that wait.
type Preview struct {
	charter.Sum                  // of those that it releases or cancels
	Largest     []request.Record // of those
	Missed      []request.Record // the ids that a cancel names, and that have ended or are unknown
	Cancelled   uint64           // so far

	// The further held requests that a policy may let go on, by stopping those that they wait for: see behind.go.
	Behind        charter.Sum
	LargestBehind []request.Record
}

// A ranking keeps the [MaxPreviewed] largest of some requests.
type ranking []record

func (list *ranking) add(r record) {
	at, _ := slices.BinarySearchFunc(*list, r, func(a, b record) int {
		return cmp.Or(cmp.Compare(b.amount, a.amount), cmp.Compare(a.number, b.number))
	})
	*list = slices.Insert(*list, at, r)[:min(len(*list)+1, MaxPreviewed)]
}

func (list ranking) describe(a *account) (described []request.Record) {
	for _, r := range list {
		described = append(described, a.describe(r, string(r.id)))
	}
	return described
}

// Preview judges a change that has passed [charter.Charter.CheckChange]. It reads every request that the change may touch.
func (t *Treasury) Preview(change charter.Change) (p Preview, err error) {
	defer paged.Catch(&err)
	if err := t.Objection(change); err != nil || change.Treasury == charter.Group {
		return p, err
	}
	a := t.peek(change.Treasury)
	p.Cancelled = a.totals.Cancelled
	var largest ranking
	touched := map[string]bool{}
	p.Sum = a.sumTouched(change, func(r record) {
		largest.add(r)
		if change.Cancels != nil && len(change.Cancels.IDs) > 0 {
			touched[string(r.id)] = true
		}
	})
	p.Largest = largest.describe(a)
	if change.Action == charter.SetPolicy && a.agreed.has(previewsBehind) { // until then, older signers must give equal answers
		p.Behind, p.LargestBehind = a.previewBehind(change)
	}
	if change.Cancels == nil {
		return p, nil
	}
	for _, id := range change.Cancels.IDs {
		if touched[id] {
			continue
		}
		missed, err := t.Lookup(request.Qualify(a.number, change.Cancels.Requester), id)
		if err != nil {
			return p, err
		}
		if requester, known := a.rules.Number(change.Cancels.Requester); known && missed.Status == request.Unknown {
			if why := a.errNoBar(requester, id); why != nil {
				return p, request.Errorf(request.CodeInvalidApproval, "change", "%q can't be cancelled here: %s", id, why.Message)
			}
		}
		p.Missed = append(p.Missed, missed)
	}
	return p, nil
}

// sumTouched adds up the requests that a change releases or cancels, and shows each to visit. Those that are
// given up are past any change.
func (a *account) sumTouched(change charter.Change, visit func(record)) (sum charter.Sum) {
	count := func(r *record) {
		sum.Requests, sum.Amount = sum.Requests+1, sum.Amount+r.amount
		visit(*r)
	}
	if change.Action == charter.Cancel && len(change.Cancels.IDs) > 0 {
		a.eachNamed(change.Cancels, func(_ int, _ string, r *record) {
			if r != nil && a.mayCancel(r) {
				count(r)
			}
		})
		return sum
	}
	lines, touched := held[:], a.touchedBy(change)
	if change.Action != charter.Cancel {
		lines = append(lines, forReview)
	}
	for r := range a.inLines(lines...) {
		if touched(&r) {
			count(&r)
		}
	}
	return sum
}

// touchedBy returns a function that reports whether a change releases or cancels a request that waits.
func (a *account) touchedBy(change charter.Change) func(*record) bool {
	switch change.Action {
	case charter.Cancel:
		return func(r *record) bool {
			return change.Cancels.Has(a.rules.Name(r.requester), string(r.id))
		}
	case charter.Close, charter.Retire:
		return func(*record) bool { return a.agreed.since(6) && !a.rules.Closed() }
	case charter.SetPolicy:
		next, roomier := a.rules.Under(change.Policy), makesRoom(a.rules.Policy(), change.Policy)
		return func(r *record) bool {
			w := r.withdrawal()
			if r.reason() == forReview {
				forbidden := !a.rules.Permits(r.requester, r.key(), w) && change.Policy.Delay > 0
				return next.Permits(r.requester, r.key(), w) && (forbidden || hastens(a.rules.Policy(), change.Policy) || a.passesUnder(next, r))
			}
			return next.Permits(r.requester, r.key(), w) && (roomier || a.eases(next, r) || !a.rules.Permits(r.requester, r.key(), w))
		}
	}
	return func(*record) bool { return false }
}

// makesRoom reports whether a new policy could give funds or volume to a request that lacks them under the old.
func makesRoom(old, next *charter.Policy) bool {
	moreVolume := next.VolumeLimit == 0 || next.VolumeLimit > old.VolumeLimit || next.VolumeWindow < old.VolumeWindow
	return old.VolumeLimit > 0 && moreVolume || next.MinFeeRate < old.MinFeeRate || next.MaxFeeRate < old.MaxFeeRate
}

// eases is [makesRoom] for what concerns one request's requester, address or fees.
func (a *account) eases(next *rules.Book, r *record) bool {
	if a.agreed.since(6) && (r.reason() == forFees || r.reason() == forFloor) && cheapens(a.rules.Policy(), next.Policy()) {
		return true
	}
	old, quota := a.rules.Quota(r.requester), next.Quota(r.requester)
	moreQuota := quota == 0 || quota > old || next.Policy().VolumeWindow < a.rules.Policy().VolumeWindow
	return old > 0 && moreQuota || next.Exempts(r.script) && !a.rules.Exempts(r.script)
}

// cheapens reports whether a new policy could bring a request's fees within their bound. See [account.mayRelyOnCoins].
func cheapens(old, next *charter.Policy) bool {
	return next.FeeBound() > old.FeeBound() || old.ShareWait > 0 && next.ShareWait == 0
}

// hastens reports whether a new policy would pay a pending request sooner than the old, with no approval.
func hastens(old, next *charter.Policy) bool {
	return next.Delay > 0 && (old.Delay == 0 || next.Delay < old.Delay)
}

// understates reports whether a change is a policy that would release more than it says.
func (a *account) understates(change charter.Change) bool {
	return change.Action == charter.SetPolicy && !change.Releases.Covers(a.sumTouched(change, func(record) {}))
}
