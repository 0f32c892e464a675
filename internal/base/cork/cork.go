// Package cork gathers a connection's writes into one system call, as TCP_CORK does into one packet.
//
// It goes under TLS, which writes each record of 16 KiB by itself, after net/http has cut off the first 4 KiB.
// On a small virtual machine a packet and its acknowledgement cost as much as several signatures.
//
// journal/full-core.md has the figures.
package cork

import (
	"cmp"
	"net"
	"sync"
	"syscall"

	"quorate/internal/base/sched"
	"quorate/internal/base/scratch"
)

// maxHeld is the most bytes that wait for [Conn.Uncork]. More go out at once.
const maxHeld = 256 << 10

// TCP is a [net.TCPConn], or something around one.
type TCP interface {
	net.Conn
	syscall.Conn
	CloseWrite() error // net/http uses it, so that a refusal isn't lost to a reset
}

// Conn is a connection whose writes can be held back. Writes must not overlap each other, and TLS sees to that.
// They may overlap Uncork, since TLS also writes while it reads or closes.
type Conn struct {
	TCP

	sending sync.Mutex // held while bytes that were taken from held are on their way; it comes before mu
	mu      sync.Mutex
	held    *[]byte // nil unless it is corked
}

// New wraps conn, which must be a [TCP]. It is not corked.
func New(conn net.Conn) *Conn {
	if bare, ok := conn.(*net.TCPConn); ok {
		conn = sched.NewTCPConn(bare)
	}
	return &Conn{TCP: conn.(TCP)}
}

// NetConn returns the connection that c wraps.
func (c *Conn) NetConn() net.Conn { return c.TCP }

// Cork holds writes back until Uncork. Those succeed, and Uncork has their error.
func (c *Conn) Cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		c.held = scratch.Get()
	}
}

// Uncork sends all that is held. If that fails, the connection is closed.
func (c *Conn) Uncork() error {
	c.sending.Lock()
	defer c.sending.Unlock()
	for {
		if sent, err := c.send(true); !sent || err != nil {
			return err
		}
	}
}

// During corks c while write runs.
func (c *Conn) During(write func() error) error {
	c.Cork()
	return cmp.Or(write(), c.Uncork())
}

// Write implements [net.Conn]. A short one never waits for Uncork, or a reader that has stopped
// would hold up the closing of TLS.
func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	corked, full := c.held != nil, false
	if corked {
		*c.held = append(*c.held, p...)
		full = len(*c.held) > maxHeld
	}
	c.mu.Unlock()
	if !corked {
		return c.TCP.Write(p)
	}
	if full {
		c.sending.Lock()
		defer c.sending.Unlock()
		if _, err := c.send(false); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// send writes what is held, and reports whether there was any. Writes that come meanwhile are held in
// their turn. It takes the cork out if that is asked for and nothing was held.
func (c *Conn) send(uncork bool) (sent bool, err error) {
	c.mu.Lock()
	held := c.held
	if sent = held != nil && len(*held) > 0; sent {
		c.held = scratch.Get()
	} else if uncork {
		c.held = nil
	} else {
		held = nil
	}
	c.mu.Unlock()
	if held == nil {
		return false, nil
	}
	defer scratch.Put(held)
	if sent {
		if _, err = c.TCP.Write(*held); err != nil {
			_ = c.Close() // the stream has a gap, and its writer may have been told otherwise
		}
	}
	return sent, err
}
