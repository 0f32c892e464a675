package replica

import (
	"time"

	"quorate/internal/core/follow"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

// SetIdleDelay sets the time between rounds that nobody waits for. The longer it is, the more of their
// work rides on other rounds, and the later events show it. [Replica.SetLoad] sets it too.
func (r *Replica) SetIdleDelay(d time.Duration) { r.timing.idleDelay = d }

// SetBacklog is [order.Orderer.SetBacklog].
func (r *Replica) SetBacklog(d time.Duration) {
	if r.running != nil {
		r.running.state.SetBacklog(d)
	}
}

// demand says whether anything needs a round.
type demand struct {
	*env
	order         group.Rounds
	standing      *group.Standing
	plan          *plan.Runner
	agreement     *agreement
	meter         *meter
	timing        *timing
	admission     *admission
	intake        *intake
	answerer      *answerer
	index         *readIndex
	waiters       *waiters
	follower      *follow.Follower
	confirmations *confirmations
	milestones    *milestones
	closing       *closing
	readiness     *readiness

	setting  treasury.ClockSetting // the signer's
	setAfter uint64                // its last round before that
	read     treasury.ClockSetting // the latest, which is near that
	readAt   int64                 // by the wall clock
}

// wantsRound reports whether the signer should make a block. When nothing is pending, the group falls silent.
func (d *demand) wantsRound(now time.Time) bool {
	if _, ended := d.standing.Ended(); ended { // its peers may need its blocks to get there
		return d.order.Active() || d.standing.Stage() == group.Settling
	}
	if d.endsReview(now) || d.owesReading(now) || d.clockWasSet(now) || d.pressed() || d.endsGathering(now) || d.awaitsSightings(now) {
		return true
	}
	d.meter.background.note(now, d.hasBackgroundWork())
	since := d.meter.background.since
	return !since.IsZero() && (d.awaited() || d.Reached(now, since.Add(d.timing.idleDelay)))
}

// pressed reports whether something that can't wait needs a round.
func (d *demand) pressed() bool {
	return d.admission.takesRequests() || d.order.Active() || d.intake.hasControlCalls() || d.answerer.awaitsBlocks() || d.index.awaitsRounds() ||
		d.standing.Stage() == group.Settling || d.plan.Status().Members[d.self].Speaks < d.cfg.Limits.Speaks || d.milestones.awaitsRounds() ||
		d.closing.owesReady() || d.plan.Status().Members[d.self].Missed || d.owesAbility()
}

func (d *demand) owesAbility() bool {
	_, owed := d.readiness.owedAbility(d.plan.Status())
	return owed
}

// endsGathering reports whether requests have waited long enough to share a transaction, by this
// signer's clock, and the order has yet to hear that.
func (d *demand) endsGathering(now time.Time) bool {
	at, awaited := d.plan.Status().Members[d.self].Gathering.Ends(now)
	return awaited && d.Reached(now, at)
}

// endsReview is the same for the wait of a pending or held request.
func (d *demand) endsReview(now time.Time) bool {
	alarm := &d.plan.Status().Members[d.self].Alarm
	if !alarm.IsSet() { // to read the uptime takes a system call
		return false
	}
	at, awaited := alarm.Due(now, d.cfg.uptime())
	return awaited && d.Reached(now, at)
}

// owesReading reports whether the order has not heard the signer's clocks for a while, though they time a wait.
func (d *demand) owesReading(now time.Time) bool {
	reading := &d.plan.Status().Members[d.self].Reading
	if !reading.TimesWait() {
		return false
	}
	at, awaited := reading.NextDue(now, d.cfg.uptime())
	return awaited && d.Reached(now, at)
}

// clockWasSet reports whether the order has yet to hear of a step of the wall clock. At the next reboot, that would pass
// for time. Once is enough, or a signer that runs on two hosts would never rest.
func (d *demand) clockWasSet(now time.Time) bool {
	if d.cfg.Uptime == nil || !d.plan.Status().TakesUptime {
		return false
	}
	setting := d.clockSetting(now)
	if !setting.Near(d.setting) {
		d.setting, d.setAfter = setting, d.order.Last()
	}
	ordered := d.plan.Status().Members[d.self]
	return ordered.ClockRound <= d.setAfter && !setting.Near(ordered.Clock)
}

// clockSetting reads the uptime only once the wall clock has moved by more than keepSetting. Any step that counts is far longer.
func (d *demand) clockSetting(now time.Time) treasury.ClockSetting {
	const keepSetting = 100 // milliseconds
	if clock := now.UnixMilli(); clock < d.readAt || clock > d.readAt+keepSetting || d.readAt == 0 {
		d.read, d.readAt = treasury.SettingOf(max(clock, 0), d.cfg.Uptime()), clock
	}
	return d.read
}

// awaitsSightings reports whether it is time to fetch the peers' news for a waiter. They have none, and
// would bring it only after their idle delay.
func (d *demand) awaitsSightings(now time.Time) bool {
	return d.waiters.awaitEvents() && d.plan.Status().Overview.Totals.Committed > 0 && d.Reached(now, d.standing.MovedAt().Add(MinIdleDelay))
}

// hasBackgroundWork reports whether votes, what the ledger has shown, or a change of room, have yet to be ordered or attested.
func (d *demand) hasBackgroundWork() bool {
	return d.plan.Status().Busy || d.follower.HasNews() || d.order.Unordered(carriesNews) || d.confirmations.unattested() ||
		d.plan.Status().Members[d.self].Full != d.isFull(d.follower)
}

func carriesNews(b *order.Block) bool {
	p := content(b).Payload
	return len(p.Reports)+len(p.Submitted) > 0 || p.Blocks != nil
}

// awaited reports whether a payment or a client may be waiting for the background work.
func (d *demand) awaited() bool {
	return d.plan.Status().Vote.Epoch > d.agreement.agreed() || d.confirmations.owesProofs(0) || d.plan.Status().ChecksTime ||
		d.plan.Status().Waiting > 0 || d.plan.Status().AwaitsViews || d.follower.Status().Events > follow.BlockEvents || d.follower.Status().Skimming || !d.follower.Status().Connected ||
		d.intake.batches.queued > 0 || len(d.answerer.gates)+len(d.answerer.undecided) > 0 || d.waiters.awaitEvents()
}
