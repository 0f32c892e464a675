package plan

import "quorate/internal/past/oldchange"

// An epoch's time may be that of before an idle spell, and liars could then complete a change whose other
// approvals have long expired. So under rules 4 a change that has its approvals is only due. It takes effect
// once that epoch is committed, if they still count by the clocks of the votes. A pause doesn't wait.

// takeApprovals counts a block's approvals.
func (t *Treasury) takeApprovals(approvals []*oldchange.Approval) {
	for _, a := range approvals {
		switch {
		case !t.mayApprove(a) || !t.rules.Approve(a, t.market.now):
		case t.gate.version < 4 || a.Change.Action == oldchange.Pause:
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
	if change, carried := t.rules.TakeDue(t.latest()); carried {
		t.enact(change)
	}
}

func (t *Treasury) enact(change oldchange.Change) {
	t.watchingLimit(func() { t.rules.Enact(change) })
	digest := change.Digest()
	t.transcript = append(append(t.transcript, noteChange), digest[:]...)
	t.holdUnlisted()
	if change.Action == oldchange.Resume {
		t.held.deciding = t.held.revocable > 0
	}
	t.guardResume(change.Action)
}

// ChangeIsDue reports whether a change has its approvals, and awaits only the signers' votes.
func (t *Treasury) ChangeIsDue() bool { return t.rules.DueSince() != 0 }
