package treasury

import "quorate/internal/identity/charter"

// An epoch's time may be that of before an idle spell, and liars could then complete a change whose other
// approvals have long expired. So a change that has its approvals is only due. It takes effect
// once that epoch is committed, if they still count by the clocks of the votes. A pause doesn't wait.

// takeApprovals counts a block's approvals.
func (t *Treasury) takeApprovals(approvals []*charter.Approval) {
	for _, a := range approvals {
		t.store.Abandon()
		switch {
		case !t.rules.Approve(a, t.market.now):
		case a.Change.Action == charter.Pause:
			t.enact(a.Change)
		case t.rules.MakeDue(a.Change, t.epoch, t.latest()):
			t.transcript = append(t.transcript, noteDue)
		}
	}
}

// enactDue follows the epoch's votes.
func (t *Treasury) enactDue() {
	if !t.ChangeIsDue() || t.rules.DueSince() > t.Committed().Epoch {
		return
	}
	t.store.Abandon()
	switch change, carried := t.rules.TakeDue(t.latest()); {
	case !carried:
	case t.understates(change): // were its approvals left, replays of them would keep other changes from being due
		t.rules.VoidApprovals()
		t.transcript = append(t.transcript, noteVoided)
	default:
		t.enact(change)
	}
}

func (t *Treasury) enact(change charter.Change) {
	t.watchingLimit(func() { t.rules.Enact(change) })
	digest := change.Digest()
	t.transcript = append(append(t.transcript, noteChange), digest[:]...)
	if change.Action == charter.Cancel {
		t.cancelHeld(change)
	}
	if change.Action == charter.Assign {
		t.assign(*change.Assigns)
	}
	t.holdUnlisted()
	if change.Action == charter.Resume {
		t.held.deciding = t.held.revocable > 0
	}
}

// ChangeIsDue reports whether a change has its approvals, and awaits only the signers' votes.
func (t *Treasury) ChangeIsDue() bool { return t.rules.DueSince() != 0 }
