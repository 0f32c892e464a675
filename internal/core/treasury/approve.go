package treasury

import "quorate/internal/identity/charter"

// An epoch's time may be that of before an idle spell, and liars could then complete a change whose other
// approvals have long expired. So a change that has its approvals is only due. It takes effect
// once that epoch is committed, if they still count by the clocks of the votes. A pause doesn't wait.

// takeApprovals counts a block's approvals.
func (a *account) takeApprovals(approvals []*charter.Approval) {
	for _, approval := range approvals {
		switch {
		case !a.rules.Approve(approval, a.agreed.market.now):
		case approval.Change.Action == charter.Pause:
			a.enact(approval.Change)
		case a.rules.MakeDue(approval.Change, a.agreed.epoch, a.agreed.latest()):
			a.agreed.note(noteDue)
		}
	}
}

// enactDue follows the epoch's votes.
func (a *account) enactDue() {
	if a.rules.DueSince() == 0 || a.rules.DueSince() > a.agreed.committed().Epoch {
		return
	}
	switch change, carried := a.rules.TakeDue(a.agreed.latest()); {
	case !carried:
	case a.understates(change): // were its approvals left, replays of them would keep other changes from being due
		a.rules.VoidApprovals()
		a.agreed.note(noteVoided)
	default:
		a.enact(change)
	}
}

func (a *account) enact(change charter.Change) {
	a.watchingLimit(func() { a.rules.Enact(change) })
	digest := change.Digest()
	a.agreed.noteBytes(noteChange, digest[:])
	if change.Action == charter.Cancel {
		a.sift(held[:], cancelled, a.touchedBy(change))
	}
	if change.Action == charter.Assign {
		a.assign(*change.Assigns)
	}
	a.followChange(change.Action)
}

// ChangeIsDue reports whether a change has its approvals, and awaits only the signers' votes.
func (t *Treasury) ChangeIsDue() bool { return t.account().rules.DueSince() != 0 }
