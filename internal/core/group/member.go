package group

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/rate"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// ErrDiverged means that this signer derives something else from the order than its peers do.
// Its state can't be trusted: the caller sets the disk aside, and starts again with an empty one.
var ErrDiverged = errors.New("this signer derives another state than the quorum")

// Member is one signer's part in the group. It is for use by one goroutine.
//
// The owner feeds it events, and then takes a turn:
//
//	m.Decide(now)
//	if s := m.State(); s != nil {
//		if s.Due(now, wanted) {
//			s.Propose(now, proposal)
//		}
//		s.Recover(now)
//	}
//	effects, err := m.Finish(now)
//
// Invariant: state is nil exactly while the recovery's stage is Empty.
type Member struct {
	*env
	app       Application
	state     *State
	stateless stateless

	recovery  recovery
	prober    prober
	transfer  transfer
	repairer  repairer
	scrubber  scrubber
	archivist archivist
	ending    ending
	fetches   []rate.Limiter // by peer
}

// Counts says how often a member has caught up in this run, by epochs of history and by copies of a state.
// Evicted counts segments.
type Counts struct{ Replayed, Snapshots, Evicted uint64 }

// State returns the state that is loaded, or nil while the disk holds no whole one. It changes only in
// [Member.Decide] and [Member.Finish].
func (m *Member) State() *State { return m.state }

// Counts returns the counts so far.
func (m *Member) Counts() Counts { return m.counts }

// Integrity says for whom the member counts as an intact peer.
func (m *Member) Integrity() Integrity { return m.recovery.integrity }

// PeerStatus returns a peer's latest status of this run, or the zero one.
func (m *Member) PeerStatus(peer int) PeerStatus { return m.recovery.peerStatuses[peer] }

// mode is what a member does differently with a state and without: it is a [State] or [stateless].
type mode interface {
	receive(now time.Time, from int, m Message)
	describe(now time.Time, peer int, s *PeerStatus)
	notePeerStatus(from int, s PeerStatus)                  // any, before it is answered
	followPeerStatus(now time.Time, from int, s PeerStatus) // a question, or an answer to one of this run's
	nextProbe(now time.Time) time.Time
	certified() catchup.Certified
	farBehind() bool
	// wantsCopy says which epoch a copy of a peer's state must include, and whether to begin one.
	wantsCopy(now time.Time) (next uint64, wanted bool)
}

func (m *Member) mode() mode {
	if m.state == nil {
		return &m.stateless
	}
	return m.state
}

// dropState lets go of all that rests on the state in memory.
func (m *Member) dropState() {
	m.callOff()
	if m.state != nil {
		m.state.machine.Close()
		m.backing.reload()
	}
	m.state, m.recovery.stage, m.transfer.fetched = nil, Empty, catchup.History{}
}

// Close syncs the disk, so that the next start has little to redo.
func (m *Member) Close() error {
	m.callOff()
	if m.state != nil {
		m.state.storage.awaitWrite()
	}
	if m.state != nil && m.err == nil {
		m.OK(m.state.storage.newStateSync(time.Time{}, m.transfer.historyBytes()).Run())
	}
	return errors.Join(m.err, m.transfer.server.Close())
}

// Receive takes a message from [Parser.Parse].
func (m *Member) Receive(now time.Time, from int, message Message) {
	if status, ok := message.(PeerStatus); ok {
		m.ending.hearStatus(from, status)
		m.prober.hear(now, m.mode(), from, status)
		return
	}
	if era, ok := message.(Era); ok && !m.quarantine.shuns(from) {
		m.ending.hearEra(era)
	}
	if m.Shuns(from) {
		return
	}
	switch message := message.(type) {
	case Endorsement:
		m.ending.hear(from, (*receipt.Statement)(&message))
	case catchup.Query:
		if message.Subject == catchup.Settled {
			m.archivist.serve(now, from, message)
		} else {
			m.transfer.serve(m.transfer.server.Ask(now, from, message))
		}
	case catchup.Reply:
		m.transfer.receive(now, from, message)
		m.repairer.mender.Receive(now, from, message)
		m.archivist.recaller.Receive(now, from, message)
	default:
		m.hearProof(message)
		m.mode().receive(now, from, message)
	}
}

// Unlinked takes the peers whose links are down or silent, whenever that changes.
func (m *Member) Unlinked(peers order.Set) { m.unlinked = peers & m.peers }

// Release returns the messages that are ready, if the member's own block has just become one of them. An owner that
// sends them before it calls [Member.Decide] spares its peers the wait for that: the block often completes the
// member's own quorum, so the turn goes on to apply an epoch. Otherwise the block leaves with the turn's effects.
func (m *Member) Release(now time.Time) []Outgoing {
	s := m.state
	if s == nil || s.unsent.signed == nil {
		return nil
	}
	if m.Run(now, s.releaseBlock); m.err != nil || s.unsent.signed != nil {
		return nil
	}
	return m.takeMessages()
}

// takeMessages empties the queue of messages, and returns those that may leave.
func (m *Member) takeMessages() []Outgoing {
	queued := m.out.Send
	m.out.Send = nil
	return slices.DeleteFunc(queued, func(o Outgoing) bool { return m.quarantine.stops(o) || m.backing.stops(o) })
}

// Decide applies the epochs that the blocks so far decide, and those that peers have certified. It may replace the state.
func (m *Member) Decide(now time.Time) {
	invariant.Assert((m.state == nil) == (m.recovery.stage == Empty), "a signer recovers only with a state")
	m.Run(now, m.backing.weigh, m.keepCustody, m.archivist.advance)
	if m.state != nil {
		m.Run(now, m.state.releaseBlock, m.releaseStatement, m.state.executeOrLend)
	}
	m.Run(now, m.challenge)
	m.weighWords()
	m.Run(now, m.catchUp)
}

// Finish ends a turn. An error is final: the caller closes the member, and sends nothing more.
func (m *Member) Finish(now time.Time) (Effects, error) {
	if s := m.state; s != nil {
		m.Run(now, s.fetcher.fetch, s.tidy)
	}
	if m.state == nil || !m.state.lent() {
		m.Run(now, m.checkRollback, m.noteTrace)
	}
	m.Run(now, m.probe)
	m.repair(now) // last, since any step of the turn may meet a bad page
	m.Run(now, m.beginSyncs, m.backUp)
	again, err := m.transfer.server.Expire(now)
	m.Wake(again)
	if !m.OK(err) {
		return Effects{}, m.err
	}
	out := m.out
	out.Send = m.takeMessages()
	m.out = Effects{}
	return out, nil
}
