package faults

import (
	"context"
	"net"
	"sync"
	"time"

	"quorate/internal/lab/bench/layout"
	"quorate/internal/lab/bench/workload"
)

// A connection holds at most maxChunks reads in each direction. Beyond that
// its sender blocks, as it would on a full TCP window.
const (
	chunkSize = 64 << 10
	maxChunks = 512
)

// Network stands between the hosts, as one TCP proxy for each ordered pair. Its faults are between signers.
//
// A blocked direction delivers nothing, not even the end of its stream, and
// reports nothing to either side. The bytes are held and not dropped: that is
// what TCP's retransmission makes of lost packets, and it lets a TLS stream
// that outlives a partition carry on after the heal.
type Network struct {
	ctx  context.Context
	stop context.CancelFunc
	wg   sync.WaitGroup

	mu      sync.Mutex
	layout  *layout.Layout // nil until Stage
	links   links
	free    [layout.Hosts][layout.Hosts]time.Time // when a capped link has sent all that it was given
	changed chan struct{}                         // closed and replaced whenever links changes
}

// links holds the condition of the traffic from one host to another.
type links [layout.Hosts][layout.Hosts]struct {
	parted, cut bool
	delay       time.Duration
	stalledTo   time.Time // what is sent before this leaves only then
}

// apply changes the links as a network fault says. A partition replaces the
// one before it, and a signer on none of its sides reaches all.
func (l *links) apply(f workload.Fault) {
	switch f.Action {
	case workload.Heal:
		*l = links{}
	case workload.Cut:
		l[f.Signers[0]][f.Signers[1]].cut = true
	case workload.Stall:
		l[f.Signers[0]][f.Signers[1]].stalledTo = time.Now().Add(f.Delay)
	case workload.Delay:
		for _, from := range f.Signers {
			for to := range workload.Signers {
				l[from][to].delay = f.Delay
			}
		}
	case workload.Partition:
		var side [layout.Hosts]int
		for i, signers := range f.Sides {
			for _, s := range signers {
				side[s] = i + 1
			}
		}
		for from := range l {
			for to := range l[from] {
				l[from][to].parted = side[from] != 0 && side[to] != 0 && side[from] != side[to]
			}
		}
	}
}

func (l *links) open(from, to int) bool { return !l[from][to].parted && !l[from][to].cut }

// NewNetwork returns a network with no proxies and no faults.
func NewNetwork() *Network {
	ctx, stop := context.WithCancel(context.Background())
	return &Network{ctx: ctx, stop: stop, changed: make(chan struct{})}
}

// Close ends all proxies and their connections.
func (n *Network) Close() {
	n.stop()
	n.wg.Wait()
}

// Route starts a proxy on loopback and returns its address, which host from
// must dial to reach host to at endpoint.
func (n *Network) Route(from, to int, endpoint string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.wg.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			n.wg.Go(func() { n.serve(caller, from, to, endpoint) })
		}
	})
	return listener.Addr().String(), nil
}

// Stage gives the links their distances and caps.
func (n *Network) Stage(l *layout.Layout) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.layout = l
}

// Apply changes the links as a network fault says.
func (n *Network) Apply(f workload.Fault) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links.apply(f)
	close(n.changed)
	n.changed = make(chan struct{})
}

// await returns true once traffic can pass, or false if ctx ends first.
func (n *Network) await(ctx context.Context, from, to int) bool {
	for {
		n.mu.Lock()
		open, changed := n.links.open(from, to), n.changed
		n.mu.Unlock()
		if open {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// chunk is the bytes of one read, or the end of the stream if there are none.
type chunk struct {
	data []byte
	due  time.Time
}

// serve carries one connection until either side's close has been delivered.
func (n *Network) serve(caller net.Conn, from, to int, endpoint string) {
	ctx, stop := context.WithCancel(n.ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = caller.Close() })

	// A TCP handshake needs both directions. A caller that gives up first
	// leaves no trace at the other end.
	calling, hangUp := context.WithCancel(ctx)
	outward := make(chan chunk, maxChunks)
	n.wg.Go(func() {
		defer hangUp()
		n.read(ctx, caller, from, to, outward)
	})
	if !n.await(calling, from, to) || !n.await(calling, to, from) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = callee.Close() })

	inward := make(chan chunk, maxChunks)
	n.wg.Go(func() { n.read(ctx, callee, to, from, inward) })
	n.wg.Go(func() {
		defer stop()
		n.deliver(ctx, inward, to, from, caller)
	})
	n.deliver(ctx, outward, from, to, callee)
}

func (n *Network) read(ctx context.Context, src net.Conn, from, to int, queue chan<- chunk) {
	buffer := make([]byte, chunkSize)
	for {
		size, _ := src.Read(buffer) // a TCP read gives bytes or an error, never both
		select {
		case queue <- chunk{append([]byte(nil), buffer[:size]...), n.arrival(from, to, size)}:
		case <-ctx.Done():
			return
		}
		if size == 0 {
			return
		}
	}
}

// arrival returns when bytes that are sent now will have crossed a link.
func (n *Network) arrival(from, to, size int) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	link, sent := n.layout.Link(from, to), time.Now()
	if resent := n.links[from][to].stalledTo; resent.After(sent) {
		sent = resent
	}
	if link.BytesPerSecond > 0 {
		queued := max(n.free[from][to].Sub(sent), 0)
		sent = sent.Add(queued + time.Duration(float64(size)/link.BytesPerSecond*float64(time.Second)))
		n.free[from][to] = sent
	}
	return sent.Add(link.Delay + n.links[from][to].delay)
}

func (n *Network) deliver(ctx context.Context, queue <-chan chunk, from, to int, dst net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-queue:
			if !SleepUntil(ctx, c.due) || !n.await(ctx, from, to) || len(c.data) == 0 {
				return
			}
			// After a failed write the other direction ends the connection,
			// once its own link lets that news through.
			_, _ = dst.Write(c.data)
		}
	}
}

// SleepUntil returns true at time t, or false if ctx ends first.
func SleepUntil(ctx context.Context, t time.Time) bool {
	wait := time.Until(t)
	if wait <= 0 {
		return ctx.Err() == nil
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
