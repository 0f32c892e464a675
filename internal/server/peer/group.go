package peer

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/identity/charter"
)

// Lane keeps large transfers from delaying rounds: each lane has its own connections.
type Lane uint8

// The lanes.
const (
	Live Lane = iota // always connected
	Bulk             // for catching up; connected on demand
	lanes
)

// MaxMessage returns the size in bytes of the largest message that the lane carries.
func (l Lane) MaxMessage() int { return [lanes]int{1 << 20, 8 << 20}[l] }

// maxQueue returns how many bytes one group may have waiting for one peer.
func (l Lane) maxQueue() int { return [lanes]int{8 << 20, 32 << 20}[l] }

// queueOverhead is charged for each waiting message, so that tiny ones are bounded too.
const queueOverhead = 64

// restsInBacklog allows for a round trip on crowded links, at twice its length.
const restsInBacklog = 4

// Handler receives a group's messages. Its methods are called concurrently, on goroutines that
// other groups share, so they must not block for long. Calls may begin before Join returns, and
// one that has begun may outlast Leave.
type Handler interface {
	// Receive delivers a message from an authenticated member, and may keep it.
	Receive(from int, lane Lane, msg []byte)
	// Connected says that the member can be reached, and that earlier messages may have been lost.
	Connected(member int)
}

// PeerState describes the connection to one member.
type PeerState struct {
	Connected      bool
	Heard          bool   // it is connected, and has not gone silent
	Problem        string // why it is not connected, or that it has gone silent
	Sent, Received uint64 // bytes of messages
}

// Group is one signer's connection to the other members. It is safe for concurrent use.
type Group struct {
	net         *Network
	channel     uint32 // stands for the group in the frames that this host sends
	charter     *charter.Charter
	committee   *charter.Committee
	certificate *tls.Certificate
	handler     Handler
	changed     chan struct{}
	routes      []*route // by member; nil for the signer itself, and after Leave
}

// route leads from a group to one member.
type route struct {
	group    *Group
	member   int
	pair     pair
	endpoint string
	queues   [lanes]queue

	sent, received uint64
	connectedAt    int    // the last tick with a live link
	wasHeard       bool   // at the last tick
	reported       string // the refusal last logged
}

// queue holds what waits to be sent on one route and lane.
type queue struct {
	route    *route
	link     *link // nil while there is none
	messages [][]byte
	offset   int  // how much of the first message link has taken
	size     int  // in bytes, with overhead
	listed   bool // in link.ready
	servedAt int  // the tick of its last turn
}

// Join connects a signer to the other members of a committee. The endpoints are their addresses, in
// the charter's order. A member whose endpoint is empty or out of date can still dial in.
func (n *Network) Join(committee *charter.Committee, identity ed25519.PrivateKey, endpoints []string, h Handler) (*Group, error) {
	certificate := n.keys.Add(identity)
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.join(committee, identity, certificate, endpoints, h)
}

// Rejoin is [Group.Leave] and then [Network.Join], but it keeps the links to the members that stay. The old handler gets
// whatever a former member has sent.
func (g *Group) Rejoin(committee *charter.Committee, identity ed25519.PrivateKey, endpoints []string, h Handler) (*Group, error) {
	n := g.net
	certificate := n.keys.Add(identity)
	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.closeUnused(g.withdraw())
	return n.join(committee, identity, certificate, endpoints, h)
}

func (n *Network) join(committee *charter.Committee, identity ed25519.PrivateKey, certificate *tls.Certificate, endpoints []string, h Handler) (*Group, error) {
	c, public := committee.Charter, identity.Public().(ed25519.PublicKey)
	self, ok := committee.Member(public)
	if !ok {
		return nil, errors.New("the identity key is not in the charter")
	}
	if len(endpoints) != c.Size() {
		return nil, fmt.Errorf("%d peer endpoints for %d members", len(endpoints), c.Size())
	}
	g := &Group{net: n, charter: c, committee: committee, certificate: certificate, handler: h, routes: make([]*route, c.Size())}
	g.changed = make(chan struct{}, 1)
	for i, member := range committee.Members() {
		if i == self {
			continue
		}
		r := &route{group: g, member: i, pair: pair{key(public), key(member.Identity)}, endpoint: endpoints[i], connectedAt: n.now}
		r.queues = [lanes]queue{{route: r}, {route: r}}
		if g.routes[i] = r; n.route(r.pair, c.Fingerprint()) != nil {
			return nil, fmt.Errorf("this process already serves %s as %s", c.Address(), committee.Card(self).Name)
		}
	}
	n.joined++
	g.channel = n.joined
	g.each(func(r *route) {
		n.routes[r.pair] = append(n.routes[r.pair], r)
		for _, l := range n.links[r.pair] {
			l.offer(r)
		}
		r.connect()
	})
	return g, nil
}

