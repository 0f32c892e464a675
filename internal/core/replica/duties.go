package replica

import (
	"time"

	"quorate/internal/core/cosign"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

// Duty is a part of a signer's work that its peers can observe.
type Duty string

// The duties.
const (
	Answers      Duty = "answers"
	Blocks       Duty = "blocks"
	Attestations Duty = "attestations"
	Reports      Duty = "reports"
	Signatures   Duty = "signatures"
)

// Duties lists them all.
var Duties = [...]Duty{Answers, Blocks, Attestations, Reports, Signatures}

// Their places in that list.
const (
	answering = iota
	proposing
	attesting
	reporting
	cosigning
)

const (
	// overdueAfter is how long a peer may owe something before it is named. It is asked twice before that.
	overdueAfter = 5 * repeatEvery / 2
	// maxMisses is how many signing batches in a row a peer may leave unsigned. The slowest signer often finds that
	// the ledger has a transaction before its turn has come.
	maxMisses = 16
	// missLife is how long such a run counts once no further batch adds to it.
	missLife = time.Minute
	// maxDoublings bounds the wait between a peer's chances, at about an hour.
	maxDoublings = 12
	// slowSigning is the wait for signatures from which the group counts as overloaded. One idle signer
	// costs a timeout, which is far shorter.
	slowSigning = 500 * time.Millisecond
)

// debt is how far a peer is with a duty that can be measured by a rising number.
type debt struct {
	target  uint64    // how far the group was at since
	since   time.Time // zero while the peer owes nothing
	overdue bool
}

// note takes how far the peer has got, and how far it should be. A peer that trails a busy group always
// owes something, and is overdue only while it takes too long to get to where the group was.
func (d *debt) note(now time.Time, have, want uint64) {
	switch {
	case have >= want:
		*d = debt{}
	case d.since.IsZero() || have >= d.target:
		*d = debt{target: want, since: now}
	case now.Sub(d.since) >= overdueAfter:
		*d = debt{target: want, since: now, overdue: true}
	}
}

// noteOwing is note for a duty that is either done or not.
func (d *debt) noteOwing(now time.Time, owing bool) {
	if owing {
		d.note(now, 0, 1)
	} else {
		*d = debt{}
	}
}

func (d *debt) doubtful(now time.Time) bool {
	return d.overdue || !d.since.IsZero() && now.Sub(d.since) >= repeatEvery
}

// conduct is what a signer has observed of one peer.
type conduct struct {
	debts [len(Duties)]debt

	unanswered bool   // it was asked for its status, and has sent nothing since
	round      uint64 // of its latest block
	unfed      bool   // that block has nothing from the ledger
	swamped    bool   // or it has, and reports the longest backlog of signing
	fedTo      uint64 // the applied position when its blocks last had something from the ledger
	misses     int
	missedAt   time.Time
	// chance is the round by which a peer in doubt, that has since shown itself level and untroubled,
	// can have proved that with a block. It is zero if there is no such peer.
	chance   uint64
	chances  int // how many it has had during this doubt
	chanceAt time.Time
}

// attendance judges the peers by what they deliver, whatever they say of themselves. It is each signer's
// own view, and nothing but explanations rests on it.
type attendance struct {
	peers    [charter.MaxSize]conduct
	debtors  order.Set // who owed anything at judgedAt
	excused  order.Set // who was unlinked then, or has since said that it is in trouble
	judgedAt time.Time
}

// noteBlock takes an accepted block. One that was only received could name any round.
func (a *attendance) noteBlock(b *order.Block) {
	if p, c := &a.peers[b.Author], content(b); b.Round >= p.round {
		p.round, p.unfed = b.Round, c.Payload.FeeRate == 0 && len(c.Payload.Reports) == 0
		p.swamped = !p.unfed && c.Backlog >= cosign.MaxReported
	}
}

// hearPeerStatus gives a peer in doubt a chance. An idle group makes no blocks that could clear it. The peer may
// say that it is untroubled before it has reached the ledger, so it gets further chances, ever more seldom.
func (a *attendance) hearPeerStatus(now time.Time, peer int, s group.PeerStatus, own order.Frontier) {
	p := &a.peers[peer]
	if excuses(s.Trouble) {
		p.chance, a.excused = 0, a.excused.With(peer)
	} else if p.dueChance(now) && p.needsRounds(now) && s.Frontier.Next+recentRounds >= own.Next {
		if p.chance == 0 {
			p.chances = 0
		}
		p.chance, p.chances, p.chanceAt = own.Top+recentRounds, p.chances+1, now
	}
}

// disownMisses tells a peer that asks for the signer's status that no share is held up here. A collector can't tell that
// by itself: the signer may have seen each transaction on the ledger before its turn, and an idle group gives it no other.
func (r *running) disownMisses(now time.Time, peer int, s group.PeerStatus) {
	if !excuses(s.Trouble) && r.readiness.signing() && r.cosigner.Backlog(now) < slowSigning {
		r.send(peer, Shares{})
	}
}

func (p *conduct) dueChance(now time.Time) bool {
	return p.chance == 0 || now.Sub(p.chanceAt) >= ledgerGrace<<min(p.chances-1, maxDoublings)
}

func (p *conduct) needsRounds(now time.Time) bool {
	return p.debts[proposing].doubtful(now) || p.debts[reporting].doubtful(now) || p.swamped && p.debts[cosigning].doubtful(now)
}

// judge brings the debts of the linked peers up to date. stalled says that the order stands still.
func (a *attendance) judge(now time.Time, h *healthCheck, linked order.Set, stalled bool) {
	debtors, frozen := a.debtors, now.Sub(a.judgedAt) > 2*repeatEvery // the peers' messages may still be unread
	a.debtors, a.judgedAt = 0, now
	for peer := range debtors.All() {
		if p := &a.peers[peer]; frozen || !linked.Has(peer) {
			p.debts, p.chance, p.unanswered = [len(Duties)]debt{}, 0, false
		}
	}
	excused := a.excused
	a.excused = ^linked
	for peer := range linked.All() {
		if excused.Has(peer) {
			h.cosigner.Forgive(peer)
		}
		p := &a.peers[peer]
		if p.judge(now, h, peer, stalled); p.debts != [len(Duties)]debt{} {
			a.debtors = a.debtors.With(peer)
		}
	}
}

func (p *conduct) judge(now time.Time, h *healthCheck, peer int, stalled bool) {
	top, position := h.order.Frontier().Top, h.plan.Status().Position
	if stalled {
		top += recentRounds + 1 // every signer is needed for the next round
	}
	if !p.unfed || h.follower.Status().FeeRate == 0 {
		p.fedTo = position
	}
	p.debts[answering].noteOwing(now, p.unanswered)
	p.debts[proposing].note(now, h.order.Latest(peer)+recentRounds, top)
	p.debts[reporting].note(now, p.fedTo, position)
	p.debts[attesting].note(now, h.outcomes.Matched(peer)+recentRounds, h.outcomes.Attested())

	misses := h.cosigner.Misses(peer)
	if misses > p.misses {
		p.missedAt = now
	}
	// Where all are overloaded, any may be too late to be of use. And misses that another duty explains
	// must not outlast that.
	overloaded := max(h.meter.Waits.Sign, h.meter.backlog) >= slowSigning
	if overloaded || p.unfed || p.debts[proposing].doubtful(now) || misses > 0 && now.Sub(p.missedAt) >= missLife {
		h.cosigner.Forgive(peer)
	}
	p.misses = h.cosigner.Misses(peer)
	p.debts[cosigning].noteOwing(now, p.swamped && !overloaded || p.misses >= maxMisses)
	if !p.needsRounds(now) {
		p.chance = 0
	}
}

// review returns the peers in doubt, whether one of them waits for its chance, and when to judge again.
func (a *attendance) review(now time.Time, top uint64) (doubted order.Set, awaitsRounds bool, again time.Time) {
	for peer := range a.debtors.All() {
		p := &a.peers[peer]
		awaitsRounds = awaitsRounds || p.chance > top
		for i := range p.debts {
			switch d := &p.debts[i]; {
			case d.doubtful(now):
				doubted, again = doubted.With(peer), order.Earliest(again, d.since.Add(overdueAfter))
			case !d.since.IsZero():
				again = order.Earliest(again, d.since.Add(repeatEvery))
			}
		}
	}
	return doubted, awaitsRounds, again
}

// Neglected returns the duties with which a peer is overdue, though its link is up.
func (r *Replica) Neglected(peer int) (duties []Duty) {
	a := &r.monitor.attendance
	for i, d := range a.peers[peer].debts {
		if d.overdue {
			duties = append(duties, Duties[i])
		}
	}
	return duties
}

// overdue returns the peers that are overdue with a duty, given by its place in [Duties].
func (a *attendance) overdue(duty int) (peers order.Set) {
	for peer := range a.debtors.All() {
		if a.peers[peer].debts[duty].overdue {
			peers = peers.With(peer)
		}
	}
	return peers
}
