package replica

import (
	"slices"
	"time"
)

const (
	probeInterval = 100 * time.Millisecond // while the signer is recovering, behind or stalled
	idleInterval  = 15 * time.Second
)

// prober exchanges statuses with the peers.
type prober struct {
	*env
	recovery *recovery
	transfer *transfer
	monitor  *monitor
}

// Connected notes that a link to peer has come up. Messages may have been lost meanwhile.
func (r *Replica) Connected(now time.Time, peer int) { r.prober.query(now, r.mode(), peer) }

func (r *Replica) probe(now time.Time) { r.prober.advance(now, r.mode()) }

func (p *prober) query(now time.Time, m mode, peer int) {
	p.tell(now, m, peer, true, p.recovery.questions.latest())
}

func (p *prober) tell(now time.Time, m mode, peer int, ask bool, question uint64) {
	s := PeerStatus{Ask: ask, Question: question, Incarnation: p.cfg.Incarnation, Trouble: p.monitor.trouble}
	if !p.quarantine.shuns(peer) {
		m.describe(now, peer, &s)
	}
	p.send(peer, s)
}

// hear takes a peer's status. It answers at once, even during its own recovery: after a power
// loss every signer is recovering.
func (p *prober) hear(now time.Time, m mode, from int, s PeerStatus) {
	if p.quarantine.hear(from, s); p.quarantine.shuns(from) {
		if s.Ask {
			p.tell(now, m, from, false, s.Question)
		}
		return
	}
	m.notePeerStatus(now, from, s)
	if s.Ask {
		p.tell(now, m, from, false, s.Question)
	} else if !p.recovery.questions.own(s.Question) {
		return
	}
	p.recovery.hear(from, s)
	p.transfer.offer(from, s.Offers)
	m.followPeerStatus(now, from, s)
}

// advance asks the peers for their status: often if something is amiss, and otherwise just often
// enough that a lost last block is noticed.
func (p *prober) advance(now time.Time, m mode) {
	rc := p.recovery
	at, renew := m.nextProbe(now), rc.stage == levelling && rc.questions.outdated(rc.peerStatuses)
	if renew { // soon, unless a liar keeps it up
		at = rc.probedAt.Add(min(time.Duration(rc.questions.asked)*probeInterval/16, probeInterval))
	}
	if !p.reached(now, at) {
		return
	}
	rc.probedAt, rc.outrun = now, false
	if renew {
		rc.questions.renew(rc.peerStatuses)
	}
	for peer := range p.peers.All() {
		p.query(now, m, peer)
	}
	p.advance(now, m) // for the next alarm
}

func (r *running) describe(now time.Time, peer int, s *PeerStatus) {
	s.Integrity, s.Frontier, s.Yours = r.recovery.integrity, r.order.Frontier(), r.order.Latest(peer)
	s.Statement = r.attestation(now)
	if epoch, ok := r.proven(); ok {
		s.Offers = epoch + 1
	}
}

func (r *running) notePeerStatus(now time.Time, from int, s PeerStatus) {
	r.monitor.attendance.hearPeerStatus(now, from, s, r.order.Frontier())
	if s.Statement != nil && s.Statement.Member == from { // another's may be from another charter
		r.outcomes.Weigh(s.Statement, r.recovery.vetted.Has(from) && r.recovery.peerStatuses[from].Incarnation == s.Incarnation)
	}
}

func (r *running) followPeerStatus(now time.Time, from int, s PeerStatus) {
	if s.Ask {
		r.fetcher.showEvidence(now, from, s.Frontier.Next)
		r.disownMisses(now, from, s)
	}
	r.storage.absences.missed[from] = 0
	r.transfer.certifier.hear(r.executor, from, s)
}

func (r *running) nextProbe(now time.Time) time.Time {
	switch rc := r.recovery; {
	case r.quarantine.spend != nil && r.quarantine.company == 0:
		return rc.probedAt.Add(idleInterval)
	case rc.stage < settling || !r.chained() || rc.outrun || r.transfer.active || r.answerer.awaitsProof():
		return rc.probedAt.Add(probeInterval)
	case r.monitor.isolated() && r.meter.stalledFor(now) >= noQuorumAfter:
		return onSecond(rc.probedAt.Add(time.Second)) // what it waits for is a link
	case !r.meter.wanted.since.IsZero():
		pause := max(probeInterval, 4*r.order.RoundTime())
		return latest(rc.probedAt, r.meter.wanted.since, r.meter.movedAt).Add(pause)
	default:
		return onSecond(latest(rc.probedAt, r.meter.movedAt).Add(idleInterval))
	}
}

// onSecond moves t back to a whole second, so that the idle groups of one process share their wake-ups and writes.
// Truncate alone would drop the monotonic reading, and a step of the wall clock would then move the alarm.
func onSecond(t time.Time) time.Time { return t.Add(-time.Duration(t.Nanosecond())) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
