package openfiles

import (
	"math"
	"net/http"
)

// An HTTP server holds a call's head (its URL and headers) before anyone can tell who sent it. So
// the few strangers with a long one are a crowd apart, and a flood of them displaces only each other.
const (
	longHead = 64 << 10
	maxBulky = 128
)

func (r Room) bulky() int { return max(1, min(r.Strangers/2, maxBulky)) }

// longHead returns the size past which a head is bulky. Where strangers are more, each may hold less.
func (r Room) longHead() int64 {
	if r.Lent > 0 {
		return longHead * maxStrangers / (maxStrangers + maxLent)
	}
	return longHead
}

// strangerRoom returns how many strangers fit beside the bulky ones, the reserved and the known.
func (l *Listener) strangerRoom() int {
	lent := max(0, min(l.room.Lent, l.room.Known-l.idle.size-l.busy.size))
	return max(1, l.room.Strangers+lent-l.bulky.size-l.reserved.size)
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if head := c.head.Add(int64(n)); head > c.longHead && head-int64(n) <= c.longHead {
		l := c.listener
		l.mu.Lock()
		if c.crowd == &l.strangers || c.crowd == &l.reserved {
			c.leave()
			l.bulky.add(c)
		}
		l.trimAndUnlock()
	}
	return n, err
}

// countHead starts the count for the next call, or ends it: a handler bounds the bodies that it reads.
func (c *conn) countHead(state http.ConnState) {
	if state == http.StateIdle {
		c.head.Store(0)
	} else {
		c.head.Store(math.MinInt64)
	}
}