func (n *Network) route(p pair, fingerprint [32]byte) *route {
	for _, r := range n.routes[p] {
		if r.group.charter.Fingerprint() == fingerprint {
			return r
		}
	}
	return nil
}

func (g *Group) each(visit func(*route)) {
	for _, r := range g.routes {
		if r != nil {
			visit(r)
		}
	}
}

// Send queues messages for a member, and never blocks. It drops them all if the member is not
// connected, and those that don't fit if the queue is full. The messages must not be changed
// afterwards. One above the lane's limit is a bug in the caller, and panics.
func (g *Group) Send(to int, lane Lane, msgs ...[]byte) {
	g.net.mu.Lock()
	defer g.net.mu.Unlock()
	r := g.routes[to]
	if r == nil || r.queues[Live].link == nil {
		return
	}
	q := &r.queues[lane]
	for _, msg := range msgs {
		if len(msg) > lane.MaxMessage() {
			panic(fmt.Sprintf("peer: a message of %d bytes is above the lane's limit of %d", len(msg), lane.MaxMessage()))
		}
		if q.size+len(msg)+queueOverhead > lane.maxQueue() {
			break
		}
		q.messages, q.size = append(q.messages, msg), q.size+len(msg)+queueOverhead
	}
	if q.link == nil {
		r.connect()
	}
	q.list()
}

// Queued reports whether messages for a member wait for their turn on a lane.
func (g *Group) Queued(to int, lane Lane) bool {
	g.net.mu.Lock()
	defer g.net.mu.Unlock()
	r := g.routes[to]
	return r != nil && r.queues[lane].size > 0
}

// Peers returns the state of each member, in the charter's order. The signer's own is zero.
func (g *Group) Peers() []PeerState {
	g.net.mu.Lock()
	defer g.net.mu.Unlock()
	states := make([]PeerState, len(g.routes))
	g.each(func(r *route) {
		problem, _ := r.problem()
		states[r.member] = PeerState{r.queues[Live].link != nil, r.heard(), problem, r.sent, r.received}
	})
	return states
}

// Backlog returns about how long messages may be waiting because this process is busy: unread, or gathered
// on a crowded link. It is so for more members than may lie, so those can't raise it with their own links.
func (g *Group) Backlog(now time.Time) time.Duration {
	g.net.mu.Lock()
	defer g.net.mu.Unlock()
	waits := make([]time.Duration, len(g.routes), charter.MaxSize)
	g.each(func(r *route) {
		for lane := range lanes {
			if l := r.queues[lane].link; l != nil {
				waits[r.member] = max(waits[r.member], l.socket.busyFor(now)+restsInBacklog*l.rest())
			}
		}
	})
	slices.Sort(waits)
	return waits[len(waits)-g.charter.WeakQuorum()]
}

// Changed gets a value within a tick of any change to a member's [PeerState.Heard].
func (g *Group) Changed() <-chan struct{} { return g.changed }

func (r *route) heard() bool { return r.queues[Live].link != nil && !r.queues[Live].link.suspect() }

func (r *route) announce() {
	if r.heard() == r.wasHeard {
		return
	}
	r.wasHeard = !r.wasHeard
	select {
	case r.group.changed <- struct{}{}:
	default:
	}
}

