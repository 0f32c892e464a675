package group

import (
	"time"

	"quorate/internal/core/catchup"
)

// stateless is a signer whose disk is empty, or too damaged to load. It asks its
// peers for a state. If it is only suspended, it still serves them its history.
type stateless struct {
	recovery *recovery
	transfer *transfer
	repairer *repairer
}

func (*stateless) receive(time.Time, int, Message)             {}
func (*stateless) notePeerStatus(int, PeerStatus)              {}
func (*stateless) followPeerStatus(time.Time, int, PeerStatus) {}
func (*stateless) farBehind() bool                             { return true }

// Stateless says what a member without a state is waiting for.
func (m *Member) Stateless() (phase, detail string) {
	s := &m.stateless
	switch {
	case s.transfer.copying() && s.repairer.suspended(): // the copy may lack the same pages
		return "snapshot", s.transfer.detail() + "; " + s.repairer.detail()
	case s.transfer.copying():
		return "snapshot", s.transfer.detail()
	case s.repairer.suspended():
		return "recovering", s.repairer.detail()
	case m.parser.Era.Number > 0 && s.repairer.floor == m.parser.Era.Base:
		return "snapshot", "the group has begun a new era; waiting for a peer to offer its state"
	case s.repairer.floor > 0:
		return "snapshot", "the state was damaged; waiting for a peer to offer one that is no older"
	}
	return "snapshot", "the disk is empty; waiting for a peer to offer its state"
}

func (s *stateless) describe(_ time.Time, _ int, own *PeerStatus) {
	if c, ok := s.repairer.certified(); ok {
		own.Offers = c.Epoch + 1
	}
}

func (s *stateless) certified() catchup.Certified {
	c, _ := s.repairer.certified()
	return c
}

func (s *stateless) nextProbe(time.Time) time.Time {
	if s.transfer.copier.Flowing() { // the answers would take a fifth of a 2 Mbit/s link
		return s.recovery.probedAt.Add(time.Second)
	}
	return s.recovery.probedAt.Add(probeInterval)
}

// wantsCopy lets mending go first, which costs less than a copy.
func (s *stateless) wantsCopy(now time.Time) (next uint64, wanted bool) {
	s.transfer.active = true
	return s.repairer.floor, now.Sub(s.repairer.suspendedAt) >= replayAfter
}
