package group

import (
	"encoding/binary"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

// An era ends in four steps:
//
//  1. In some epoch every machine says [Result.EndsEra], or calls [MarkEnd]. It changes no more, though the order may go on.
//  2. Once that state is on its disk, a member signs the era that begins from it: [Member.Endorse].
//  3. A quorum of those signatures certify the era: [Member.NextEra].
//  4. The owner calls [Member.Leave], closes the member, calls [Begin], and opens another.
//
// A member in a later era gives the certificate to any peer that is still in an earlier one. That peer goes
// straight to step 4, and copies the state.

// keyEnded is in the replicated state once the era has ended. It holds the next one's [Era.Base], and any replacement.
var keyEnded = []byte(checkpoint.FirstKey + "ended")

// MarkEnd ends the era after epoch base. The epoch in which a machine calls it must be a [Result.Checkpoint].
func MarkEnd(pages store.KV, base uint64) error { return markEnd(pages, base, nil) }

func markEnd(pages store.KV, base uint64, p *charter.Replacement) error {
	value := binary.AppendUvarint(nil, base)
	if p != nil {
		value = p.Append(value)
	}
	var batch store.Batch
	batch.Set(keyEnded, value)
	return pages.Write(&batch)
}

// Ended returns what [MarkEnd] has noted in a state.
func Ended(pages store.Reader) (base uint64, ended bool, err error) {
	stored, err := pages.Get(keyEnded)
	base, size := binary.Uvarint(stored)
	return base, size > 0, err
}

// applyUnlessEnded has the machine apply an epoch. Those after the era's end derive nothing.
func (s *State) applyUnlessEnded(now time.Time, e order.Epoch, replayed bool) (Result, error) {
	if s.standing.ended {
		return Result{}, nil
	}
	result, err := s.machine.Apply(now, e, replayed)
	if err != nil || !result.EndsEra {
		return result, err
	}
	s.standing.base, s.standing.ended = e.Round, true
	return result, markEnd(s.storage.states, e.Round, result.Replaces)
}

// Leave stores what would go with the logs: the member's mark, and any checkpoint that has its certificate.
func (m *Member) Leave() {
	m.callOff()
	s := m.state
	if s == nil {
		m.repairer.keepMark(0, 0)
		return
	}
	s.storage.awaitWrite()
	s.storage.hurry()
	s.storage.commit(s.standing.movedAt, s.outcomes, s.machine.Mark())
	m.put(factMark, binary.AppendUvarint(nil, s.machine.Mark()))
}

// Endorsement is the sender's signature on the next era.
type Endorsement receipt.Statement

// ending gathers the certificate of the next era.
type ending struct {
	*env
	proposed     *Era                 // what this member has signed, if anything
	replaces     *charter.Replacement // the seat that it changes, if any
	endorsements []*receipt.Statement // by member: the latest
	certified    *Era

	unsent *receipt.Statement // its own, while that waits for the backup
	ask    uint64
}

// Endorse signs the next era, if the state with which this one ended has reached the disk. It syncs that first:
// the peers may have nobody else to copy it from.
// The signature counts once the backup leads to that state too, so the owner calls this in every turn. A member that
// spares its backup needn't wait for that, but like any other it signs nothing while the backup is ahead.
func (m *Member) Endorse() {
	m.signNextEra()
	n := &m.ending
	if own := n.unsent; own != nil && m.backing.bearsOut(n.ask) && m.canWelcome() {
		n.unsent = nil
		n.hear(m.self, own)
		m.Broadcast(m.peers, Encode(Endorsement(*own)))
	}
}

func (m *Member) signNextEra() {
	n := &m.ending
	if n.proposed != nil || m.state == nil || m.err != nil {
		return
	}
	base, ended, err := Ended(m.disk.State)
	if !m.OK(err) || !ended {
		return
	}
	replaces, err := replacementAtEnd(m.disk.State)
	if !m.OK(err) || !m.OK(m.disk.State.Sync()) {
		return
	}
	pages, err := firstState(m.disk.State, base)
	if !m.OK(err) {
		return
	}
	n.proposed = &Era{Number: m.parser.Era.Number + 1, Previous: m.parser.Group.ID, Base: base, State: pages.Summary(), Chain: m.parser.Era.Chain}
	n.replaces = replaces
	n.unsent = n.sign()
	id := m.parser.idOf(n.proposed)
	m.backing.endorsed = id[:]
	n.ask = m.backing.ask()
}

// Endorsers returns who has signed the same next era as this member, itself included.
func (m *Member) Endorsers() order.Set { return m.ending.endorsers() }

// NextEra returns a later era than the member's, once a quorum has signed one.
func (m *Member) NextEra() (Era, bool) {
	if m.ending.certified == nil {
		return Era{}, false
	}
	return *m.ending.certified, true
}

// Derives reports whether an era begins from the very state with which the member's own has ended.
func (m *Member) Derives(e Era) bool {
	own := m.ending.proposed
	return own != nil && own.Number == e.Number && own.State == e.State
}

// ForgetDesertedEra drops what [Member.NextEra] returns, unless a peer that the member hears is in another era.
func (m *Member) ForgetDesertedEra() {
	if m.strangers&^m.unlinked == 0 {
		m.ending.certified = nil
	}
}

// Strangers returns the peers whose last status was from another era.
func (m *Member) Strangers() order.Set { return m.strangers }

func (n *ending) endorsers() (members order.Set) {
	own := n.endorsements[n.self]
	for member, s := range n.endorsements {
		if own != nil && s != nil && s.Heads == own.Heads && s.Block == own.Block {
			members = members.With(member)
		}
	}
	return members
}

// hear takes an endorsement whose signature was checked.
func (n *ending) hear(from int, s *receipt.Statement) {
	if s.Member != from || n.certified != nil {
		return
	}
	n.endorsements[from] = s
	if members := n.endorsers(); members.Len() >= n.parser.Group.Quorum {
		n.certified = new(n.certify(members))
	}
}

// hearEra takes an era whose certificate was checked. It brings every change of members, so one that lies several
// ahead needs nothing else of those between. Later members count over earlier ones, with whom no peer may be left.
func (n *ending) hearEra(e Era) {
	own := n.parser.Era.Number
	follows := e.Number > own+1 || e.Number == own+1 && e.Previous == n.parser.Group.ID
	if follows && (n.certified == nil || len(e.Chain) > len(n.certified.Chain)) {
		n.certified = &e
	}
}

// hearStatus notes a peer's era. The peer gets what it may have missed: the certificate of this era, or with
// each question the member's signature on the next. An idle peer in an earlier era only answers.
func (n *ending) hearStatus(from int, s PeerStatus) {
	stranger := s.Era != n.parser.eraName()
	if n.strangers = n.strangers.Without(from); stranger {
		n.strangers = n.strangers.With(from)
	}
	switch {
	case stranger && n.parser.Era.Number > 0:
		n.send(from, n.parser.Era)
	case !stranger && s.Ask && n.endorsements[n.self] != nil:
		n.send(from, Endorsement(*n.endorsements[n.self]))
	}
}