// SetEndpoints replaces the members' addresses. Links that work are kept.
func (g *Group) SetEndpoints(endpoints []string) {
	g.net.mu.Lock()
	defer g.net.mu.Unlock()
	g.each(func(r *route) {
		if r.member < len(endpoints) {
			r.endpoint = endpoints[r.member]
			r.connect()
		}
	})
}

// Leave disconnects the group, and drops what it has queued. Other groups are not disturbed.
func (g *Group) Leave() {
	g.net.mu.Lock()
	defer g.net.mu.Unlock()
	g.net.closeUnused(g.withdraw())
}

// withdraw takes the group off its links, and returns their pairs.
func (g *Group) withdraw() (pairs []pair) {
	g.each(func(r *route) {
		unlist(g.net.routes, r.pair, r)
		for _, l := range g.net.links[r.pair] {
			l.withdraw(r)
		}
		pairs = append(pairs, r.pair)
	})
	clear(g.routes)
	return pairs
}

// closeUnused closes the links of those pairs that serve no group.
func (n *Network) closeUnused(pairs []pair) {
	for _, p := range pairs {
		if len(n.routes[p]) > 0 {
			continue
		}
		for _, l := range slices.Clone(n.links[p]) {
			l.close(nil)
		}
	}
}

// choose points each lane at the newest link that both sides have offered the group on.
func (r *route) choose() {
	var newest [lanes]*link
	for lane := range lanes {
		for _, l := range r.group.net.links[r.pair] {
			sameHost := lane == Live || newest[Live] != nil && l.instance == newest[Live].instance
			if o := l.byCharter[r.group.charter.Fingerprint()]; l.lane == lane && sameHost && o != nil && o.route == r {
				newest[lane] = l
			}
		}
	}
	for lane, l := range newest {
		q := &r.queues[lane]
		if newest[Live] == nil {
			q.messages, q.size = nil, 0
		}
		if q.link == l {
			continue
		}
		if q.link != nil {
			q.link.ready, q.link.greet = without(q.link.ready, q), without(q.link.greet, r)
		}
		q.link, q.offset, q.listed = l, 0, false
		if q.list(); l != nil && l.lane == Live {
			l.greet = append(l.greet, r)
			l.wake.Signal()
		}
	}
}

// list gives the queue a turn on its link, if it has something to send.
func (q *queue) list() {
	if q.link != nil && !q.listed && len(q.messages) > 0 {
		q.link.ready, q.listed = append(q.link.ready, q), true
		q.link.wake.Signal()
	}
}

// problem says what is wrong with the route, and whether the peer was reached and would not talk.
func (r *route) problem() (text string, refused bool) {
	if l := r.queues[Live].link; l != nil {
		if l.suspect() {
			return "it has gone silent", false
		}
		return "", false
	}
	n, ours := r.group.net, r.group.charter.Fingerprint()
	for _, l := range n.links[r.pair] {
		for _, o := range l.offers {
			if o.address == r.group.charter.Address() && o.fingerprint != ours {
				return fmt.Sprintf("its charter differs: its fingerprint is %x, and ours is %x", o.fingerprint, ours), true
			}
		}
	}
	switch d := n.dialers[target{r.pair, r.endpoint}]; {
	case r.endpoint == "":
		return "its address is not known, and it has not dialled in", false
	case d == nil:
		return "connecting", false
	case d.linked():
		return fmt.Sprintf("it answers at %s, but is still starting, or is not serving the charter with fingerprint %x", r.endpoint, ours), true
	case d.err != nil:
		return d.err.Error(), isRefusal(d.err)
	}
	return "no answer yet from " + r.endpoint, false
}

// report logs a refusal once. It looks every reportTicks, for as long as the route is down.
func (r *route) report() {
	n := r.group.net
	if r.queues[Live].link != nil {
		r.connectedAt, r.reported = n.now, ""
		return
	}
	if (n.now-r.connectedAt)%reportTicks != 0 {
		return
	}
	if problem, refused := r.problem(); refused && problem != r.reported {
		r.reported = problem
		n.log.Warn("can't talk to a peer", "treasury", r.group.charter.Address(), "peer", r.name(), "reason", problem)
	}
}

func (r *route) name() string { return r.group.committee.Card(r.member).Name }
