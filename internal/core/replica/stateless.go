package replica

import (
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// stateless is a signer whose disk is empty, or too damaged to load. It turns clients away, and asks its
// peers for a state. If it is only suspended, it still serves them its history.
type stateless struct {
	recovery *recovery
	transfer *transfer
	repairer *repairer
}

func (*stateless) admit(_ time.Time, c *call)                  { c.finish(errRecovering) }
func (*stateless) unavailable(time.Time) *request.Error        { return errRecovering }
func (*stateless) ready(time.Time) bool                        { return false }
func (*stateless) orderedState(time.Time) *treasury.Treasury   { return nil }
func (*stateless) receive(time.Time, int, Message)             {}
func (*stateless) notePeerStatus(time.Time, int, PeerStatus)   {}
func (*stateless) followPeerStatus(time.Time, int, PeerStatus) {}
func (*stateless) checkHealth(time.Time) (Trouble, order.Set)  { return unready, 0 }
func (*stateless) farBehind() bool                             { return true }
func (*stateless) wantsFeed() bool                             { return false }

func (s *stateless) stalls(time.Time) []Stall {
	_, detail := s.phase()
	return []Stall{{Recovering, detail}}
}

func (s *stateless) report(_ time.Time, to *Report) { to.Phase, to.Detail = s.phase() }

func (s *stateless) phase() (phase, detail string) {
	switch {
	case s.transfer.copying() && s.repairer.suspended(): // the copy may lack the same pages
		return "snapshot", s.transfer.detail() + "; " + s.repairer.detail()
	case s.transfer.copying():
		return "snapshot", s.transfer.detail()
	case s.repairer.suspended():
		return "recovering", s.repairer.detail()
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
