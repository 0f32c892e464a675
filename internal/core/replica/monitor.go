package replica

import (
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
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
	// unconfirmedAfter is how long the ledger may confirm nothing, unless it usually takes over a quarter of that.
	unconfirmedAfter = 90 * time.Second
)

// monitor gathers the facts from which stall.go gives reasons.
//
// An idle group runs no rounds, so it would never find out that it can't. When links and peer statuses
// leave less than a quorum, the signer therefore tests the group with a read. Only that decides: the
// order goes around cut links.
type monitor struct {
	*env
	unlinked order.Set // who can't be heard directly
	deaf     bool      // that is every peer, and no message has come since, as one may before the news of its link
	trouble  Trouble   // the signer's own
	board    troubleBoard
	askedAt  time.Time // when peer statuses were last repeated
	probedAt time.Time // the last probe that attendance knows of

	attendance attendance
	lag        lag
	shortfall  shortfall
	survey     survey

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

	unconfirmed          spell  // the ledger holds transactions, and has confirmed none
	submitted, confirmed uint64 // requests, by that epoch
	confirmLimit         time.Duration
	oldestFlight         uint64 // the first template that is not confirmed
	oldest               spell  // it is that one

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
//
// If they return before its test of the quorum has passed, the signer has been away, and old messages are about to
// move its order.
func (r *Replica) Unlinked(peers order.Set) {
	r.member.Unlinked(peers)
	was := r.monitor.isolated()
	r.monitor.deaf = peers&r.peers == r.peers
	if r.monitor.unlinked = peers & r.peers; was && !r.monitor.isolated() && r.monitor.testing {
		r.Thawed()
	}
}

// isolated reports whether the signer has links to less than a quorum.
func (l *monitor) isolated() bool { return !l.leavesQuorum(l.unlinked) }

// troubled returns the signers, this one included, whose last word was t.
func (l *monitor) troubled(t Trouble) order.Set { return l.board.signers[t] }

// groupHalt says so if too many peers have halted for the signer to join them. Otherwise it returns "".
func (l *monitor) groupHalt() string {
	if peers := l.troubled(stopped) & l.peers; group.AllHalted(l.cfg.Charter, peers) {
		return group.CameTooLate + l.names(peers)
	}
	return ""
}

// hear takes what a peer's message shows of it.
func (l *monitor) hear(now time.Time, from int, m Message) {
	l.attendance.peers[from].unanswered, l.deaf = false, false
	switch m := m.(type) {
	case *order.Block:
		l.lag.hearBlock(m)
	case group.PeerStatus:
		if m.Trouble < troubles {
			l.board.post(now, from, m.Trouble)
		}
	}
}

// missing returns the unlinked peers that have made no block since the last test of the quorum began.
func (l *monitor) missing(o group.Rounds) (peers order.Set) {
	for peer := range (l.unlinked & l.tested).All() {
		if o.Latest(peer) <= l.testedTop {
			peers = peers.With(peer)
		}
	}
	return peers
}

// checkHealth brings the facts up to date, and has the peers repeat those that rest on their word.
func (r *Replica) checkHealth(now time.Time) {
	r.monitor.board.expire(now)
	trouble, doubted := unready, order.Set(0)
	if r.running != nil {
		trouble, doubted = r.running.health.check(now)
	}
	r.member.SetTrouble(trouble)
	for peer := range r.monitor.announce(now, trouble, doubted).All() {
		r.Connected(now, peer)
	}
}

// announce takes the signer's own trouble and the peers in doubt, and returns whom to ask for a status now.
func (l *monitor) announce(now time.Time, trouble Trouble, doubted order.Set) order.Set {
	changed := trouble != l.trouble
	l.trouble = trouble
	l.board.post(now, l.self, trouble)
	if doubted |= l.board.troubled(); changed || trouble != untroubled {
		doubted = l.peers
	}
	if doubted == 0 || !changed && !l.Reached(now, l.nextAnnouncement()) {
		return 0
	}
	l.askedAt = now
	l.Wake(l.nextAnnouncement())
	if !changed {
		doubted &^= l.unlinked // a link announces itself
	}
	return doubted
}

func (l *monitor) nextAnnouncement() time.Time { return group.OnSecond(l.askedAt.Add(repeatEvery)) }

// noteObstacle times what holds up the oldest template, and returns when that may next become a stall.
func (l *monitor) noteObstacle(now time.Time, o *cosign.Obstacle) (again time.Time) {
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
func (l *monitor) paying(now time.Time) bool {
	return now.Sub(l.paidAt) < stillAfter && !l.blocked.exceeds(now, strandedAfter)
}
