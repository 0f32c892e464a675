package replica

import (
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

// The bounds of [Replica.SetLeisure]. A replica starts with the lower.
const (
	MinLeisure = 20 * time.Millisecond
	MaxLeisure = time.Second
)

// SetLeisure sets the time between rounds that nobody waits for. The longer it is, the more of their
// work rides on other rounds, and the later events show it.
func (r *Replica) SetLeisure(d time.Duration) { r.leisure = d }

// SetBacklog is [order.Orderer.SetBacklog].
func (r *Replica) SetBacklog(d time.Duration) {
	if r.state != nil {
		r.order.SetBacklog(d)
	}
}

// wantsRound reports whether the signer should make a block. When nothing is pending, the group falls silent.
func (r *Replica) wantsRound(now time.Time) bool {
	if r.pressed() || r.endsGathering(now) || r.awaitsSightings(now) {
		return true
	}
	r.meter.chores.note(now, r.hasChores())
	since := r.meter.chores.since
	return !since.IsZero() && (r.awaited() || r.reached(now, since.Add(r.leisure)))
}

// pressed reports whether something that can't wait needs a round.
func (r *Replica) pressed() bool {
	return r.takesRequests() || r.order.Active() || r.intake.hasRiders() || r.answerer.awaitsBlocks() || r.index.awaitsRounds() ||
		r.recovery.stage == settling || r.treasury.Speaks(r.self) < treasury.Version
}

// endsGathering reports whether requests have waited long enough to share a transaction, by this
// signer's clock, and the order has yet to hear that.
func (r *Replica) endsGathering(now time.Time) bool {
	at, awaited := r.treasury.GatherEnds(r.self, now)
	return awaited && r.reached(now, at)
}

// awaitsSightings reports whether it is time to fetch the peers' news for a waiter. They have none, and
// would bring it only at their leisure.
func (r *Replica) awaitsSightings(now time.Time) bool {
	return r.waiters.awaitEvents() && r.treasury.Summary().Totals.Committed > 0 && r.reached(now, r.meter.movedAt.Add(MinLeisure))
}

// hasChores reports whether votes, or what the ledger has shown, have yet to be ordered or attested.
func (r *Replica) hasChores() bool {
	return r.treasury.Busy() || r.follower.hasNews() || r.order.Unordered(carriesNews) || r.confirmations.unattested()
}

func carriesNews(b *order.Block) bool {
	p := content(b).Payload
	return len(p.Reports)+len(p.Submitted) > 0
}

// awaited reports whether a payment or a client may be waiting for the chores.
func (r *Replica) awaited() bool {
	return r.treasury.Vote().Epoch > r.agreed() || r.confirmations.owesProofs(0) ||
		r.treasury.Waiting() > 0 || r.treasury.AwaitsViews() || r.follower.events > blockEvents || !r.follower.connected() ||
		r.intake.batches.queued > 0 || len(r.answerer.gates)+len(r.answerer.undecided) > 0 || r.waiters.awaitEvents()
}
