package sim

import "quorate/internal/core/replica"

// checkHealth runs on a group that is whole and silent. Whatever was lost or late before, each honest
// signer must be ready, name no peer, and give no stall but for a pause or a want of funds.
func (w *world) checkHealth() {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil && n.process != nil }) {
		r := n.process.replica
		for _, s := range r.Stalls(n.clock()) {
			if s.Cause != replica.Paused && s.Cause != replica.NoFunds && (s.Cause != replica.Closed || !w.closes()) {
				w.fail("health: %v still gives %v\n%s", n, s, w.describe())
			}
		}
		for peer := range w.size {
			if duties := r.Neglected(peer); duties != nil && !w.nodes[peer].diverged {
				w.fail("health: %v still misses %v from %v\n%s", n, duties, w.nodes[peer], w.describe())
			}
		}
	}
}
