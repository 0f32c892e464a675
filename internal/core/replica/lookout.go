package replica

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/cosign"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
)

const (
	// heldAfter is how long the plan may wait for coins before that is a stall.
	heldAfter = 2 * time.Second
	// retestAfter is how often a signer with too few links makes sure that relays still give it a quorum.
	retestAfter = 2 * time.Second
	// stillAfter is how long the ledger may show no new payment before anything counts as stopping them.
	stillAfter = 2 * time.Second
	// unshownAfter is how long the ledger gets for a transaction whose signatures came late.
	unshownAfter = time.Second
	// strandedAfter is how long one transaction may be held up while others go through.
	strandedAfter = 30 * time.Second
)

// lookout gathers the facts from which stall.go gives reasons.
//
// An idle group runs no rounds, so it would never find out that it can't. When links and standings
// leave less than a quorum, the signer therefore tests the group with a read. Only that decides: the
// order goes around cut links.
type lookout struct {
	unlinked order.Set // who can't be heard directly
	trouble  Trouble   // the signer's own
	board    troubleBoard
	askedAt  time.Time // when standings were last repeated
	probedAt time.Time // the last probe that attendance knows of

	attendance attendance
	lag        lag
	shortfall  shortfall

	rejoining bool  // it has been away from the group or the ledger, and not yet both level and able to sign
	unsigning spell // it can't sign
	unshown   spell // the oldest template is signed, and the ledger says nothing of it
	held      spell // requests wait for coins, and nothing is planned
	epoch     uint64
	templates uint64    // planned by that epoch
	paid      uint64    // requests that the ledger had shown by then
	paidAt    time.Time // when that last grew
	blocker   bitcoin.TxID
	blocked   spell // that transaction is held up

	testing   bool
	tested    order.Set // who was in doubt at the last test that passed
	testedAt  time.Time
	testedTop uint64 // a block above this round was made during that test
}

// spell is since when something has been so without a break. It is zero while it is not so.
type spell struct{ since time.Time }

func (s *spell) note(now time.Time, so bool) {
	if !so {
		s.since = time.Time{}
	} else if s.since.IsZero() {
		s.since = now
	}
}

func (s spell) exceeds(now time.Time, d time.Duration) bool {
	return !s.since.IsZero() && now.Sub(s.since) >= d
}

// Unlinked takes the peers whose links are down or silent, whenever that changes.
func (r *Replica) Unlinked(peers order.Set) {
	r.lookout.unlinked = peers & r.peers
}

// isolated reports whether the signer has links to less than a quorum.
func (r *Replica) isolated() bool { return !r.leavesQuorum(r.lookout.unlinked) }

// cutOff reports whether the group may be going on without the signer. Silent links show that sooner.
func (r *Replica) cutOff(now time.Time) bool {
	stalled := r.stalledFor(now)
	return stalled >= noQuorumAfter || stalled >= AwayAfter && r.isolated()
}

func (r *Replica) leavesQuorum(out order.Set) bool {
	return r.cfg.Charter.Size()-out.Len() >= r.cfg.Charter.Quorum()
}

// troubled returns the signers, this one included, whose last word was t.
func (r *Replica) troubled(t Trouble) order.Set { return r.lookout.board.signers[t] }

// hear takes what a peer's message shows of it. s is nil while the signer has no state.
func (l *lookout) hear(now time.Time, from int, m Message, s *state) {
	l.attendance.peers[from].unanswered = false
	switch m := m.(type) {
	case *order.Block:
		l.lag.hearBlock(m)
	case Standing:
		if l.board.post(now, from, m.Trouble); s != nil {
			l.attendance.hearStanding(now, from, m, s.order.Frontier())
		}
	}
}

// missing returns the unlinked peers that have made no block since the last test of the quorum began.
func (l *lookout) missing(o *order.Orderer) (peers order.Set) {
	for peer := range (l.unlinked & l.tested).All() {
		if o.Latest(peer) <= l.testedTop {
			peers = peers.With(peer)
		}
	}
	return peers
}

// lookOut brings the facts up to date, and has the peers repeat those that rest on their word.
func (r *Replica) lookOut(now time.Time) {
	l := &r.lookout
	l.board.expire(now)
	var doubted order.Set
	if r.state != nil {
		l.unsigning.note(now, r.settled() && !r.signing())
		r.watchPlan(now)
		doubted = r.watchPeers(now)
		r.out.Silent = r.cosigner.Gone()
		l.rejoining = l.lag.trailing || !r.signing() && (l.rejoining || r.follower.leftBehind())
	}
	trouble := r.ownTrouble(now)
	changed := trouble != l.trouble
	l.trouble = trouble
	l.board.post(now, r.self, trouble)
	if doubted |= l.board.troubled(); changed || trouble != untroubled {
		doubted = r.peers
	}
	// On whole seconds, so that the groups of one process share their wake-ups and writes.
	due := func() time.Time { return l.askedAt.Add(repeatEvery).Truncate(time.Second) }
	if doubted == 0 || !changed && !r.reached(now, due()) {
		return
	}
	l.askedAt = now
	r.wake(due())
	if !changed {
		doubted &^= l.unlinked // a link announces itself
	}
	for peer := range doubted.All() {
		r.Connected(now, peer)
	}
}

