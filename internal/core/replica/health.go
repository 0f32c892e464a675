package replica

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
)

// healthCheck gives the monitor those facts that take a state.
type healthCheck struct {
	*env
	order     group.Rounds
	outcomes  *group.Outcomes
	standing  *group.Standing
	plan      *plan.Runner
	readiness *readiness
	monitor   *monitor
	meter     *meter
	follower  feedStatus
	cosigner  *cosign.Cosigner
	calls     *calls
}

// check returns the signer's own trouble, and the peers in doubt.
func (h *healthCheck) check(now time.Time) (own Trouble, doubted order.Set) {
	l := h.monitor
	l.unsigning.note(now, h.standing.Settled() && !h.readiness.signing())
	h.watchPlan(now)
	doubted = h.watchPeers(now)
	h.out.Silent, h.out.Reach = h.cosigner.Gone(), h.order.Reach()
	l.rejoining = l.lag.trailing || !h.readiness.signing() && (l.rejoining || h.follower.Status().LeftBehind)
	return h.ownTrouble(now), doubted
}

// watchPeers compares the signer and its peers with each other, and returns those in doubt.
func (h *healthCheck) watchPeers(now time.Time) order.Set {
	l, epoch := h.monitor, h.order.Next()-1
	stalled, judged := h.standing.StalledFor(now) >= noQuorumAfter, h.peers&^l.unlinked
	if h.standing.Stage() < group.Sound {
		l.lag.ordered, l.lag.needs, judged = epoch, 0, 0 // recovery has its own proof of being level
	} else if h.readiness.cutOff(now) {
		l.lag.doubt(h.order.Latest(h.self))
	}
	l.lag.judge(epoch, group.NearGap(h.cfg.Charter), h.cfg.Charter)
	if h.standing.Behind() || h.follower.Status().Halted() || l.lag.trailing && !stalled {
		judged = 0
	}
	if l.probedAt != h.standing.ProbedAt() {
		l.probedAt = h.standing.ProbedAt()
		for peer := range judged.All() {
			l.attendance.peers[peer].unanswered = true
		}
	}
	l.attendance.judge(now, h, judged, stalled)
	doubted, awaitsRounds, again := l.attendance.review(now, h.order.Frontier().Top)
	h.Wake(again)
	h.testQuorum(now, awaitsRounds || l.lag.trailing)
	return doubted
}

func (h *healthCheck) ownTrouble(now time.Time) Trouble {
	since := h.monitor.unsigning.since
	switch {
	case h.follower.Status().Halted():
		return stopped
	case h.standing.Stage() < group.Settling || h.standing.Behind():
		return unready
	case h.follower.Status().Stuck:
		return ledgerless
	case !since.IsZero() && h.Reached(now, since.Add(ledgerGrace)):
		// A signer that dropped its stream for want of room has not lost the ledger while it opens the next.
		if lost := h.follower.Status().Unreached; !lost.IsZero() && h.Reached(now, lost.Add(ledgerGrace)) {
			return ledgerless
		}
		return unready
	}
	obstacle, again := h.cosigner.Obstacle(now)
	h.Wake(again)
	h.Wake(h.monitor.noteObstacle(now, obstacle))
	switch {
	case h.cfg.HasKey != nil && h.cfg.Missing(h.self, h.cfg.HasKey) != nil:
		return keyless
	case obstacle != nil && obstacle.Rejection != nil:
		return rebuffed
	}
	return untroubled
}

func (h *healthCheck) watchPlan(now time.Time) {
	l := h.monitor
	if head := h.outcomes.Head().Height; head != l.epoch {
		s := figuresOf(h.outcomes.At(head))
		if s.Totals.Templates != l.templates {
			l.templates, l.held = s.Totals.Templates, spell{}
		}
		if paid := s.Totals.Submitted + s.Totals.Confirmed; paid > l.paid {
			l.paid, l.paidAt = paid, now
		}
		if s.Totals.Confirmed != l.confirmed {
			l.confirmed, l.unconfirmed = s.Totals.Confirmed, spell{}
		}
		l.epoch, l.submitted = head, s.Totals.Submitted
		h.judgeFunds(now)
	}
	l.noteOldest(now, h.plan.Flights())
	l.confirmLimit = max(unconfirmedAfter, 4*h.follower.Status().Delay, 4*h.meter.Waits.Confirm)
	// After a lost stream the ledger may have lost them too, and gets its time afresh. With too few to report
	// its entries, the order would show no confirmation anyway.
	reporters := h.cfg.Charter.Size() - l.troubled(ledgerless).Len()
	l.unconfirmed.note(now, h.readiness.signing() && l.submitted > 0 && reporters >= h.cfg.Charter.WeakQuorum())
	if !l.unconfirmed.since.IsZero() {
		h.Reached(now, l.unconfirmed.since.Add(l.confirmLimit))
	}
	l.held.note(now, h.plan.Status().First.Holdup != "")
	if !l.held.since.IsZero() {
		h.Reached(now, l.held.since.Add(l.heldLimit(h.cfg.Charter.OnBitcoin())))
	}
	if l.unlinked|l.board.troubled() != 0 || !l.held.since.IsZero() {
		h.Reached(now, l.paidAt.Add(stillAfter))
	}
}

// judgeFunds brings the monitor's shortfall up to date.
func (h *healthCheck) judgeFunds(now time.Time) {
	var damage error
	judged, dust := h.monitor.shortfall, bitcoin.Dust(h.cfg.Charter.Wallet().Script())
	judge := func(v *plan.View) error {
		first := v.First()
		summary := first.Summary()
		damage = judged.judge(now, first, &summary, dust)
		return nil
	}
	h.plan.Read(now, judge, func(_ time.Time, closed error) {
		if closed == nil {
			h.monitor.shortfall = judged
			h.OK(damage)
		}
	})
}

// testEvery is the pause between reads that are made only to bring rounds about.
const testEvery = 100 * time.Millisecond

// testQuorum starts a read if the quorum is in doubt, or if only rounds can clear a signer. If the read is
// not ordered, the signer is stalled.
func (h *healthCheck) testQuorum(now time.Time, wantsRounds bool) {
	l := h.monitor
	silent := l.unlinked | h.monitor.troubled(unready)
	doubted := silent | h.monitor.troubled(stopped) | h.monitor.troubled(ledgerless)
	if silent == 0 || h.leavesQuorum(doubted) {
		l.tested, doubted = 0, 0
	}
	if l.testing || h.readiness.unavailable(now) != nil {
		return
	}
	retest := wantsRounds && h.Reached(now, l.testedAt.Add(testEvery)) || h.monitor.isolated() && h.Reached(now, l.testedAt.Add(retestAfter))
	if doubted == l.tested && !retest {
		return
	}
	l.testing = true
	top := h.order.Frontier().Top + 1 // a peer may have begun that one before it was lost
	h.calls.begin(now, &call{
		view: func(now time.Time) error {
			l.tested, l.testedAt, l.testedTop = doubted, now, top
			return nil
		},
		done: func(error) { l.testing = false },
	})
	h.Wake(now)
}

// heldLimit returns how long the plan may wait for coins. On Bitcoin they come back only with a block.
func (l *monitor) heldLimit(onBitcoin bool) time.Duration {
	if onBitcoin {
		return l.confirmLimit
	}
	return heldAfter
}
