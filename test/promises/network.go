package main

import (
	"bytes"
	"cmp"
	"net"
	"slices"
	"sync"
	"time"
)

// A network is a TCP proxy on each link between nodes. A cut direction holds its bytes until the
// heal, as TCP would by sending them again, and tells nobody.
type network struct {
	delay     time.Duration // each way
	byteTime  time.Duration // what a byte takes on each connection, each way
	mu        sync.Mutex
	changed   *sync.Cond
	cuts      [allNodes][allNodes]bool // by sender, then receiver
	listeners []net.Listener

	twins  map[int]string    // their addresses, by node
	second []int             // the nodes on the twins' side; nil: there are no sides
	calls  map[net.Conn]call // open ones
}

// A call is a connection from a node to a member, and the node that it came through to.
type call struct {
	from, to, reached int
}

// A chunk is bytes on their way.
type chunk struct {
	data []byte
	due  time.Time
}

func newNetwork(delay time.Duration, mbits int) *network {
	n := &network{delay: delay, twins: map[int]string{}, calls: map[net.Conn]call{}}
	if mbits > 0 {
		n.byteTime = 8 * time.Microsecond / time.Duration(mbits)
	}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// link returns the address at which from reaches to, which listens at target.
func (n *network) link(from, to int, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go n.connect(from, to, near, target)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) connect(from, to int, near net.Conn, target string) {
	n.mu.Lock()
	reached := n.route(from, to)
	n.calls[near] = call{from, to, reached}
	to, target = reached, cmp.Or(n.twins[reached], target)
	n.mu.Unlock()
	defer func() {
		_ = near.Close()
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.calls, near)
	}()
	if to == nobody {
		return
	}
	n.await(from, to)
	far, err := net.DialTimeout("tcp", target, time.Second)
	if err != nil {
		return
	}
	go n.carry(from, to, near, far)
	<-n.carry(to, from, far, near)
}

const nobody = -1

// route returns the node that answers when from calls the member to.
func (n *network) route(from, to int) int {
	second := slices.Contains(n.second, from)
	switch liar := slices.Index(firstFaces, to); {
	case n.second == nil || to == ledgerNode:
		return to
	case liar >= 0 && second:
		return secondFaces[liar]
	case slices.Contains(allFaces, from) && second != slices.Contains(n.second, to):
		return nobody
	default:
		return to
	}
}

// addTwin puts a node on the second side.
func (n *network) addTwin(node int, address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.twins[node], n.second = address, append(n.second, node)
}

// setSides ends the connections that would now go elsewhere.
func (n *network) setSides(second []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.second = second
	for near, c := range n.calls {
		if n.route(c.from, c.to) != c.reached {
			_ = near.Close()
		}
	}
}

// carry copies one direction, and then its end. The channel closes once that has arrived.
func (n *network) carry(from, to int, source, sink net.Conn) <-chan struct{} {
	const chunksInMillisecond = 16
	underway, ended := make(chan chunk, chunksInMillisecond*n.delay.Milliseconds()), make(chan struct{})
	defer close(underway)
	go func() {
		deliver(underway, sink)
		close(ended)
	}()
	var free time.Time // when the bytes so far have left
	for buf := make([]byte, 32<<10); ; {
		size, err := source.Read(buf)
		if now := time.Now(); free.Before(now) {
			free = now
		}
		if free = free.Add(time.Duration(size) * n.byteTime); time.Until(free) > time.Millisecond {
			time.Sleep(time.Until(free))
		}
		n.await(from, to)
		select {
		case underway <- chunk{bytes.Clone(buf[:size]), time.Now().Add(n.delay)}:
		case <-ended:
			return ended
		}
		if err != nil {
			return ended
		}
	}
}

func deliver(underway <-chan chunk, sink net.Conn) {
	defer func() { _ = sink.Close() }()
	for c := range underway {
		time.Sleep(time.Until(c.due))
		if _, err := sink.Write(c.data); err != nil {
			return
		}
	}
}

func (n *network) await(from, to int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cuts[from][to] {
		n.changed.Wait()
	}
}

// cut stops all that the senders send to the receivers.
func (n *network) cut(senders, receivers []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			n.cuts[from][to] = true
		}
	}
}

// mend undoes the cuts among some nodes.
func (n *network) mend(some []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, from := range some {
		for _, to := range some {
			n.cuts[from][to] = false
		}
	}
	n.changed.Broadcast()
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = [allNodes][allNodes]bool{}
	n.changed.Broadcast()
}

// close stops listening. The connections end with the processes.
func (n *network) close() {
	n.heal()
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
}
