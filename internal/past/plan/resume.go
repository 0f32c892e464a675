package plan

import (
	"quorate/internal/past/oldchange"
)

// Rules 2 hold no request, so a resume pays a stolen key's too. A group can stay under them for a day after
// a quorum has upgraded, and this guard covers that time.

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
