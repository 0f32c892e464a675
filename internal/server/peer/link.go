package peer

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
)

const (
	maxOffers = 4096 // groups on one link

	// A pair needs at most a link for each lane of each group. Spare ones cover replacements.
	spareLinks = 4
)

// link is an authenticated connection to another host. It has a goroutine for each direction.
type link struct {
	net      *Network
	socket   *socket
	conn     *tls.Conn // over socket
	pair     pair
	instance instance // the other host
	lane     Lane
	endpoint string // where this side dialled; empty if the other side did
	name     string // the other member's, for the log

	offers    map[uint32]*offer // the other side's, by its channel
	byCharter map[[32]byte]*offer

	wake    sync.Cond // there is work below, or the link has closed
	control []byte    // frames that go ahead of all messages
	ready   []*queue  // served in turn
	greet   []*route  // whose handlers are yet to hear of the link
	closed  bool

	heardAt, sentAt, usedAt int // ticks: the last bytes in, bytes out, and message either way
	bulkAt                  int // the tick before which no bulk link is asked for again
	diallingBulk            bool
	groups, groupsBefore    int // how many have sent in this tick, and in the last
}

// offer is a group that the other side serves.
type offer struct {
	fingerprint [32]byte
	address     string // its treasury, which lets a charter that differs be recognized
	route       *route // nil unless this side serves it too
	partial     []byte // the message being received; only the reading goroutine uses it
}

// start puts a link to use after its handshake.
func (l *link) start() {
	n := l.net
	if n.ctx.Err() != nil || len(n.routes[l.pair]) == 0 {
		_ = l.socket.Close()
		return
	}
	l.name, l.wake.L = n.routes[l.pair][0].name(), &n.mu
	l.offers, l.byCharter = map[uint32]*offer{}, map[[32]byte]*offer{}
	l.heardAt, l.sentAt, l.usedAt = n.now, n.now, n.now

	// When both sides dial at once, they may see the two links in different orders. So only the
	// side with the lower key closes the older. A bulk link shares the fate of its live one.
	decides := bytes.Compare(l.pair.local[:], l.pair.remote[:]) < 0
	for _, old := range slices.Clone(n.links[l.pair]) {
		if old.instance == l.instance && (old.lane == l.lane && decides || old.lane == Bulk && l.lane == Live) {
			old.close(nil)
		}
	}
	if links := n.links[l.pair]; len(links) >= int(lanes)*len(n.routes[l.pair])+spareLinks {
		links[0].close(errors.New("it opened too many links"))
	}
	n.links[l.pair] = append(n.links[l.pair], l)
	n.hosts.Add(l.socket)
	for _, r := range n.routes[l.pair] {
		l.offer(r)
	}
	if l.lane == Live && l.alone() {
		n.log.Info("peer connected", "peer", l.name)
	}
	for _, run := range []func() error{l.readAll, l.writeAll} {
		n.running.Go(func() {
			err := run()
			n.mu.Lock()
			defer n.mu.Unlock()
			l.close(err)
		})
	}
}

// alone reports whether no other live link leads to the same host.
func (l *link) alone() bool {
	return !slices.ContainsFunc(l.net.links[l.pair], func(other *link) bool {
		return other != l && other.lane == Live && other.instance == l.instance
	})
}

// close ends the link. A nil reason means that this side had no more use for it.
func (l *link) close(reason error) {
	if l.closed {
		return
	}
	n := l.net
	l.closed = true
	l.wake.Signal()
	// Not the TLS connection, whose farewell could block; and not here, since it waits for the reader.
	n.running.Go(func() { _ = l.socket.Close() })
	unlist(n.links, l.pair, l)
	n.hosts.Remove(l.socket)
	for _, o := range l.offers {
		if o.route != nil {
			o.route.choose()
		}
	}
	if errors.Is(reason, errProtocol) || reason != nil && l.lane == Live && l.alone() {
		n.log.Warn("peer disconnected", "peer", l.name, "reason", reason)
	}
}

func (l *link) suspect() bool { return l.net.now-l.heardAt >= suspectTicks }

func (l *link) tick() {
	now := l.net.now
	l.groups, l.groupsBefore = 0, l.groups
	if l.socket.heard.Swap(false) {
		l.heardAt = now
	}
	switch {
	case now-l.heardAt >= deadTicks:
		l.close(fmt.Errorf("silent for %v", deadTicks*tick))
	case l.lane == Bulk && now-l.usedAt >= idleTicks:
		l.close(nil)
	case now-l.sentAt >= heartbeatTicks && len(l.control) == 0:
		l.say(header{kind: heartbeatFrame}, nil)
	}
}

// say queues a control frame.
func (l *link) say(h header, body []byte) {
	h.size = uint32(len(body))
	l.control = append(h.append(l.control), body...)
	l.wake.Signal()
}

// offer tells the other side that this one serves the route's group.
func (l *link) offer(r *route) {
	fingerprint := r.group.charter.Fingerprint()
	l.say(header{kind: offerFrame, channel: r.group.channel}, append(fingerprint[:], r.group.charter.Address()...))
	if o := l.byCharter[fingerprint]; o != nil {
		o.route = r
		r.choose()
	}
}

// withdraw undoes offer.
func (l *link) withdraw(r *route) {
	l.say(header{kind: withdrawFrame, channel: r.group.channel}, nil)
	if o := l.byCharter[r.group.charter.Fingerprint()]; o != nil {
		o.route = nil
		r.choose()
	}
}

// obey acts on a control frame from the other side.
func (l *link) obey(h header, body []byte) error {
	l.net.mu.Lock()
	defer l.net.mu.Unlock()
	switch o := l.offers[h.channel]; {
	case l.closed, h.kind == heartbeatFrame:
	case h.kind == dialBulkFrame && l.lane == Live && l.endpoint != "":
		l.openBulk()
	case h.kind == offerFrame && o == nil && len(body) >= len(o.fingerprint) && len(l.offers) < maxOffers:
		o = &offer{fingerprint: [32]byte(body), address: string(body[len(o.fingerprint):])}
		if l.byCharter[o.fingerprint] != nil {
			return fmt.Errorf("%w: it offered a charter twice", errProtocol)
		}
		l.offers[h.channel], l.byCharter[o.fingerprint] = o, o
		if o.route = l.net.route(l.pair, o.fingerprint); o.route != nil {
			o.route.choose()
		}
	case h.kind == withdrawFrame && o != nil:
		delete(l.offers, h.channel)
		if delete(l.byCharter, o.fingerprint); o.route != nil {
			o.route.choose()
		}
	default:
		return fmt.Errorf("%w: unexpected frame of kind %d", errProtocol, h.kind)
	}
	return nil
}
