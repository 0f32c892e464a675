package openfiles

import "time"

// A full port drops a stranger only once it has had a chance to prove a key. Newcomers wait in the
// kernel's backlog meanwhile.
const (
	// turnover is the chance of a stranger in a handshake or a call, for each place in the room.
	// That is a quarter of a second at most, and a full backlog of 4,096 clears in half a second.
	turnover = 125 * time.Microsecond
	// grace is the most that any other stranger gets. A client sends its first message as it
	// connects, so that takes no round trip.
	grace = 20 * time.Millisecond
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

// Write counts as engagement, since a server writes only once it has a whole first message.
func (c *conn) Write(p []byte) (int, error) {
	c.engaged.Store(true)
	return c.TCPConn.Write(p)
}
