package signer

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/notary"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/server/peer"
)

const (
	// peerBudget bounds the bytes of one peer's messages that wait for the loop. More are dropped.
	peerBudget = 24 << 20
	minCost    = 2 << 10
)

// event runs on the loop.
type event func(l *loop, now time.Time)

// inbox queues events without ever blocking. It is bounded by its senders: peers by their budget,
// and everyone else by waiting for an answer.
type inbox struct {
	mu      sync.Mutex
	events  []event
	calls   callQueue
	backlog backlog // of the streams, which go the other way
	copies  copies
	ready   chan struct{}
	waiting []atomic.Int64 // by peer: bytes
}

func (in *inbox) init(peers int) {
	in.ready, in.waiting = make(chan struct{}, 1), make([]atomic.Int64, peers)
}

func (in *inbox) post(e event) {
	in.mu.Lock()
	in.events = append(in.events, e)
	in.mu.Unlock()
	in.poke()
}

// poke makes the loop take a turn.
func (in *inbox) poke() {
	select {
	case in.ready <- struct{}{}:
	default:
	}
}

// take returns the waiting events, and reuses spare for the next ones.
func (in *inbox) take(spare []event) []event {
	clear(spare)
	select {
	case <-in.ready: // a second event has poked since the first woke the loop
	default:
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	events := in.events
	in.events = spare[:0]
	return events
}

// handler receives the group's messages from the peer network.
type handler struct {
	*Signer
	*tenure
}

func (h handler) Receive(from int, _ peer.Lane, data []byte) {
	if u := h.upgrade.Load(); u != nil {
		u.receive(from, data)
		return
	}
	if notary.IsMessage(data) {
		h.notary.Receive(from, data)
		return
	}
	waiting, cost := &h.inbox.waiting[from], int64(max(len(data), minCost))
	if waiting.Load() > peerBudget {
		return
	}
	// Checking live blocks that it can't use would take a part of the core from catching up.
	if h.farBehind.Load() && order.IsBlock(data) {
		return
	}
	parser := h.parser.Load()
	m, err := h.inbox.copies.parse(parser, data)
	waiting.Add(cost)
	h.inbox.post(func(l *loop, now time.Time) {
		waiting.Add(-cost)
		switch {
		case parser.Era.Number != l.replica.Era(): // it waited while the signer began another
		case err == nil:
			l.receive(now, from, m)
		case now.Sub(l.complainedAt) > time.Minute:
			l.complainedAt = now
			h.cfg.Log.Warn("dropped a bad message", "from", h.committee.Card(from).Name, "error", err)
		}
	})
}

// receive drops a request for blocks while the last answer is still queued. A peer that is behind asks many
// times a second, so on a slow link the answers would pile up: each stale, and in the way of history.
func (l *loop) receive(now time.Time, from int, m replica.Message) {
	if _, fetches := m.(group.FetchSince); !fetches || !l.links.Queued(from, peer.Bulk) {
		l.replica.Receive(now, from, m)
	}
}

func (h handler) Connected(member int) {
	if h.upgrade.Load() != nil { // that asks all its peers ten times a second
		return
	}
	h.inbox.post(func(l *loop, now time.Time) { l.replica.Connected(now, member) })
}
