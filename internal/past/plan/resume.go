package plan

import (
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/past/oldchange"
)

// Rules 2 hold no request, so a resume pays a stolen key's too. A group can stay under them for a day after
// a quorum has upgraded, and these two guards cover that time.

// guardResume holds what a resume would otherwise pay under rules 2, if that takes no older program's consent.
func (t *Treasury) guardResume(action oldchange.Action) {
	if action != oldchange.Resume || t.gate.version != 2 || !t.gate.mayOverrule(t.charter) {
		return
	}
	// The search comes first, since sorting out changes the stored lines even if it holds nothing.
	if t.owesUnlisted() {
		t.sortOutBacklog()
		t.gate.overrule()
	}
}

// owesUnlisted reports whether the backlog has a request whose key the policy lacks.
func (t *Treasury) owesUnlisted() bool {
	for l := range lines {
		for number := range t.backlog.lines[l].All() {
			if r := t.records.get(number); !t.rules.Lists(r.requester, r.key()) {
				return true
			}
		}
	}
	return false
}

// ErrWouldPayRemovedKey is why a signer keeps a vote to resume out of the order. The code is one that
// makes the command lines of earlier releases stop, and not try another signer.
var ErrWouldPayRemovedKey = request.Errorf(request.CodeForbidden, "approval",
	"a waiting request may be a removed key's, and before version 3 of the plan a resume would pay it; "+
		"tell every operator to stay paused until all signers are upgraded, or list the key again if it was not stolen")

// resumeCheck is the last result of [Treasury.owesUnlisted]. In a pause, only a change of the rules alters that.
type resumeCheck struct {
	version uint64
	owes    bool
}

// Withholds reports whether an approval is a vote to resume that would pay a removed key's request.
func (t *Treasury) Withholds(a *oldchange.Approval) bool {
	return a.Change.Action == oldchange.Resume && a.Change.Version == t.rules.Version() && t.resumeWouldPay()
}

// ResumeNeedsEpochs reports whether a resume is withheld only for the sake of older programs that are out of reach.
// The plan stops waiting for those once they have missed enough epochs.
func (t *Treasury) ResumeNeedsEpochs(reachable func(member int) bool) bool {
	return t.gate.held && t.resumeWouldPay() && !t.gate.awaits(t.charter, t.epoch, reachable)
}

func (t *Treasury) resumeWouldPay() bool {
	if t.gate.version >= 3 || !t.rules.Paused() {
		return false
	}
	if version := t.rules.Version(); t.resumeCheck.version != version {
		t.resumeCheck.owes = true // if the disk fails
		func() {
			defer paged.Catch(&t.failed)
			t.resumeCheck = resumeCheck{version, t.owesUnlisted()}
		}()
	}
	return t.resumeCheck.owes
}
