package treasury

import (
	"bytes"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A group of several treasuries is closed by one vote, and swept by another. No epoch could touch them all. So each
// follows the vote when it is next woken, before anything else happens to it, and the next epochs wake them all in turn.
//
// A treasury's rules stay open to votes after the close, since its last requests or its sweep may need one. The
// handover must not change with those, so each treasury writes down its bequest as it follows the close.

const (
	// endingTurn is how many treasuries an epoch wakes for that.
	endingTurn = 256
	// maxEndingFlights is how many templates in flight make further treasuries wait with their sweeps.
	maxEndingFlights = 1 << 14
	// One call of [Treasury.Bequests] reads up to so many, or about so many bytes.
	bequestsInPage, bequestBudget = 128, 1 << 20
)

// ending is how far a closed group's last vote has come.
type ending struct {
	reached uint32       // every treasury below this number has followed it
	heir    charter.Heir // once that vote is the sweep
}

func (e *ending) append(dst []byte) []byte {
	return codec.AppendBytes(appendNumbers(dst, uint64(e.reached)), e.heir)
}

func (e *ending) read(r *codec.Reader) {
	e.reached, e.heir = uint32(r.Int(charter.MaxTreasuries)), charter.Heir(r.Bytes(r.Len()))
}

func (r *roster) closed() bool { return r.rules.Peek().Closed() }

// objectionToEnd is [Treasury.objection] for a close or a sweep, other than that of a group's only treasury.
func (t *Treasury) objectionToEnd(change charter.Change) *request.Error {
	var why string
	switch r := &t.group().roster; {
	case change.Treasury != charter.Group:
		why = "a group with several treasuries hands over as a whole; one of them can only be retired"
	case r.count == 1:
		why = "a group with one treasury hands over by votes on treasury 0"
	case change.Action == charter.Sweep && r.ending.heir == "" && r.ending.reached < r.count:
		why = "not every treasury is closed yet"
	default:
		return nil
	}
	return request.Errorf(request.CodeInvalidApproval, "change", "%s", why)
}

// beginEnding follows the group's close, which has no heir, or its sweep.
func (t *Treasury) beginEnding(heir charter.Heir) {
	t.group().roster.ending = ending{heir: heir}
	for _, a := range t.awake {
		a.followEnding()
	}
}

// spreadsEnding reports whether more treasuries can follow. The sweep stands still in a pause, or the resume
// would have to plan for all at once.
func (g *group) spreadsEnding() bool {
	r := &g.roster
	if !r.closed() || r.ending.reached == r.count {
		return false
	}
	return r.ending.heir == "" || !r.rules.Peek().Paused() && g.flights.count < maxEndingFlights
}

func (t *Treasury) spreadEnding() {
	if !t.group().spreadsEnding() {
		return
	}
	r := &t.group().roster
	for end := min(r.ending.reached+endingTurn, r.count); r.ending.reached < end; r.ending.reached++ {
		t.wake(r.ending.reached)
	}
}

// followEnding brings a woken treasury up to its group's close and sweep. One that is retired keeps its own address.
func (a *account) followEnding() {
	if !a.roster.closed() {
		return
	}
	left, written := a.bequest()
	if !written {
		a.bequeath()
	}
	if to, _ := a.rules.Successor(); to != "" || a.roster.ending.heir == "" {
		return
	}
	home, err := a.roster.ending.heir.Home(a.charter.Network, a.number)
	if err != nil {
		paged.Corrupt("the successor's keys were checked, yet: %v", err)
	}
	a.rules.Follow(charter.Change{Action: charter.Retire, Successor: home})
	// A pause that the successor has inherited goes on there. Here it would only keep the funds under the old keys.
	if a.rules.Paused() && !a.pausedSince(left) && a.unsettled() == 0 {
		a.rules.Follow(charter.Change{Action: charter.Resume})
	}
}

// pausedSince reports whether the operators have paused the treasury after its bequest. Plan 5 takes any vote for that.
func (a *account) pausedSince(left Bequest) bool {
	if !a.agreed.since(6) {
		return left.Outdated
	}
	first, _ := codec.Uvarint(a.records.store.Find(a.bequestKey()))
	for place := first; place < a.rules.Changes(); place++ {
		if m, _ := a.readHistory(a.number, place); m.Change.Action == charter.Pause {
			return true
		}
	}
	return false
}

func (a *account) bequestKey() paged.Key { return ownKey(spaceRoster, partBequests, a.number) }

func (a *account) bequeath() {
	left := handover.Bequest{Names: a.rules.AppendNames(nil), Policy: a.policyToBequeath(), Paused: a.rules.Paused()}
	if left.RetiredTo, _ = a.rules.Successor(); !a.rules.Closed() {
		a.rules.Follow(charter.Change{Action: charter.Close})
		a.followChange(charter.Close)
		left.Funds = a.covered() / 100 * 99 // the rest allows for the sweeps' own fees
	}
	a.records.store.Set(a.bequestKey(), left.Append(appendNumbers(nil, a.rules.Changes())))
}

// keepBequestCurrent follows a cancel, which raises the version of the rules and changes none. A paused treasury needs
// one to settle, and the sweep would otherwise take its pause for a later one, and leave its funds behind.
func (a *account) keepBequestCurrent() {
	version, page := a.rules.Changes(), a.records.store.Find(a.bequestKey())
	if content, current := bytes.CutPrefix(page, appendNumbers(nil, version-1)); current {
		a.records.store.Set(a.bequestKey(), append(appendNumbers(nil, version), content...))
	}
}

// Bequest is what one of a closed group's treasuries hands over.
type Bequest struct {
	Content   []byte // a [handover.Bequest], which never changes
	Unsettled bool   // some of its requests have yet to be confirmed, or it has yet to follow the close
	Outdated  bool   // a vote has changed its rules since
}

func (a *account) bequest() (left Bequest, written bool) {
	page := a.records.store.Find(a.bequestKey())
	if page == nil {
		return Bequest{Unsettled: true}, false
	}
	paged.Decode(a.bequestKey(), page, func(r *codec.Reader) {
		left = Bequest{Outdated: r.Uvarint() != a.rules.Changes(), Content: slices.Clone(r.Take(r.Len())), Unsettled: a.unsettled() > 0}
	})
	return left, true
}

// Bequests returns those of a closed group's next few treasuries, from a number on.
func (t *Treasury) Bequests(from uint32) (page []Bequest, err error) {
	defer paged.Catch(&err)
	for n, size := from, 0; n < t.Treasuries() && len(page) < bequestsInPage && size < bequestBudget; n++ {
		left, _ := t.peek(n).bequest()
		page, size = append(page, left), size+len(left.Content)
	}
	return page, nil
}
