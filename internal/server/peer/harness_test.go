package peer

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patience only keeps a broken test from hanging.
const patience = 30 * time.Second

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// treasury returns the i-th of many groups that have the same three identity keys.
func treasury(i int, edits ...func(*charter.Charter)) *chartertest.Group {
	return chartertest.New(2, 3, append(edits, func(c *charter.Charter) {
		c.Members[2].Wallet = bitcoin.PrivateKey{31: byte(i + 1)}.Public()
	})...)
}

// host is a network with its log.
type host struct {
	*Network
	mu     sync.Mutex
	logged bytes.Buffer
}

func newHost(t testing.TB) *host { return newHostAt(t, "127.0.0.1:0", protocolVersion) }

func newHostAt(t testing.TB, addr string, version uint32) *host {
	h := new(host)
	var err error
	h.Network, err = listen(addr, slog.New(slog.NewTextHandler(h, nil)), version)
	check(t, err)
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func (h *host) Write(p []byte) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.logged.Write(p)
}

func (h *host) timesLogged(text string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return strings.Count(h.logged.String(), text)
}

func (h *host) inspect(look func() int) int {
	h.Network.mu.Lock()
	defer h.Network.mu.Unlock()
	return look()
}

func (h *host) linkCount() int {
	return h.inspect(func() (n int) {
		for _, links := range h.links {
			n += len(links)
		}
		return n
	})
}

func (h *host) awaitTicks(t testing.TB, ticks int) {
	now := func() int { return h.now }
	end := h.inspect(now) + ticks
	eventually(t, "time passes", func() bool { return h.inspect(now) >= end })
}

type delivery struct {
	from int
	lane Lane
	msg  []byte
}

// member is one signer's end of a group.
type member struct {
	*Group
	index     int
	inbox     chan delivery
	connected atomic.Int32
}

func (m *member) Receive(from int, lane Lane, msg []byte) { m.inbox <- delivery{from, lane, msg} }
func (m *member) Connected(int)                           { m.connected.Add(1) }

// join makes the host member 0 or 1, with the endpoint of the other.
func (h *host) join(t testing.TB, g *chartertest.Group, index int, other string) *member {
	m := &member{index: index, inbox: make(chan delivery, 4096)}
	endpoints := make([]string, g.Charter.Size())
	endpoints[1-index] = other
	var err error
	m.Group, err = h.Join(g.Committee, g.Keys[index].Identity, endpoints, m)
	check(t, err)
	return m
}

func (m *member) other() PeerState { return m.Peers()[1-m.index] }

func (m *member) next(t testing.TB) delivery {
	t.Helper()
	select {
	case d := <-m.inbox:
		return d
	case <-time.After(patience):
		t.Fatal("no message came")
		return delivery{}
	}
}

// talk repeats a message each way until it arrives.
func talk(t testing.TB, a, b *member, text string) {
	t.Helper()
	for _, way := range [][2]*member{{a, b}, {b, a}} {
		eventually(t, text+" arrives", func() bool {
			way[0].Send(way[1].index, Live, []byte(text))
			for len(way[1].inbox) > 0 {
				if d := <-way[1].inbox; string(d.msg) == text && d.from == way[0].index {
					return true
				}
			}
			return false
		})
	}
}

// proxy stands in front of a host, and delays or swallows its traffic.
type proxy struct {
	net.Listener
	delay atomic.Int64 // each way
	era   atomic.Int32 // odd during a partition; a connection that met one never works again
}

func newProxy(t testing.TB, to *host) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &proxy{Listener: listener}
	go func() {
		for {
			in, err := p.Accept()
			if err != nil {
				return
			}
			if out, err := net.Dial("tcp", to.Addr()); err == nil {
				go p.pump(in, out, p.era.Load())
				go p.pump(out, in, p.era.Load())
			}
		}
	}()
	return p
}

func (p *proxy) pump(from, to net.Conn, era int32) {
	type packet struct {
		data []byte // nil closes
		due  time.Time
	}
	wire := make(chan packet, 1024)
	go func() {
		for next := range wire {
			if time.Sleep(time.Until(next.due)); era%2 == 1 || p.era.Load() != era {
				continue
			}
			if _, err := to.Write(next.data); err != nil || next.data == nil {
				_ = to.Close()
			}
		}
	}()
	defer close(wire)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		wire <- packet{append([]byte(nil), buffer[:n]...), time.Now().Add(time.Duration(p.delay.Load()))}
		if err != nil {
			_ = from.Close()
			return
		}
	}
}
