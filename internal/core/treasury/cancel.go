package treasury

import (
	"cmp"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A hold ends only by a change that says so. A cancel makes the request refused, and a policy states how many
// requests it releases. Requests become held only when a change takes effect, which voids all other
// approvals. So a change never touches a request that was not held when its approvals were given.

// MaxPreviewed is how many requests a [Preview] names.
const MaxPreviewed = 20

// Preview is what a change would do to the held requests.
type Preview struct {
	charter.Sum                  // of those that it releases or cancels
	Largest     []request.Record // of those
	Missed      []request.Record // the ids that a cancel names, and would leave as they are
}

// Preview judges a change that has passed [charter.Charter.CheckChange]. It reads every held request.
func (t *Treasury) Preview(change charter.Change) (p Preview, err error) {
	defer paged.Catch(&err)
	var largest []record
	touched := map[string]bool{}
	p.Sum = t.account.sumHeld(t.account.touchedBy(change), func(r record) {
		at, _ := slices.BinarySearchFunc(largest, r, func(a, b record) int {
			return cmp.Or(cmp.Compare(b.amount, a.amount), cmp.Compare(a.number, b.number))
		})
		largest = slices.Insert(largest, at, r)[:min(len(largest)+1, MaxPreviewed)]
		if change.Cancels != nil && len(change.Cancels.IDs) > 0 {
			touched[string(r.id)] = true
		}
	})
	for _, r := range largest {
		p.Largest = append(p.Largest, t.account.describe(r, string(r.id)))
	}
	if change.Cancels == nil {
		return p, nil
	}
	for _, id := range change.Cancels.IDs {
		if touched[id] {
			continue
		}
		missed, err := t.Lookup(change.Cancels.Requester, id)
		if err != nil {
			return p, err
		}
		p.Missed = append(p.Missed, missed)
	}
	return p, nil
}

// sumHeld adds up such held requests, and shows each to visit.
func (a *account) sumHeld(such func(*record) bool, visit func(record)) (sum charter.Sum) {
	for number := range a.held.queue.All() {
		if r := a.records.get(number); such(&r) {
			sum.Requests, sum.Amount = sum.Requests+1, sum.Amount+r.amount
			visit(r)
		}
	}
	return sum
}

// touchedBy returns a function that reports whether a change releases or cancels a held request. None
// touches one that is given up: a handover has it as unpaid, and is final.
func (a *account) touchedBy(change charter.Change) func(*record) bool {
	switch change.Action {
	case charter.Cancel:
		return func(r *record) bool {
			return !a.givenUp(r) && change.Cancels.Has(a.rules.Name(r.requester), string(r.id))
		}
	case charter.SetPolicy:
		next, roomier := a.rules.Under(change.Policy), makesRoom(a.rules.Policy(), change.Policy)
		return func(r *record) bool {
			w := request.Withdrawal{Script: r.script, Amount: r.amount}
			return !a.givenUp(r) && next.Permits(r.requester, r.key(), &w) && (roomier || !a.rules.Permits(r.requester, r.key(), &w))
		}
	}
	return func(*record) bool { return false }
}

// makesRoom reports whether a new policy could give funds or volume to a request that lacks them under the old.
func makesRoom(old, next *charter.Policy) bool {
	moreVolume := next.VolumeLimit == 0 || next.VolumeLimit > old.VolumeLimit || next.VolumeWindow < old.VolumeWindow
	return old.VolumeLimit > 0 && moreVolume || next.MinFeeRate < old.MinFeeRate || next.MaxFeeRate < old.MaxFeeRate
}

// understates reports whether a change is a policy that would release more than it says.
func (a *account) understates(change charter.Change) bool {
	return change.Action == charter.SetPolicy && !change.Releases.Covers(a.sumHeld(a.touchedBy(change), func(record) {}))
}

// cancelHeld carries out a cancel.
func (a *account) cancelHeld(change charter.Change) {
	h, selected := &a.held, a.touchedBy(change)
	for range h.queue.Len() {
		r := a.records.get(h.queue.Pop())
		if !selected(&r) {
			h.queue.Push(r.number)
			continue
		}
		if h.amount -= r.amount; r.line() == lineRevocable {
			h.revocable--
		}
		a.cancel(&r)
	}
}

// cancel ends an admitted request that has no template, and has left its queue. Its record keeps the
// admission, which the chain of outcomes and the events have too.
func (a *account) cancel(r *record) {
	a.records.setLine(r, lineCancelled)
	a.totals.Received--
	a.totals.Refused++
	a.events.add(cancellation, r.number, 1)
	a.agreed.note(noteCancelled, r.number)
}
