package replica

import (
	"time"

	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// mode is what a signer does differently with a state and without: it is [running] or [stateless].
type mode interface {
	// Towards clients.
	admit(now time.Time, c *call)
	unavailable(now time.Time) *request.Error
	ready(now time.Time) bool
	orderedState(now time.Time) *treasury.Treasury
	stalls(now time.Time) []Stall
	report(now time.Time, to *Report)

	// Towards peers.
	receive(now time.Time, from int, m Message)
	describe(now time.Time, peer int, s *PeerStatus)
	notePeerStatus(now time.Time, from int, s PeerStatus)   // any, before it is answered
	followPeerStatus(now time.Time, from int, s PeerStatus) // a question, or an answer to one of this run's
	nextProbe(now time.Time) time.Time
	checkHealth(now time.Time) (own Trouble, doubted order.Set)
	certified() catchup.Certified
	farBehind() bool
	// wantsCopy says which epoch a copy of a peer's state must include, and whether to begin one.
	wantsCopy(now time.Time) (next uint64, wanted bool)

	// Towards the ledger.
	wantsFeed() bool
}

func (r *running) admit(now time.Time, c *call)                   { r.calls.admit(now, c) }
func (r *running) unavailable(now time.Time) *request.Error       { return r.readiness.unavailable(now) }
func (r *running) ready(now time.Time) bool                       { return r.readiness.ready(now) }
func (r *running) stalls(now time.Time) []Stall                   { return r.diagnosis.stalls(now) }
func (r *running) checkHealth(now time.Time) (Trouble, order.Set) { return r.health.check(now) }
func (r *running) farBehind() bool                                { return r.catchUp.farBehind() }
func (r *running) wantsFeed() bool                                { return r.readiness.wantsFeed() }
