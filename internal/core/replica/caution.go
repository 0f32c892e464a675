package replica

import (
	"time"

	"quorate/internal/core/group"
)

// caution keeps a signer that has gone on from copies from taking calls before the group's pause.
//
// Under plan 6 a change of rules that was under way at the restore voids the first votes to pause. Each block that
// votes for the epoch of that change, or a later one, has a new vote to pause if its author's operator has spoken. So
// once that epoch is committed, the group is paused, or else too few have spoken and no pause will come.
type caution struct {
	rules   [2]uint64 // the versions of the group's and of treasury 0's, as last seen
	changed uint64    // they were in force by this epoch of the chain of votes
	seen    bool
	over    bool
}

func (r *running) keepCaution(time.Time) {
	c, s := &r.readiness.caution, r.plan.Status()
	if c.over {
		return
	}
	if rules := [2]uint64{s.GroupRules.Version, s.First.Rules.Version}; !c.seen || rules != c.rules {
		c.rules, c.changed, c.seen = rules, s.Vote.Epoch, true
	}
	c.over = r.standing.Stage() == group.Sound && (!r.state.Moved() || s.Committed.Epoch >= c.changed)
}
