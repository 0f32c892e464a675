package replica

import (
	"fmt"
	"strings"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// logAmendments writes a line for each change of rules.
func (r *running) logAmendments(list []treasury.Amendment) {
	for _, m := range list {
		var voters []string
		for _, member := range m.Voters {
			voters = append(voters, m.Committee.Card(member).Name)
		}
		message, whose := "the rules changed", fmt.Sprint(m.Change.Treasury)
		if m.Voided {
			message = "a change of rules had its votes, but could no longer take effect"
		}
		if m.Change.Treasury == charter.Group {
			whose = "all"
		}
		r.cfg.Log.Info(message, "number", whose, "version", m.Change.Version+1, "action", m.Change.Action.String(),
			"digest", fmt.Sprintf("%x", m.Change.Digest()), "voters", strings.Join(voters, ","))
	}
}
