package catchup

import (
	"time"

	"quorate/internal/order"
	"quorate/internal/receipt"
)

const (
	firstPatience = time.Second
	maxPatience   = 16 * time.Second
	// failureRest is how long a peer is left alone after it has failed.
	failureRest = 250 * time.Millisecond
)

// Config is what both sides need to know.
type Config struct {
	Group     *order.Group
	Verifier  *receipt.Verifier
	ChunkSize int
}

// Ask is a query for one peer.
type Ask struct {
	Peer  int
	Query Query
}

// sources keeps track of the peers as servers. Each has at most one query open.
type sources struct {
	peers  []source
	lastID uint64
	asks   []Ask
}

type source struct {
	offers   uint64        // it says that it can prove every epoch before this one
	cost     time.Duration // what a whole chunk took lately, or would have; 0 if it is untried
	patience time.Duration
	failedAt time.Time

	query   Query // its ID is 0 if none is open
	askedAt time.Time
	reply   *Reply
	took    time.Duration
}

// newSources counts its ids up from seed, which must differ at every start.
func newSources(size int, seed uint64) sources {
	s := sources{peers: make([]source, size), lastID: seed}
	for i := range s.peers {
		s.peers[i].patience = firstPatience
	}
	return s
}

// Offer notes that a peer says it can prove every epoch before next.
func (s *sources) Offer(peer int, next uint64) { s.peers[peer].offers = next }

// Receive takes a peer's reply, if it answers an open query.
func (s *sources) Receive(now time.Time, peer int, reply Reply) {
	if p := &s.peers[peer]; p.query.ID != 0 && p.query.ID == reply.ID && p.reply == nil {
		p.reply, p.took = &reply, now.Sub(p.askedAt)
	}
}

// Ahead reports whether any peer offers an epoch from next on.
func (s *sources) Ahead(next uint64) bool {
	for i := range s.peers {
		if s.peers[i].offers > next {
			return true
		}
	}
	return false
}

// best returns the cheapest peer that is free and offers an epoch from next on.
func (s *sources) best(now time.Time, next uint64) (best int, ok bool) {
	for i := range s.peers {
		p := &s.peers[i]
		if p.offers > next && p.query.ID == 0 && now.Sub(p.failedAt) >= failureRest && (!ok || p.cost < s.peers[best].cost) {
			best, ok = i, true
		}
	}
	return best, ok
}

func (s *sources) ask(now time.Time, peer int, q Query) {
	s.lastID = max(s.lastID+1, 1)
	q.ID = s.lastID
	p := &s.peers[peer]
	p.query, p.askedAt, p.reply = q, now, nil
	s.asks = append(s.asks, Ask{peer, q})
}

func (s *sources) takeAsks() (asks []Ask) {
	asks, s.asks = s.asks, nil
	return asks
}

// collect closes p's query if it is answered or overdue. The body is empty if nothing came.
func (p *source) collect(now time.Time) (q Query, body []byte, closed bool) {
	switch {
	case p.query.ID == 0:
		return q, nil, false
	case p.reply != nil:
		body = p.reply.Body
	case now.Sub(p.askedAt) < p.patience:
		return q, nil, false
	default: // if it is alive, it will renew its offer
		p.patience, p.offers = min(2*p.patience, maxPatience), 0
	}
	q, p.query, p.reply = p.query, Query{}, nil
	return q, body, true
}

// served notes a sound reply of got bytes, where wanted would have been a whole one.
func (p *source) served(got, wanted int) {
	p.cost = max(p.took, time.Millisecond) * time.Duration(max(wanted/got, 1))
	p.cost, p.patience = min(p.cost, maxPatience), min(max(firstPatience, 4*p.took), maxPatience)
}

// failed ranks p after every peer that serves, and after those that have failed less often.
func (p *source) failed(now time.Time) { p.cost, p.failedAt = max(p.cost, maxPatience)+p.patience, now }
