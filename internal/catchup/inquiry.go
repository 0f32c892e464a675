package catchup

import (
	"crypto/sha256"
	"time"

	"quorate/internal/order"
)

const (
	firstPatience = 500 * time.Millisecond
	maxPatience   = 8 * time.Second
	maxTimeouts   = 6
)

// Ask is a query for one peer.
type Ask struct {
	Peer  int
	Query Query
}

// Outcome is how an inquiry stands.
type Outcome uint8

// The outcomes.
const (
	Pending     Outcome = iota
	Vouched             // Body holds the chunk
	Unavailable         // some peers lack the chunk, and the others didn't agree on it
	Unanswered          // too few peers answered
)

// Inquirer fetches one chunk at a time. It troubles as few peers as it can, and keeps to those
// that served the last chunk.
type Inquirer struct {
	vouchers int
	id       uint64
	trusted  order.Set // who vouched for the last chunk
	server   int       // who was last asked for a body
	patience time.Duration

	query     Query
	peers     order.Set // who may have the chunk
	asked     order.Set
	bodyAsked order.Set
	lacking   order.Set
	answered  order.Set
	replies   []Reply // by peer
	timeouts  int
	deadline  time.Time
	outcome   Outcome
	body      []byte
	out       []Ask
}

// NewInquirer returns an Inquirer for signer self that believes what vouchers peers agree on.
// Its query ids count up from seed, which should differ at every start.
func NewInquirer(self, size, vouchers int, seed uint64) *Inquirer {
	return &Inquirer{vouchers: vouchers, id: seed, server: self, patience: firstPatience, replies: make([]Reply, size)}
}

// Start drops any earlier inquiry and begins one among peers, which must hold at least vouchers.
func (n *Inquirer) Start(now time.Time, q Query, peers order.Set) {
	n.id++
	q.ID = n.id
	n.query, n.peers, n.outcome, n.body, n.timeouts = q, peers, Pending, nil, 0
	n.asked, n.bodyAsked, n.lacking, n.answered, n.out = 0, 0, 0, 0, nil
	clear(n.replies)
	n.deadline = now.Add(n.patience)

	if known := n.trusted & peers; !known.Has(n.server) {
		n.server = either(known, peers).After(n.server)
	}
	n.ask(n.server, true)
	for n.asked.Len() < n.vouchers {
		n.ask(either(n.trusted&peers&^n.asked, peers&^n.asked).After(n.server), false)
	}
}

func either(preferred, rest order.Set) order.Set {
	if preferred != 0 {
		return preferred
	}
	return rest
}

func (n *Inquirer) ask(peer int, body bool) {
	q := n.query
	if q.WantBody = body; body {
		n.server, n.bodyAsked = peer, n.bodyAsked.With(peer)
	}
	n.asked = n.asked.With(peer)
	n.out = append(n.out, Ask{Peer: peer, Query: q})
}

// Receive takes a peer's reply.
func (n *Inquirer) Receive(from int, p Reply) {
	if p.ID != n.id || n.outcome != Pending || !n.asked.Has(from) {
		return
	}
	if !p.Have {
		n.lacking = n.lacking.With(from)
	} else if len(p.Body) > 0 {
		p.Hash = sha256.Sum256(p.Body)
	}
	n.answered, n.replies[from] = n.answered.With(from), p

	agreed, body := n.agreed()
	switch {
	case body != nil:
		n.outcome, n.body, n.trusted = Vouched, body, agreed
		n.patience = max(firstPatience, n.patience*7/8)
	case (n.peers &^ n.lacking).Len() < n.vouchers:
		n.giveUp()
	case n.answered != n.asked && p.Have:
	case agreed&^n.bodyAsked != 0: // the hash is known, but not the bytes
		n.ask((agreed &^ n.bodyAsked).After(n.server), true)
	case n.asked != n.peers:
		n.askTheRest()
	case n.answered == n.peers && agreed == 0:
		n.giveUp()
	}
}

// agreed returns enough peers that name one hash, if there are such, and its bytes if they came.
func (n *Inquirer) agreed() (order.Set, []byte) {
	holders := n.answered &^ n.lacking
	for a := range holders.All() {
		var same order.Set
		var body []byte
		for b := range holders.All() {
			if p := n.replies[b]; p.Hash == n.replies[a].Hash {
				if same = same.With(b); len(p.Body) > 0 {
					body = p.Body
				}
			}
		}
		if same.Len() >= n.vouchers {
			return same, body
		}
	}
	return 0, nil
}

func (n *Inquirer) askTheRest() {
	for peer := range (n.peers &^ n.asked).All() {
		n.ask(peer, false)
	}
}

func (n *Inquirer) giveUp() {
	if n.outcome = Unanswered; n.lacking != 0 {
		n.outcome = Unavailable
	}
	n.trusted = 0
}

// Advance returns the queries to send, how the inquiry stands, and when to call again.
func (n *Inquirer) Advance(now time.Time) ([]Ask, Outcome, time.Time) {
	if n.outcome == Pending && !now.Before(n.deadline) {
		n.retry(now)
	}
	out := n.out
	n.out = nil
	return out, n.outcome, n.deadline
}

// retry asks everyone who is silent, and the next peer in turn for the bytes.
func (n *Inquirer) retry(now time.Time) {
	holders := n.answered &^ n.lacking
	if n.answered != 0 {
		n.timeouts++
	}
	if n.timeouts > maxTimeouts || n.timeouts > 1 && n.lacking != 0 && holders.Len() < n.vouchers {
		n.giveUp()
		return
	}
	// Only slow bytes call for more patience. If an outage did too, its end would go unnoticed.
	agreed, _ := n.agreed()
	if agreed != 0 {
		n.patience = min(n.patience*3/2, maxPatience)
	}
	n.deadline = now.Add(n.patience)
	n.ask(either(agreed, either(holders, n.peers)).After(n.server), true)
	for peer := range (n.peers &^ n.answered).Without(n.server).All() {
		n.ask(peer, false)
	}
}

// Body returns the chunk of an inquiry that ended as Vouched.
func (n *Inquirer) Body() []byte { return n.body }
