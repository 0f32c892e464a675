package sim

import (
	"slices"

	"quorate/internal/core/replica"
)

// checkHealth runs on a group that is whole and silent. Whatever was lost or late before, each honest
// signer must be ready, name no peer, and give no stall but for a pause, a want of funds or wrong clocks. If the group
// has closed, it must say that.
func (w *world) checkHealth() { w.checkHealthBut("", "") }

// checkHealthBut lets former liars be named for one duty, and in one cause of a stall.
func (w *world) checkHealthBut(duty replica.Duty, cause replica.Cause) {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil && n.process != nil }) {
		r := n.process.replica
		stalls := r.Stalls(n.clock())
		if closed := slices.ContainsFunc(stalls, func(s replica.Stall) bool { return s.Cause == replica.Closed }); closed != w.closes() {
			w.fail("health: %v gives %v, and the group is closed: %v", n, stalls, w.closes())
		}
		for _, s := range stalls {
			tied := s.Cause == replica.Clocks && w.mayTie()
			if !slices.Contains([]replica.Cause{replica.Paused, replica.NoFunds, replica.Closed, cause}, s.Cause) && !tied {
				w.fail("health: %v still gives %v\n%s", n, s, w.describe())
			}
		}
		for peer := range w.size {
			excused := func(d replica.Duty) bool { return d == duty && w.nodes[peer].liar != nil }
			if duties := slices.DeleteFunc(r.Neglected(peer), excused); len(duties) > 0 && !w.nodes[peer].diverged {
				w.fail("health: %v still misses %v from %v\n%s", n, duties, w.nodes[peer], w.describe())
			}
		}
	}
}

// showsATie reports whether a running signer's health says that the clocks disagree.
func (n *node) showsATie() bool {
	return slices.ContainsFunc(n.process.replica.Stalls(n.clock()), func(s replica.Stall) bool { return s.Cause == replica.Clocks })
}
