package treasury

import (
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// An approval can't be withdrawn, so a pause must void every one in its reach, delivered or not. No epoch could visit
// all treasuries for that. So from plan 6 on, the version that a treasury's approvals name also counts the group's
// pauses since its creation, and one addition voids them all. A change of members or wallets counts as such a pause.
//
// While treasury 0 is the only one, its pause stands for the group's. It reaches the group's own approvals, and the
// treasuries that are created during it.

// pauseKey is that of a page with the version that the group's nth counted pause has in the group's history.
func pauseKey(n uint64) paged.Key { return paged.Key{Space: spaceRoster, Part: partPauses, Page: n} }

// birthKey is that of a page with [Treasury.pausesBefore], unless that is 0.
func birthKey(n uint32) paged.Key { return ownKey(spaceRoster, partBirths, n) }

// pausesBefore returns how many of the group's pauses were counted before a treasury was created.
func (t *Treasury) pausesBefore(n uint32) (pauses uint64) {
	if n == 0 || t.group().roster.pauses == 0 {
		return 0
	}
	t.store.ReadIfAny(birthKey(n), func(r *codec.Reader) { pauses = r.Uvarint() })
	return pauses
}

// pausesOf returns by how much the group's pauses have raised a treasury's version.
func (t *Treasury) pausesOf(n uint32) uint64 { return t.GroupPauses() - t.pausesBefore(n) }

// GroupPauses returns how often a pause of the group has raised the version of every treasury's rules.
func (t *Treasury) GroupPauses() uint64 { return t.group().roster.pauses }

// ignoresPause reports whether a change is a pause of what is paused already, under the plan that passes over those.
func (t *Treasury) ignoresPause(change charter.Change, book *rules.Book) bool {
	return change.Action == charter.Pause && book.Paused() && !t.group().since(6)
}

// spreadPause voids the approvals that a pause reaches outside its own book.
func (t *Treasury) spreadPause(pause Amendment) {
	switch r := &t.group().roster; {
	case pause.Change.Treasury == charter.Group:
		t.voidTreasuriesApprovals(pause.Change.Version)
	case r.count == 1:
		t.writeHistory(charter.Group, r.rules.Get(), pause)
		r.rules.Get().VoidApprovals()
	}
}

// voidTreasuriesApprovals raises every treasury's version. Their histories then show the group's change to that version.
func (t *Treasury) voidTreasuriesApprovals(version uint64) {
	r := &t.group().roster
	t.store.Set(pauseKey(r.pauses), appendNumbers(nil, version))
	r.pauses++
}

// beginPauses comes before the treasury with the next number is created.
func (t *Treasury) beginPauses() {
	r := &t.group().roster
	if r.pauses > 0 {
		t.store.Set(birthKey(r.count), appendNumbers(nil, r.pauses))
	}
	// Treasury 0 keeps its own pause too. That may be a successor's first, whose resume has checks of its own.
	if r.count == 1 && t.first().rules.Paused() && t.group().since(6) {
		r.rules.Get().Follow(charter.Change{Action: charter.Pause})
	}
}
