package group

import (
	"time"

	"quorate/internal/core/attest"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// State owns all that rests on the replicated state. Its own methods pass things from one part to the next.
//
// Invariant: the order, the machine and the chain of outcomes are all at the same epoch, unless the member has failed.
type State struct {
	*env
	order    *order.Orderer
	machine  Machine
	outcomes *Outcomes

	storage   *storage
	attester  *attester
	forecasts *Forecasts
	stowed    *stowedBlocks
	fetcher   *fetcher
	catchUp   *catchUp
	standing  *Standing
	lending

	made              order.Ref // the last block that it has made, which was stored before the order had it
	signed            order.Ref // the last own block in the log, whether it was made in this run or not
	durable           order.Ref // the last own block that a power loss can't take from there
	unsent            held[order.Block]
	sounds            bool // see [Proposal.Sounds]
	awaitsCertificate bool // see [State.AwaitCertificate]

	// These outlive it.
	recovery *recovery
	transfer *transfer
}

// Rounds is what the owner may read of the order. See [order.Orderer].
type Rounds interface {
	Next() uint64
	Last() uint64
	Latest(author int) uint64
	Decidable() uint64
	Frontier() order.Frontier
	Settled(ref order.Ref) bool
	Lost(own order.Ref) bool
	Active() bool
	Unordered(kind func(*order.Block) bool) bool
	Twins(author int) (pair [2]*order.Block, ok bool)
	CutOff() order.Set
	RoundTime() time.Duration
	QuorumTime() time.Duration
	TransitTime() time.Duration
	Far() bool
	Reach() time.Duration
}

// Rounds returns a view of the order.
func (s *State) Rounds() Rounds { return s.order }

// Outcomes returns the chain of outcomes, which the owner must not change.
func (s *State) Outcomes() *Outcomes { return s.outcomes }

// Standing returns a view of how the member stands to its peers.
func (s *State) Standing() *Standing { return s.standing }

// Forecasts returns a view of what the peers have foreseen.
func (s *State) Forecasts() *Forecasts { return s.forecasts }

// SetPace is [order.Orderer.SetPace].
func (s *State) SetPace(pace time.Duration) {
	s.storage.pace = pace
	s.order.SetPace(pace)
}

// SetBacklog is [order.Orderer.SetBacklog].
func (s *State) SetBacklog(d time.Duration) {
	s.backlog = d
	s.order.SetBacklog(max(d, s.usual))
}

// StoredMark returns the last [Machine.Mark] that went to the disk. The member's stored blocks may have a higher one.
func (s *State) StoredMark() uint64 { return s.storedMark() }

// Stored returns the epoch of the last checkpoint that was written, and whether it has its certificate.
func (s *State) Stored() (epoch uint64, certified bool) {
	return s.storage.stored.Epoch, s.storage.stored.certified()
}

// assemble builds the parts around a state's order and storage, and gives each what it works with.
func (m *Member) assemble(now time.Time, o *order.Orderer, st *storage) *State {
	s := &State{env: m.env, order: o, storage: st, recovery: &m.recovery, transfer: &m.transfer}
	s.outcomes = attest.NewChain(receipt.Outcomes, m.parser.Verifier, st.stored.Head(m.parser.Group.ID), Link{})
	s.attester = newAttester(m.env, o, s.outcomes, st)
	s.forecasts = newForecasts(m.cfg.Charter, s.outcomes)
	s.stowed = &stowedBlocks{env: m.env, order: o}
	s.fetcher = &fetcher{Outbox: m.Outbox, order: o, stowed: s.stowed, throttles: m.fetches}
	s.standing = &Standing{order: o, outcomes: s.outcomes, recovery: s.recovery, transfer: s.transfer, unsent: &s.unsent, movedAt: now}
	s.catchUp = &catchUp{
		Outbox: m.Outbox, self: m.self, order: o, outcomes: s.outcomes, storage: st, standing: s.standing,
		recovery: s.recovery, transfer: s.transfer,
	}
	return s
}

// receive takes a message that is of use only with a state.
func (s *State) receive(now time.Time, from int, m Message) {
	switch m := m.(type) {
	case *order.Block:
		if !s.order.Add(now, from, m) {
			s.recovery.outrun = true
		}
		s.recovery.hearBlock(m) // even if it is of another history, and never accepted
		s.recovery.backfill.hear(now, from, m)
	case order.Sounding:
		m.Peer = from
		s.order.Hear(now, m)
	case Forecast:
		s.forecasts.hear(from, m)
	case Evidence:
		if !s.chained() {
			s.fetcher.followEvidence(now, from, m)
		}
	case Fetch, FetchSince, Lease:
		s.fetcher.answer(now, from, m)
	}
}

func (s *State) certified() catchup.Certified { return s.attester.certified() }
func (s *State) farBehind() bool              { return s.catchUp.farBehind() }

// tidy drops what is no longer needed in memory, and does the disk work that no round waits for.
func (s *State) tidy(now time.Time) {
	s.attester.trim(now)
	if !s.lent() && s.left == nil && !s.putsOffFlush(now) { // a loan does that too
		s.storage.flush(now, s.machine, s.order.Next()-1)
	}
	s.storage.hurryAtRest(now, s.standing.movedAt, s.order.RoundTime())
	s.storage.syncAtRest(now, s.order.RoundTime())
}

// putsOffFlush reports whether a distant member should flush later in the round, which has time to spare. Before its block's
// sync has begun, a flush would hold that up. After a trial, it would have the epoch planned again, just when the next block is due.
func (s *State) putsOffFlush(now time.Time) bool {
	inTheWay := s.lanes.logs.due() || s.forecasts.made == s.order.Next()
	return inTheWay && s.order.Far() && !s.Reached(now, s.storage.flushDue().Add(flushEvery))
}
