package replica

import (
	"time"

	"quorate/internal/order"
	"quorate/internal/treasury"
)

const (
	// heldAfter is how long the plan may wait for coins before that is a stall.
	heldAfter = 2 * time.Second
	// retestAfter is how often a signer with too few links makes sure that relays still give it a quorum.
	retestAfter = 2 * time.Second
)

// Trouble is what a signer tells its peers is wrong with it. Nothing but explanations rests on it.
type Trouble uint8

const (
	untroubled Trouble = iota
	unready            // it is recovering
	stopped            // it has halted
	ledgerless         // it can't follow the ledger
	rebuffed           // the ledger rejects what it submits
	troubles
)

// lookout gathers the facts from which stall.go gives reasons.
//
// An idle group runs no rounds, so it would never find out that it can't. When links and standings
// leave less than a quorum, the signer therefore tests the group with a read. Only that decides: the
// order goes around cut links.
type lookout struct {
	unlinked order.Set // who can't be heard directly
	missing  order.Set // those of them who had no part in the last test
	trouble  Trouble   // the signer's own, as last told

	unsigning spell  // it can't sign
	held      spell  // requests wait for coins, and nothing is planned
	templates uint64 // planned when that was last looked at

	testing  bool
	tested   order.Set // who was in doubt at the last test that passed
	testedAt time.Time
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
	r.lookout.missing &= peers
}

// isolated reports whether the signer has links to less than a quorum.
func (r *Replica) isolated() bool { return !r.leavesQuorum(r.lookout.unlinked) }

func (r *Replica) leavesQuorum(out order.Set) bool {
	return r.cfg.Charter.Size()-out.Len() >= r.cfg.Charter.Quorum()
}

// troubled returns the signers, this one included, whose last word was t.
func (r *Replica) troubled(t Trouble) (signers order.Set) {
	for signer := range r.recovery.standings {
		if signer == r.self && r.lookout.trouble == t || signer != r.self && r.recovery.standings[signer].Trouble == t {
			signers = signers.With(signer)
		}
	}
	return signers
}

// lookOut brings the facts up to date, and tells the peers if the signer's own trouble has changed.
func (r *Replica) lookOut(now time.Time) {
	l := &r.lookout
	if r.state != nil {
		l.unsigning.note(now, r.settled() && !r.signing())
		r.watchPlan(now)
		r.testQuorum(now)
	}
	trouble := r.ownTrouble(now)
	if trouble == l.trouble {
		return
	}
	l.trouble = trouble
	for peer := range r.peers.All() {
		r.Connected(now, peer)
	}
}

func (r *Replica) ownTrouble(now time.Time) Trouble {
	since := r.lookout.unsigning.since
	switch {
	case r.state != nil && r.follower.state == halted:
		return stopped
	case r.recovery.stage < settling || r.behind():
		return unready
	case !since.IsZero() && r.reached(now, since.Add(ledgerGrace)):
		if r.follower.connected() || !r.follower.hasRoom() {
			return unready
		}
		return ledgerless
	}
	obstacle, again := r.cosigner.Obstacle(now)
	r.wake(again)
	if obstacle != nil && obstacle.Rejection != nil {
		return rebuffed
	}
	return untroubled
}

func (r *Replica) watchPlan(now time.Time) {
	l, templates := &r.lookout, r.outcomes.At(r.outcomes.Head().Height).Data.Totals.Templates
	if templates != l.templates {
		l.templates, l.held = templates, spell{}
	}
	l.held.note(now, r.treasury.Holdup() != "")
	if !l.held.since.IsZero() {
		r.reached(now, l.held.since.Add(heldAfter))
	}
}

// testQuorum starts a read if the quorum is in doubt. If that is not ordered, the signer is stalled.
func (r *Replica) testQuorum(now time.Time) {
	l := &r.lookout
	silent := l.unlinked | r.troubled(unready)
	doubted := silent | r.troubled(stopped) | r.troubled(ledgerless)
	switch {
	case silent == 0 || r.leavesQuorum(doubted):
		l.tested, l.missing = 0, 0
		return
	case l.testing || r.Unavailable(now) != nil:
		return
	case doubted == l.tested && (!r.isolated() || !r.reached(now, l.testedAt.Add(retestAfter))):
		return
	}
	l.testing = true
	round := r.order.Frontier().Top + 1 // a peer may have begun that one before it was lost
	r.begin(now, &call{
		view: func(now time.Time, _ *treasury.Treasury) error {
			l.tested, l.testedAt, l.missing = doubted, now, 0
			for peer := range l.unlinked.All() {
				if r.order.Latest(peer) <= round {
					l.missing = l.missing.With(peer)
				}
			}
			return nil
		},
		done: func(error) { l.testing = false },
	})
	r.wake(now)
}
