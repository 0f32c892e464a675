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
	Cancelled   uint64           // so far
}

// Preview judges a change that has passed [charter.Charter.CheckChange]. It reads every held request.
func (t *Treasury) Preview(change charter.Change) (p Preview, err error) {
	defer paged.Catch(&err)
	if err := t.Objection(change); err != nil || change.Treasury == charter.Group {
		return p, err
	}
	a := t.peek(change.Treasury)
	p.Cancelled = a.totals.Cancelled
	var largest []record
	touched := map[string]bool{}
	p.Sum = a.sumHeld(a.touchedBy(change), func(r record) {
		at, _ := slices.BinarySearchFunc(largest, r, func(a, b record) int {
			return cmp.Or(cmp.Compare(b.amount, a.amount), cmp.Compare(a.number, b.number))
		})
		largest = slices.Insert(largest, at, r)[:min(len(largest)+1, MaxPreviewed)]
		if change.Cancels != nil && len(change.Cancels.IDs) > 0 {
			touched[string(r.id)] = true
		}
	})
	for _, r := range largest {
		p.Largest = append(p.Largest, a.describe(r, string(r.id)))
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
		p.Missed = append(p.Missed, missed)
	}
	return p, nil
}

// sumHeld adds up such held requests, and shows each to visit. Those that are given up are past any change.
func (a *account) sumHeld(such func(*record) bool, visit func(record)) (sum charter.Sum) {
	for _, why := range held {
		for number := range a.backlog.lines[why].All() {
			if r := a.records.get(number); such(&r) {
				sum.Requests, sum.Amount = sum.Requests+1, sum.Amount+r.amount
				visit(r)
			}
		}
	}
	return sum
}

// touchedBy returns a function that reports whether a change releases or cancels a held request.
func (a *account) touchedBy(change charter.Change) func(*record) bool {
	switch change.Action {
	case charter.Cancel:
		return func(r *record) bool {
			return change.Cancels.Has(a.rules.Name(r.requester), string(r.id))
		}
	case charter.SetPolicy:
		next, roomier := a.rules.Under(change.Policy), makesRoom(a.rules.Policy(), change.Policy)
		return func(r *record) bool {
			w := request.Withdrawal{Script: r.script, Amount: r.amount}
			return next.Permits(r.requester, r.key(), &w) && (roomier || !a.rules.Permits(r.requester, r.key(), &w))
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
