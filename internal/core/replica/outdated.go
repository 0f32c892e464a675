package replica

import (
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// Upgraded says that the sender's program knows rules 4. Its blocks say so too, so it is sent only while the
// order stands still. Older programs drop it.
type Upgraded struct{}

// upgradeWait stops the signer's blocks while the order is about to make older programs pay what must not be
// paid, and too few later ones are here to overrule them. Three that wait stop the order.
//
// What an epoch derives stays as it is. So liars can end the wait early, or begin it, but can't split the group.
type upgradeWait struct {
	*readiness
	upgraded order.Set // by their word
	shown    order.Set // by their latest blocks
	saidAt   time.Time
	waiting  bool
}

// check brings waiting up to date.
func (u *upgradeWait) check(now time.Time) {
	if u.waiting = false; !u.treasury.Exposed() {
		return
	}
	unheard := u.treasury.Speaks(u.self) < treasury.Version && u.meter.stalledFor(now) >= AwayAfter
	if unheard && u.reached(now, u.saidAt.Add(AwayAfter)) {
		u.broadcast(Upgraded{})
		u.saidAt = now
		u.wake(now.Add(AwayAfter))
	}
	if u.leavesQuorum(u.lacking()) {
		return
	}
	u.waiting = u.treasury.ResumeLooms() || u.order.Unordered(func(b *order.Block) bool { return u.treasury.Endangers(content(b).Payload) })
	u.ok(u.treasury.Err())
}

// noteLatest takes the latest accepted block of its author.
func (u *upgradeWait) noteLatest(b *order.Block) {
	if u.shown = u.shown.Without(b.Author); content(b).Payload.Speaks >= treasury.Version {
		u.shown = u.shown.With(b.Author)
	}
}

// hearPeerStatus forgets the word of a peer's earlier run. It may have gone back to an older program.
func (u *upgradeWait) hearPeerStatus(from int, s PeerStatus) {
	if u.recovery.peerStatuses[from].Incarnation != s.Incarnation {
		u.upgraded = u.upgraded.Without(from)
	}
}

// lacking returns the peers that are out of touch, or not known to be upgraded.
//
// The plan goes only by blocks, and one from a slow peer could be ordered after all the votes. So a peer's word
// counts only for the block that it needs to make its own, and for this signer's first as an upgraded one.
func (u *upgradeWait) lacking() order.Set {
	peers, round := u.monitor.unlinked, u.order.Frontier().Level()
	first := !u.shown.Has(u.self) && u.treasury.Speaks(u.self) < treasury.Version
	for peer := range (u.peers &^ u.shown).All() {
		onWord := u.upgraded.Has(peer) && (first || u.order.Latest(peer) >= round)
		if u.treasury.Speaks(peer) < treasury.Version && !onWord {
			peers = peers.With(peer)
		}
	}
	return peers
}

// reason adds to why the order stands still.
func (u *upgradeWait) reason() string {
	if !u.waiting {
		return ""
	}
	return "; an earlier release would now pay a removed key's request or an id of 0.1.0, so this signer waits for a quorum " +
		"that runs this release; upgrade or bring back: " + u.names(u.lacking())
}
