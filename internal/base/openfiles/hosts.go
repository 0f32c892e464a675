package openfiles

import (
	"net"
	"net/netip"
	"sync"
)

// perHost is how many places are kept for each of the [Hosts]. A command makes few calls at once.
const perHost = 4

// Hosts is the addresses at both ends of a process's links to other members. A port keeps places for them that no
// flood from elsewhere can take, so that an operator can vote from a signer's host. The zero value has none.
type Hosts struct {
	mu    sync.Mutex
	links map[netip.Addr]int
}

// Add takes a link whose other end has proved a member's key.
func (h *Hosts) Add(link net.Conn) { h.count(link, +1) }

// Remove undoes Add.
func (h *Hosts) Remove(link net.Conn) { h.count(link, -1) }

func (h *Hosts) count(link net.Conn, sign int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.links == nil {
		h.links = map[netip.Addr]int{}
	}
	for _, end := range []net.Addr{link.LocalAddr(), link.RemoteAddr()} {
		address := end.(*net.TCPAddr).AddrPort().Addr().Unmap()
		if h.links[address] += sign; h.links[address] == 0 {
			delete(h.links, address)
		}
	}
}

// Has reports whether an address is at an end of a link.
func (h *Hosts) Has(address netip.Addr) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.links[address.Unmap()] > 0
}

// Reserve keeps places for hosts, out of the strangers'.
func (l *Listener) Reserve(hosts *Hosts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hosts = hosts
}

// reserves reports whether a newcomer gets such a place. It is still not known: a proxy may share the host's address.
func (l *Listener) reserves(c *conn) bool {
	free := l.reserved.size < l.room.Strangers/4 && l.reserved.bySource[c.source].Len() < perHost
	return free && l.hosts != nil && l.hosts.Has(c.address)
}

// Reserved reports whether a connection that a [Listener] returned, or a wrapper of one, has such a place.
func Reserved(accepted net.Conn) bool {
	c := underlying(accepted)
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	return c.crowd == &c.listener.reserved
}
