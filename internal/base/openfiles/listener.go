package openfiles

import (
	"container/list"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/sched"
)

// Listener is a TCP listener that keeps its connections within a [Room]. To turn newcomers
// away would let idle connections lock everyone out. So it drops another instead, unless they come faster than it can.
//
// A connection is a stranger until [Trust] is called for it. Strangers displace only strangers.
// Among the known, an idle connection goes before any that has a call in progress.
type Listener struct {
	net.Listener
	log *slog.Logger

	mu                           sync.Mutex // guards the rest, and each connection's place
	room                         Room
	strangers, bulky, idle, busy crowd
	reserved                     crowd // strangers from the hosts, whom no newcomer displaces
	hosts                        *Hosts
	familiar                     map[netip.Addr]bool // calls from these have proved a key
	warnedAt                     time.Time
}

// conn is an accepted connection. It is in a crowd until it is closed or released.
type conn struct {
	*sched.TCPConn
	listener *Listener
	source   int
	address  netip.Addr
	familiar bool // its address was, when it came
	accepted time.Time
	crowd    *crowd
	place    *list.Element
	longHead int64
	head     atomic.Int64 // bytes read of the next call's head
	engaged  atomic.Bool  // in a handshake or a call
}

// Listen wraps a TCP listener. TLS goes on top of the result.
func Listen(tcp net.Listener, room Room, log *slog.Logger) *Listener {
	return &Listener{Listener: tcp, room: room, log: log, familiar: map[netip.Addr]bool{}}
}

// Accept returns the next connection, once it has made room for it.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := l.newConn(accepted)
		kept, decided := l.admit(c)
		for ; !decided; kept, decided = l.admit(c) {
			time.Sleep(time.Millisecond)
		}
		if kept {
			return c, nil
		}
	}
}

func (l *Listener) newConn(accepted net.Conn) *conn {
	from := accepted.RemoteAddr().(*net.TCPAddr)
	return &conn{TCPConn: sched.NewTCPConn(accepted.(*net.TCPConn)), listener: l, source: sourceOf(from), address: from.AddrPort().Addr()}
}

// admit keeps a newcomer or closes it, unless it must wait.
func (l *Listener) admit(c *conn) (kept, decided bool) {
	l.mu.Lock()
	c.accepted, c.familiar, c.longHead = time.Now(), l.familiar[c.address], l.room.longHead()
	if l.reserves(c) {
		l.reserved.add(c)
		l.trimAndUnlock()
		return true, true
	}
	var dropped []*conn
	if l.strangers.size >= l.strangerRoom() {
		victim := l.wayFor(c)
		if victim == nil {
			l.mu.Unlock()
			return false, false
		}
		victim.leave()
		dropped = append(dropped, victim)
	}
	if kept = !slices.Contains(dropped, c); kept {
		l.strangers.add(c)
	}
	l.trimAndUnlock(dropped...)
	return kept, true
}

// Resize changes the room, and drops the connections that no longer fit.
func (l *Listener) Resize(room Room) {
	l.mu.Lock()
	l.room = room
	l.trimAndUnlock()
}

// trimAndUnlock closes the dropped connections, and what is still beyond the room. Closing waits
// for readers, so it is done unlocked.
func (l *Listener) trimAndUnlock(dropped ...*conn) {
	for cr := l.overfull(); cr != nil; cr = l.overfull() {
		victim := cr.next()
		victim.leave()
		dropped = append(dropped, victim)
	}
	warn := len(dropped) > 0 && time.Since(l.warnedAt) > time.Minute
	if warn {
		l.warnedAt = time.Now()
	}
	strangers, known := l.strangers.size+l.reserved.size+l.bulky.size, l.idle.size+l.busy.size
	l.mu.Unlock()

	for _, c := range dropped {
		_ = c.TCPConn.Close()
	}
	if warn {
		l.log.Warn("too many connections; dropping some", "port", l.Addr(), "from", dropped[0].RemoteAddr(), "strangers", strangers, "known", known)
	}
}

// overfull returns the crowd that must lose a connection, or nil.
func (l *Listener) overfull() *crowd {
	switch {
	case l.bulky.size > l.room.bulky():
		return &l.bulky
	case l.strangers.size > l.strangerRoom():
		return &l.strangers
	case l.idle.size+l.busy.size <= l.room.Known:
		return nil
	case l.idle.size > 0:
		return &l.idle
	}
	return &l.busy
}

// Release stops counting a connection that a Listener returned. The caller bounds it from now on.
func Release(accepted net.Conn) {
	c := accepted.(*conn)
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.leave()
}

func (c *conn) Close() error {
	Release(c)
	return c.TCPConn.Close()
}

type connKey struct{}

// Watch lets the handlers of a server that uses a [Listener] call [Trust], and tells the listener
// when their calls end.
func Watch(server *http.Server) {
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, underlying(c))
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle || state == http.StateActive {
			underlying(c).countHead(state)
			underlying(c).engaged.Store(state == http.StateActive)
			underlying(c).rest()
		}
	}
}

func underlying(c net.Conn) *conn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return underlying(wrapper.NetConn())
	}
	return c.(*conn)
}

// rest makes a known connection the last of the idle ones to be dropped.
func (c *conn) rest() {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.crowd == &l.idle || c.crowd == &l.busy {
		c.leave()
		l.idle.add(c)
	}
}

// Trust says that the HTTP call with this context has proved who sent it. Its connection is known
// from now on, and busy until the call ends. It does nothing under a server that is not watched.
func Trust(ctx context.Context) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return
	}
	l := c.listener
	l.mu.Lock()
	l.remember(c)
	if c.crowd != nil {
		c.leave()
		l.busy.add(c)
	}
	l.trimAndUnlock()
}
