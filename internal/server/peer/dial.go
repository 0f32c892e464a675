package peer

import (
	"context"
	"crypto/tls"
	"slices"
	"time"
)

// TCP doubles its waits while packets are lost, so a connection or a dial that sat through a
// partition may sleep for long after the heal. Fresh attempts therefore overlap. Most are given up
// soon, which bounds their number, and a few are patient enough for a slow link.
const (
	overlapTicks   = 2 // between attempts while an earlier one is unanswered
	refusedTicks   = 10
	patientTicks   = 20 // between patient attempts
	hastyTimeout   = time.Second
	patientTimeout = 10 * time.Second // also the longest that any handshake may take
)

// target is a place at which a peer is expected.
type target struct {
	pair
	endpoint string
}

// dialer calls a target for as long as some route wants it.
type dialer struct {
	net *Network
	target
	certificate *tls.Certificate
	ctx         context.Context
	stop        context.CancelFunc

	wanted    int // the last tick at which a route had no sound link
	attempts  int // running
	nextAt    int // the first tick for the next attempt
	patientAt int // and for the next patient one
	reached   instance
	err       error // of the last attempt
}

// connect works towards the links that the route lacks.
func (r *route) connect() {
	n, live := r.group.net, r.queues[Live].link
	if n.ctx.Err() != nil {
		return
	}
	if bulk := &r.queues[Bulk]; live != nil && bulk.link == nil && len(bulk.messages) > 0 {
		live.openBulk()
	}
	if r.endpoint == "" || live != nil && !live.suspect() {
		return
	}
	t := target{r.pair, r.endpoint}
	d := n.dialers[t]
	if d == nil {
		d = &dialer{net: n, target: t, certificate: r.group.certificate}
		d.ctx, d.stop = context.WithCancel(n.ctx)
		n.dialers[t] = d
	}
	if d.wanted = n.now; n.now >= d.nextAt && !d.linked() {
		d.attempt()
	}
}

// linked reports whether a sound link leads to the host that last answered, whoever dialled it.
func (d *dialer) linked() bool {
	return slices.ContainsFunc(d.net.links[d.pair], func(l *link) bool {
		return l.lane == Live && l.instance == d.reached && !l.suspect()
	})
}

func (d *dialer) attempt() {
	n, began, timeout := d.net, d.net.now, hastyTimeout
	spare := d.attempts > 0
	if spare && n.spareDials == 0 {
		return
	} else if spare {
		n.spareDials--
	}
	if !spare || n.now >= d.patientAt {
		timeout, d.patientAt = patientTimeout, n.now+patientTicks
	}
	d.attempts, d.nextAt = d.attempts+1, n.now+overlapTicks
	n.running.Go(func() {
		l, err := n.call(d.ctx, timeout, d.target, d.certificate, Live)
		n.mu.Lock()
		defer n.mu.Unlock()
		d.finish(l, err, n.now-began)
	})
}

func (d *dialer) finish(l *link, err error, took int) {
	d.attempts, d.err = d.attempts-1, err
	if d.attempts == 0 {
		d.nextAt = min(d.nextAt, d.net.now+1)
	} else {
		d.net.spareDials++
	}
	if err != nil {
		if isRefusal(err) {
			d.nextAt = d.net.now + refusedTicks
		}
		return
	}
	// The other side uses a link only once it is started here, so a needless one disturbs nobody.
	if d.reached = l.instance; d.linked() {
		_ = l.socket.Close()
		return
	}
	l.start()
	l.heardAt += took / 2 // the first frame needs a round trip, and the handshake took at least two
}

// openBulk gets a bulk link to the same host as this live one. The side that dialled this one
// dials it, because that way is known to work.
func (l *link) openBulk() {
	n := l.net
	if l.diallingBulk || n.now < l.bulkAt || slices.ContainsFunc(n.links[l.pair], func(other *link) bool {
		return other.lane == Bulk && other.instance == l.instance
	}) {
		return
	}
	l.bulkAt = n.now + overlapTicks
	if l.endpoint == "" {
		if len(l.control) < maxWrite { // the other side may have stopped reading
			l.say(header{kind: dialBulkFrame}, nil)
		}
		return
	}
	l.diallingBulk = true
	certificate := n.routes[l.pair][0].group.certificate
	n.running.Go(func() {
		bulk, err := n.call(n.ctx, patientTimeout, target{l.pair, l.endpoint}, certificate, Bulk)
		n.mu.Lock()
		defer n.mu.Unlock()
		if l.diallingBulk = false; err == nil {
			bulk.start()
		}
	})
}
