package group

import (
	"slices"
	"time"
)

const (
	probeInterval = 100 * time.Millisecond // while the signer is recovering, behind or stalled
	idleInterval  = 15 * time.Second
)

// NoQuorumAfter is how long the order may stand still before the signer counts as without a quorum.
const NoQuorumAfter = 2 * time.Second

// prober exchanges statuses with the peers.
type prober struct {
	*env
	recovery *recovery
	transfer *transfer
	trouble  Trouble // the signer's own
}

// SetTrouble sets what the member's statuses say is wrong with it.
func (m *Member) SetTrouble(t Trouble) { m.prober.trouble = t }

// AwaitCertificate says whether the owner waits for a certificate that no round will bring. Statuses carry statements too.
func (s *State) AwaitCertificate(awaited bool) { s.awaitsCertificate = awaited }

// Connected notes that a link to peer has come up. Messages may have been lost meanwhile.
func (m *Member) Connected(now time.Time, peer int) { m.prober.query(now, m.mode(), peer) }

func (m *Member) probe(now time.Time) { m.prober.advance(now, m.mode()) }

func (p *prober) query(now time.Time, m mode, peer int) {
	p.tell(now, m, peer, true, p.recovery.questions.latest())
}

func (p *prober) tell(now time.Time, m mode, peer int, ask bool, question uint64) {
	s := PeerStatus{Era: p.parser.eraName(), Ask: ask, Question: question, Incarnation: p.cfg.Incarnation, Trouble: p.trouble}
	if !p.shuns(peer) {
		s.Backup = p.backing.describe(peer)
		m.describe(now, peer, &s)
		p.recovery.describeCopy(p.env, &s)
	}
	p.send(peer, s)
}

// hear takes a peer's status. It answers at once, even during its own recovery: after a power
// loss every signer is recovering.
func (p *prober) hear(now time.Time, m mode, from int, s PeerStatus) {
	if p.quarantine.hear(from, s); p.shuns(from) {
		if s.Ask {
			p.tell(now, m, from, false, s.Question)
		}
		return
	}
	p.backing.lapses.hear(s.Backup.Lapses)
	m.notePeerStatus(from, s)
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
	at, renew := m.nextProbe(now), rc.stage == Levelling && rc.questions.outdated(rc.peerStatuses)
	if renew { // soon, unless a liar keeps it up
		at = rc.probedAt.Add(min(time.Duration(rc.questions.asked)*probeInterval/16, probeInterval))
	}
	if !p.Reached(now, at) {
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

func (s *State) describe(now time.Time, peer int, status *PeerStatus) {
	status.Integrity, status.Frontier, status.Yours = s.recovery.integrity, s.order.Frontier(), s.order.Latest(peer)
	if status.Statement = s.attester.attestation(now); s.attester.unsent.signed != nil {
		s.attester.owed[peer] = status
	}
	if epoch, ok := s.attester.proven(); ok {
		status.Offers = epoch + 1
	}
}

// notePeerStatus counts no dissent. A status doesn't show from which order its head was derived: see [State.note].
func (s *State) notePeerStatus(from int, status PeerStatus) {
	if status.Statement != nil && status.Statement.Member == from { // another's may be from another charter
		s.outcomes.Hear(status.Statement)
	}
}

func (s *State) followPeerStatus(now time.Time, from int, status PeerStatus) {
	if stored := &s.storage.stored; status.Ask && stored.alone() && status.Frontier.Next <= stored.Epoch {
		s.fetcher.showEvidence(now, from, status.Frontier.Next)
	}
	s.storage.absences.missed[from] = 0
	s.transfer.certifier.hear(s.storage, from, status)
}

func (s *State) nextProbe(now time.Time) time.Time {
	switch rc := s.recovery; {
	case s.quarantine.cause != nil && s.quarantine.company == 0:
		return rc.probedAt.Add(idleInterval)
	case rc.stage < Settling || !s.chained() || rc.outrun || s.transfer.active || s.awaitsCertificate || s.standing.ended || s.backing.slow:
		return rc.probedAt.Add(probeInterval)
	case s.isolated() && s.standing.StalledFor(now) >= NoQuorumAfter:
		return OnSecond(rc.probedAt.Add(time.Second)) // what it waits for is a link
	case !s.standing.wantedAt.IsZero():
		pause := max(probeInterval, 4*s.order.RoundTime())
		return latest(rc.probedAt, s.standing.wantedAt, s.standing.movedAt).Add(pause)
	default:
		return OnSecond(latest(rc.probedAt, s.standing.movedAt).Add(idleInterval))
	}
}

// OnSecond moves t back to a whole second, so that the idle groups of one process share their wake-ups and writes.
// Truncate alone would drop the monotonic reading, and a step of the wall clock would then move the alarm.
func OnSecond(t time.Time) time.Time { return t.Add(-time.Duration(t.Nanosecond())) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
