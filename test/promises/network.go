package main

import (
	"bytes"
	"net"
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
	cuts      [nodes][nodes]bool // by sender, then receiver
	listeners []net.Listener
}

// A chunk is bytes on their way.
type chunk struct {
	data []byte
	due  time.Time
}

func newNetwork(delay time.Duration, mbits int) *network {
	n := &network{delay: delay}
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
	n.await(from, to)
	far, err := net.DialTimeout("tcp", target, time.Second)
	if err != nil {
		_ = near.Close()
		return
	}
	go n.carry(from, to, near, far)
	n.carry(to, from, far, near)
}

// carry copies one direction, and then its end.
func (n *network) carry(from, to int, source, sink net.Conn) {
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
			return
		}
		if err != nil {
			return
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

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = [nodes][nodes]bool{}
	n.changed.Broadcast()
}

// close stops listening. The connections end with the processes.
func (n *network) close() {
	n.heal()
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
}
