package openfiles

import "time"

// A full port drops a stranger only once it has had a chance to prove a key. Newcomers wait in the
// kernel's backlog meanwhile. That serves them in order, so it must not stay long: see [Listener.wayFor].
const (
	// turnover is the chance of a stranger in a handshake or a call, for each place in the room.
	// That is a quarter of a second at most, and a full backlog of 4,096 clears in half a second.
	turnover = 125 * time.Microsecond
	// grace is the most that any other stranger gets. A client sends its first message as it
	// connects, so that takes no round trip.
	grace = 20 * time.Millisecond
	// patience is how long a newcomer may wait before it counts as holding up those behind it.
	patience = 100 * time.Millisecond
	// maxFamiliar is how many addresses are remembered as having proved a key.
	maxFamiliar = 4096
)

// spent returns the stranger to drop: of the source with the most, the oldest that has had its
// chance. It is nil if there is none yet.
func (l *Listener) spent(now time.Time) *conn {
	chance := turnover * time.Duration(l.room.Strangers)
	for place := l.strangers.next().place; place != nil; place = place.Next() {
		c := place.Value.(*conn)
		if age := now.Sub(c.accepted); age >= chance || age >= grace && !c.engaged.Load() {
			return c
		}
	}
	return nil
}

// wayFor returns the stranger that gives way to a newcomer at a full port. That is the newcomer itself if it is
// turned away, and nil if it must wait.
//
// Once the backlog is longer than [patience], a newcomer from an address that has proved a key takes the place of one
// from an address that hasn't. So does one that has sent something, of one that hasn't. Other strangers are turned away.
func (l *Listener) wayFor(c *conn) *conn {
	if victim := l.spent(c.accepted); victim != nil {
		return victim
	}
	waited, spoke := c.queued()
	switch {
	case waited < patience:
		return nil
	case c.familiar:
		return l.strangers.find(func(other *conn) bool { return !other.familiar })
	case !spoke:
		return c
	}
	oldest := l.strangers.next()
	if _, spoke := oldest.queued(); !spoke && !oldest.familiar {
		return oldest
	}
	return c
}

func (c *conn) queued() (waited time.Duration, spoke bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { waited, spoke = queued(fd) }) // a closed one is silent
	}
	return waited, spoke
}

// remember makes a connection's address familiar. If there are too many, any one is forgotten.
func (l *Listener) remember(c *conn) {
	if l.familiar[c.address] {
		return
	}
	for other := range l.familiar {
		if len(l.familiar) < maxFamiliar {
			break
		}
		delete(l.familiar, other)
	}
	l.familiar[c.address] = true
}

// Write counts as engagement, since a server writes only once it has a whole first message.
func (c *conn) Write(p []byte) (int, error) {
	c.engaged.Store(true)
	return c.TCPConn.Write(p)
}
