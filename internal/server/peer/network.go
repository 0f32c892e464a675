// Package peer carries messages between the signers of a group.
//
// A process calls [Listen] once, and [Network.Join] for each group that it serves. Delivery is
// best effort: messages of one group and lane arrive whole and in order while a link lasts, and
// may be lost when it breaks or a queue is full. [Handler.Connected] says when to make up for that.
//
// A link is one TCP connection under mutual TLS 1.3, between two identity keys on two hosts. All
// groups that those keys share there use it, in both directions. Either side may dial, so it is
// enough that one knows the other's address. Each side offers the fingerprints of its charters,
// and a group talks only over a link on which both offered the same one.
//
// Read group.go for the queues, link.go for how groups find links, frames.go for the bytes,
// and dial.go and handshake.go for how links come about.
package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/openfiles"
	"quorate/internal/identity/tlsid"
)

// Time is counted in ticks, so a host that was itself stalled doesn't blame its peers.
const (
	tick = 100 * time.Millisecond

	heartbeatTicks = 3   // a link that has sent nothing for this long sends a heartbeat
	suspectTicks   = 8   // a link this silent is kept, but a replacement is dialled beside it
	deadTicks      = 50  // a link this silent is closed
	idleTicks      = 300 // a bulk link without messages for this long is closed
	reportTicks    = 20  // a problem is logged once it has lasted this long, since peers start unevenly
)

type key [ed25519.PublicKeySize]byte

// pair names the two ends of a link. An operator may use its key on many hosts, so a pair can have
// links to several of them.
type pair struct{ local, remote key }

// instance tells one run of one host from all others.
type instance [16]byte

// Network is a process's port, and its links to other hosts.
//
// One mutex guards all that changes in it and in its groups, routes, links and dialers. It is never
// held during network I/O or a call to a [Handler].
type Network struct {
	listener *openfiles.Listener
	log      *slog.Logger
	version  uint32
	instance instance
	keys     tlsid.Keyring
	server   *tls.Config
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	pulse    pulse
	hosts    openfiles.Hosts

	mu         sync.Mutex
	now        int    // in ticks
	joined     uint32 // groups so far
	routes     map[pair][]*route
	links      map[pair][]*link // oldest first
	dialers    map[target]*dialer
	spareDials int // how many more attempts may overlap an earlier one to their target
}

// Listen opens the port that all groups of the process share. The log may be nil.
func Listen(addr string, log *slog.Logger) (*Network, error) {
	return listen(addr, log, protocolVersion)
}

func listen(addr string, log *slog.Logger, version uint32) (*Network, error) {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	shares := openfiles.ForPeers(openfiles.Limit())
	n := &Network{
		listener: openfiles.Listen(listener, openfiles.Room{Strangers: shares.Handshakes}, log),
		log:      log, version: version, spareDials: shares.SpareDials,
		routes: map[pair][]*route{}, links: map[pair][]*link{}, dialers: map[target]*dialer{},
	}
	_, _ = rand.Read(n.instance[:]) // it never fails
	n.server = n.keys.Server()
	n.server.ClientAuth = tls.RequireAnyClientCert
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.pulse.beat(time.Now())
	n.running.Go(n.acceptAll)
	n.running.Go(n.keepTime)
	return n, nil
}

// Addr returns the address of the port.
func (n *Network) Addr() string { return n.listener.Addr().String() }

// Hosts follows the addresses at the ends of the links.
func (n *Network) Hosts() *openfiles.Hosts { return &n.hosts }

// Close ends all links, and returns once no handler is being called.
func (n *Network) Close() error {
	n.mu.Lock()
	n.stop()
	for _, links := range n.links {
		for _, l := range slices.Clone(links) {
			l.close(nil)
		}
	}
	n.mu.Unlock()
	err := n.listener.Close()
	n.running.Wait()
	return err
}

func (n *Network) acceptAll() {
	for n.ctx.Err() == nil {
		conn, err := n.listener.Accept()
		if err != nil {
			if n.ctx.Err() == nil {
				n.log.Warn("can't accept a peer's connection", "error", err)
				time.Sleep(5 * tick) // most likely out of file descriptors
			}
			continue
		}
		n.running.Go(func() { n.accept(conn) })
	}
}

func (n *Network) accept(conn net.Conn) {
	l, err := n.answer(conn)
	if err != nil {
		// The side that dials reports the reason. Here anyone could fill the log.
		n.log.Debug("turned a connection away", "from", conn.RemoteAddr(), "error", err)
		_ = conn.Close()
		return
	}
	openfiles.Release(conn) // start bounds the links of a pair
	n.mu.Lock()
	defer n.mu.Unlock()
	l.start()
}

func (n *Network) keepTime() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			n.pulse.beat(time.Now())
			n.tick()
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Network) tick() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.now++
	for _, links := range n.links {
		for _, l := range slices.Backward(links) { // a link may remove itself
			l.tick()
		}
	}
	for _, routes := range n.routes {
		for _, r := range routes {
			r.connect()
			r.report()
			r.announce()
		}
	}
	for t, d := range n.dialers {
		if d.wanted < n.now {
			d.stop()
			delete(n.dialers, t)
		}
	}
}

// without removes an item in place.
func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

// unlist removes an item from a pair's list, and the list once it is empty.
func unlist[T comparable](lists map[pair][]T, p pair, item T) {
	if lists[p] = without(lists[p], item); len(lists[p]) == 0 {
		delete(lists, p)
	}
}
