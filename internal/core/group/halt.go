package group

import (
	"quorate/internal/base/invariant"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

// quarantine keeps a history that the world outside contradicts from spreading, for as long as the disk lasts.
//
// A group that was restored from backups signs and certifies a second history before it finds out. Newer disks that
// are put back can't tell that from their own future. So the signer goes on only with those runs of its peers that
// it knew when it halted, which need its rounds to find out too. To all others it says nothing but that it has halted.
type quarantine struct {
	cause        *[32]byte // nil unless the signer is in quarantine
	company      order.Set
	incarnations []uint64 // by peer, at the halt
}

// HasHalted is the trouble of a signer that has halted, in any era.
const HasHalted Trouble = 2

// AllHalted reports whether so many peers say [HasHalted] that one is honest, and no quorum is left to join.
func AllHalted(c *charter.Charter, peers order.Set) bool {
	return peers.Len() > max(c.Size()-c.Quorum(), c.Liars())
}

// CameTooLate is what a signer says then, before their names.
const CameTooLate = "the group had halted before this signer could join it; these signers say why: "

// readQuarantine returns what the disk says, unless the operator lifts that halt.
func (e *env) readQuarantine() quarantine {
	stored := e.disk.Facts.Get(factHalt)
	if len(stored) != len([32]byte{}) {
		return quarantine{}
	}
	cause := [32]byte(stored)
	if e.cfg.LiftsHalt == nil || !e.cfg.LiftsHalt(cause) {
		return quarantine{cause: &cause}
	}
	if e.put(factHalt, nil) {
		e.cfg.Log.Warn("the operator has lifted the halt; checking the ledger again")
	}
	return quarantine{}
}

func (q *quarantine) shuns(peer int) bool { return q.cause != nil && !q.company.Has(peer) }

// hear parts with a peer that has restarted.
func (q *quarantine) hear(peer int, s PeerStatus) {
	if q.company.Has(peer) && q.incarnations[peer] != s.Incarnation {
		q.company = q.company.Without(peer)
	}
}

// stops reports whether a message must not leave.
func (q *quarantine) stops(m Outgoing) bool { return q.shuns(m.Peer) && m.Data[0] != tagPeerStatus }

// Shuns reports whether the member is in quarantine from a peer, or in another era. The owner then drops that one's messages too.
func (m *Member) Shuns(peer int) bool { return m.shuns(peer) }

func (e *env) shuns(peer int) bool { return e.quarantine.shuns(peer) || e.strangers.Has(peer) }

// Quarantined reports whether the disk holds a halt.
func (m *Member) Quarantined() bool { return m.quarantine.cause != nil }

// Halted returns the cause of the halt that the disk holds, if any.
func (s *State) Halted() (cause [32]byte, ok bool) {
	if s.quarantine.cause == nil {
		return cause, false
	}
	return *s.quarantine.cause, true
}

// Halt stores a halt and begins the quarantine. It reports whether it could.
func (s *State) Halt(cause [32]byte) bool {
	invariant.Assert(s.quarantine.cause == nil, "a halt is stored once, or its company would grow")
	if !s.put(factHalt, cause[:]) {
		return false
	}
	s.quarantine = quarantine{cause: &cause, company: s.peers}
	for _, status := range s.recovery.peerStatuses {
		s.quarantine.incarnations = append(s.quarantine.incarnations, status.Incarnation)
	}
	return true
}
