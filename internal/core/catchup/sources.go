package catchup

import (
	"cmp"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

const (
	firstPatience = time.Second
	// Past blindPatience it grows only when a reply comes late. If replies are lost, a longer wait
	// would outlast that fault.
	blindPatience = 2 * time.Second
	maxPatience   = 16 * time.Second
	// A peer is left alone for failureRest after it has failed, and for lieRest if that was by a false
	// chunk, which is dear to check.
	failureRest = 250 * time.Millisecond
	lieRest     = 2 * time.Second
)

// Config is what both sides need to know.
type Config struct {
	Group     *order.Group
	Verifier  *receipt.Verifier
	First     *StateProof // of the state with which the era began, if an earlier era's members have signed one
	ChunkSize int
	// CheckpointEpochs is about how far past a chunk an honest peer's certificate lies. One that lies much
	// further is of less use: the asker's checkpoints stay in memory until it has replayed that far.
	CheckpointEpochs int
	// Speeds, if set, has a zero for each peer. All that are made with it learn from each other's replies.
	Speeds []Speed
}

// Ask is a query for one peer.
type Ask struct {
	Peer  int
	Query Query
}

// sources keeps track of the peers as servers. Each has at most one query open.
//
// A peer keeps its rank only while it gives whole chunks. All others take turns, however they failed,
// so no trickle from a liar outranks an honest peer that was once out of reach.
type sources struct {
	peers  []source
	lastID uint64
	asks   []Ask
}

type source struct {
	offers   uint64 // it says that it can prove every epoch before this one
	speed    *Speed
	cost     time.Duration // what a MiB of its last whole chunk took; 0 if it is untried
	patience time.Duration
	doubled  time.Duration // the patience, had every query that was given up doubled it
	restEnds time.Time     // zero unless it has failed since that chunk

	query   Query // its ID is 0 if none is open
	askedAt time.Time
	owed    int // the most bytes that it should bring
	reply   *Reply
	took    time.Duration

	overdue   uint64    // the ID of its first query that was given up, or 0
	overdueAt time.Time // when that was asked
}

// newSources counts its ids up from seed, which must differ at every start.
func newSources(cfg Config, seed uint64) sources {
	s := sources{peers: make([]source, len(cfg.Group.Keys)), lastID: seed}
	if cfg.Speeds == nil {
		cfg.Speeds = make([]Speed, len(s.peers))
	}
	for i := range s.peers {
		s.peers[i] = source{speed: &cfg.Speeds[i], patience: firstPatience, doubled: firstPatience}
	}
	return s
}

// Offer notes that a peer says it can prove every epoch before next.
func (s *sources) Offer(peer int, next uint64) { s.peers[peer].offers = next }

// Receive takes a peer's reply, if it answers an open query.
func (s *sources) Receive(now time.Time, peer int, reply Reply) {
	switch p := &s.peers[peer]; {
	case p.query.ID != 0 && p.query.ID == reply.ID:
		if p.reply == nil {
			p.reply, p.took, p.overdue = &reply, now.Sub(p.askedAt), 0
			p.speed.measure(len(reply.Body), p.took)
		}
	case p.overdue != 0 && reply.ID-p.overdue <= s.lastID-p.overdue:
		p.patience = min(2*p.patience, p.doubled)
		if reply.ID == p.overdue {
			p.speed.measure(len(reply.Body), now.Sub(p.overdueAt))
		}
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

// best returns the first in rank that is free and offers an epoch from next on.
func (s *sources) best(now time.Time, next uint64) (best int, ok bool) {
	for i := range s.peers {
		p := &s.peers[i]
		if p.offers > next && p.query.ID == 0 && !now.Before(p.restEnds) && (!ok || p.outranks(&s.peers[best])) {
			best, ok = i, true
		}
	}
	return best, ok
}

func (p *source) outranks(other *source) bool {
	return cmp.Or(p.restEnds.Compare(other.restEnds), cmp.Compare(p.cost, other.cost)) < 0
}

// ask opens a query whose reply should have at most owed bytes, and returns its id.
func (s *sources) ask(now time.Time, peer int, q Query, owed int) uint64 {
	s.lastID = max(s.lastID+1, 1)
	q.ID = s.lastID
	p := &s.peers[peer]
	invariant.Assert(p.query.ID == 0, "a peer has at most one query open")
	p.query, p.askedAt, p.owed, p.reply = q, now, owed, nil
	s.asks = append(s.asks, Ask{peer, q})
	return q.ID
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
	case now.Sub(p.askedAt) < p.wait():
		return q, nil, false
	default: // if it is alive, it will renew its offer
		p.doubled = min(2*p.doubled, maxPatience)
		if p.patience, p.offers = max(p.patience, blindPatience), 0; p.overdue == 0 {
			p.overdue, p.overdueAt = p.query.ID, p.askedAt
		}
	}
	q, p.query, p.reply = p.query, Query{}, nil
	return q, body, true
}

// wait returns how long the open query may take. The first offer is small, and is how a copy finds out that a
// peer has died since it last spoke. Nothing waits for the later ones.
func (p *source) wait() time.Duration {
	if p.query.Subject == Offer && p.query.Epoch == 0 {
		return p.patience / 4
	}
	return min(max(p.patience, 4*p.speed.timeFor(p.owed)), maxPatience)
}

// served notes a whole chunk of the given size.
func (p *source) served(bytes int) {
	p.cost, p.restEnds = max(p.took, time.Millisecond)<<20/time.Duration(max(bytes, 1)), time.Time{}
	p.patience = min(max(firstPatience, 4*p.took), maxPatience)
	p.doubled = p.patience
}

// failed sends p to the back of the queue.
func (p *source) failed(now time.Time, rest time.Duration) { p.restEnds = now.Add(rest) }
