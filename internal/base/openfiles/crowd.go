package openfiles

import (
	"container/list"
	"hash/maphash"
	"net"
	"net/netip"
)

// queues is how many queues the sources of connections are hashed into.
const queues = 256

// crowd is connections that give way to each other. The source with the most loses its oldest, so
// a flood from a few addresses drops only its own.
type crowd struct {
	size     int
	bySource [queues]list.List // of *conn, oldest first
}

func (cr *crowd) add(c *conn) {
	c.crowd, c.place = cr, cr.bySource[c.source].PushBack(c)
	cr.size++
}

// leave takes a connection out of its crowd, if it is in one.
func (c *conn) leave() {
	if c.crowd != nil {
		c.crowd.bySource[c.source].Remove(c.place)
		c.crowd.size--
		c.crowd, c.place = nil, nil
	}
}

// next returns the connection to drop next. The crowd must not be empty.
func (cr *crowd) next() *conn {
	var victim *conn
	most := 0
	for i := range cr.bySource {
		queue := &cr.bySource[i]
		if queue.Len() == 0 || queue.Len() < most {
			continue
		}
		oldest := queue.Front().Value.(*conn)
		if queue.Len() > most || oldest.accepted.Before(victim.accepted) {
			victim, most = oldest, queue.Len()
		}
	}
	return victim
}

// find returns a connection that passes a test, and is the oldest such of its source, or nil.
func (cr *crowd) find(test func(*conn) bool) *conn {
	for i := range cr.bySource {
		for place := cr.bySource[i].Front(); place != nil; place = place.Next() {
			if c := place.Value.(*conn); test(c) {
				return c
			}
		}
	}
	return nil
}

// seed keeps anyone from choosing an address that shares a queue with another's.
var seed = maphash.MakeSeed()

// sourceOf returns the queue of a remote address. One IPv6 host may own a whole /64.
func sourceOf(addr *net.TCPAddr) int {
	ip := addr.AddrPort().Addr().Unmap()
	if ip.Is6() {
		ip = netip.PrefixFrom(ip, 64).Masked().Addr()
	}
	return int(maphash.Comparable(seed, ip) % queues)
}