// watchPeers compares the signer and its peers with each other, and returns those in doubt.
func (r *Replica) watchPeers(now time.Time) order.Set {
	l, epoch := &r.lookout, r.order.Next()-1
	stalled, judged := r.stalledFor(now) >= noQuorumAfter, r.peers&^l.unlinked
	if r.recovery.stage < sound {
		l.lag.ordered, l.lag.needs, judged = epoch, 0, 0 // recovery has its own proof of being level
	} else if r.cutOff(now) {
		l.lag.doubt(r.order.Latest(r.self))
	}
	l.lag.judge(epoch, r.nearGap(), r.cfg.Charter)
	if r.behind() || r.follower.state == halted || l.lag.trailing && !stalled {
		judged = 0
	}
	if l.probedAt != r.recovery.probedAt {
		l.probedAt = r.recovery.probedAt
		for peer := range judged.All() {
			l.attendance.peers[peer].unanswered = true
		}
	}
	l.attendance.judge(now, r.state, judged, stalled)
	doubted, awaitsRounds, again := l.attendance.review(now, r.order.Frontier().Top)
	r.wake(again)
	r.testQuorum(now, awaitsRounds || l.lag.trailing)
	return doubted
}

func (r *Replica) ownTrouble(now time.Time) Trouble {
	since := r.lookout.unsigning.since
	switch {
	case r.state != nil && r.follower.state == halted:
		return stopped
	case r.recovery.stage < settling || r.behind():
		return unready
	case !since.IsZero() && r.reached(now, since.Add(ledgerGrace)):
		// A signer that dropped its stream for want of room has not lost the ledger while it opens the next.
		if lost := r.follower.unreached.since; !lost.IsZero() && r.reached(now, lost.Add(ledgerGrace)) {
			return ledgerless
		}
		return unready
	}
	obstacle, again := r.cosigner.Obstacle(now)
	r.wake(again)
	r.wake(r.lookout.noteObstacle(now, obstacle))
	if obstacle != nil && obstacle.Rejection != nil {
		return rebuffed
	}
	return untroubled
}

// noteObstacle times what holds up the oldest template, and returns when that may next become a stall.
func (l *lookout) noteObstacle(now time.Time, o *cosign.Obstacle) (again time.Time) {
	if o == nil || o.TxID != l.blocker {
		l.blocked, l.unshown = spell{}, spell{}
	}
	if o == nil {
		return again
	}
	l.blocker = o.TxID
	l.blocked.note(now, true)
	l.unshown.note(now, o.Unsigned == 0)
	for _, at := range [...]time.Time{l.unshown.since.Add(unshownAfter), l.blocked.since.Add(strandedAfter), l.paidAt.Add(stillAfter)} {
		if at.After(now) {
			again = order.Earliest(again, at)
		}
	}
	return again
}

// paying reports whether payments are reaching the ledger. If so they may be slow, but are not stalled.
func (l *lookout) paying(now time.Time) bool {
	return now.Sub(l.paidAt) < stillAfter && !l.blocked.exceeds(now, strandedAfter)
}

func (r *Replica) watchPlan(now time.Time) {
	l := &r.lookout
	if head := r.outcomes.Head().Height; head != l.epoch {
		s := &r.outcomes.At(head).Data.Summary
		if s.Totals.Templates != l.templates {
			l.templates, l.held = s.Totals.Templates, spell{}
		}
		if paid := s.Totals.Submitted + s.Totals.Confirmed; paid > l.paid {
			l.paid, l.paidAt = paid, now
		}
		l.epoch = head
		r.ok(l.shortfall.judge(r.treasury, s, bitcoin.Dust(r.cfg.Charter.Wallet().Script())))
	}
	l.held.note(now, r.treasury.Holdup() != "")
	if !l.held.since.IsZero() {
		r.reached(now, l.held.since.Add(heldAfter))
	}
	if l.unlinked|l.board.troubled() != 0 || !l.held.since.IsZero() {
		r.reached(now, l.paidAt.Add(stillAfter))
	}
}

// testQuorum starts a read if the quorum is in doubt, or if only rounds can clear a signer. If the read is
// not ordered, the signer is stalled.
func (r *Replica) testQuorum(now time.Time, wantsRounds bool) {
	l := &r.lookout
	silent := l.unlinked | r.troubled(unready)
	doubted := silent | r.troubled(stopped) | r.troubled(ledgerless)
	if silent == 0 || r.leavesQuorum(doubted) {
		l.tested, doubted = 0, 0
	}
	if l.testing || r.Unavailable(now) != nil {
		return
	}
	retest := wantsRounds && r.reached(now, l.testedAt.Add(probeInterval)) || r.isolated() && r.reached(now, l.testedAt.Add(retestAfter))
	if doubted == l.tested && !retest {
		return
	}
	l.testing = true
	top := r.order.Frontier().Top + 1 // a peer may have begun that one before it was lost
	r.begin(now, &call{
		view: func(now time.Time, _ *treasury.Treasury) error {
			l.tested, l.testedAt, l.testedTop = doubted, now, top
			return nil
		},
		done: func(error) { l.testing = false },
	})
	r.wake(now)
}
