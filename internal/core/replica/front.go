package replica

import (
	"fmt"

	"quorate/internal/core/order"
)

// shortFront says so if a group from release 0.1.0 waits because too few signers hold its latest state to certify that,
// as a clause to add to a phase's detail. next is the signer's own next epoch, which is under rules 1, or 0 without a state.
func (e *env) shortFront(peers []PeerStatus, next uint64) string {
	c, furthest := e.cfg.Charter, next
	for peer := range e.peers.All() {
		furthest = max(furthest, peers[peer].Frontier.Next)
	}
	if c.PlanVersion >= firstChained || furthest <= fetchGap {
		return ""
	}
	var front order.Set
	if next+fetchGap >= furthest {
		front = front.With(e.self)
	}
	for peer := range e.peers.All() {
		if peers[peer].Offers+fetchGap >= furthest {
			return ""
		} else if peers[peer].Frontier.Next+fetchGap >= furthest {
			front = front.With(peer)
		}
	}
	if front.Len() >= c.WeakQuorum() {
		return ""
	}
	return fmt.Sprintf("; it takes %d signers to vouch for a state of release 0.1.0, and only these are near epoch %d: %s; "+
		"start another that was level before the upgrade", c.WeakQuorum(), furthest-1, e.names(front))
}
