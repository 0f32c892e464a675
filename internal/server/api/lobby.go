package api

import (
	"container/list"
	"net"
	"sync"
	"time"
)

const (
	lobbyRoom = 4096 * callWeight // for all groups together

	// A body this small costs no more than its connection's buffer, so it needs no place in the
	// lobby, and no flood can drop it. A vote to pause is far smaller.
	smallBody = 4 << 10
)

// lobby holds the calls whose signature is about a body that is still arriving, or being checked.
// Anyone can open such a call, so it takes none of a group's room. A full lobby drops the oldest call
// of the sender that has the most there, rather than refuse the newest. Otherwise a few silent
// connections could keep everyone else out.
type lobby struct {
	mu      sync.Mutex
	parties map[sender]*party
	weight  int64
}

// sender is where a call comes from, and whose it claims to be.
type sender struct{ host, claim string }

// party is one sender's calls.
type party struct {
	sender
	calls  list.List // of *call, oldest first
	weight int64
}

// seat is a call's place in the lobby, whose lock guards it.
type seat struct {
	party *party
	place *list.Element
}

// receive reads a body whose sender is not yet known, and has check find that out.
func (c *call) receive(claim string, check func(body []byte) error) (err error) {
	if c.r.ContentLength < 0 || c.r.ContentLength > smallBody {
		host, _, _ := net.SplitHostPort(c.r.RemoteAddr)
		c.lobby.join(c, sender{host, claim})
		defer func() {
			if !c.lobby.leave(c) {
				err = errNoRoom
			}
		}()
	}
	body, err := c.body()
	if err != nil {
		return err
	}
	return check(body)
}

func (l *lobby) join(c *call, from sender) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.parties[from]
	if p == nil {
		p = &party{sender: from}
		l.parties[from] = p
	}
	c.seat = seat{p, p.calls.PushBack(c)}
	p.weight += c.weight()
	l.weight += c.weight()
	for l.weight > lobbyRoom {
		oldest := l.heaviest().calls.Front().Value.(*call)
		l.remove(oldest)
		_ = oldest.control.SetReadDeadline(time.Now())
	}
}

func (l *lobby) heaviest() (most *party) {
	for _, p := range l.parties {
		if most == nil || p.weight > most.weight {
			most = p
		}
	}
	return most
}

// leave reports false if the call was dropped.
func (l *lobby) leave(c *call) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.seat.party == nil {
		return false
	}
	l.remove(c)
	return true
}

func (l *lobby) remove(c *call) {
	p := c.seat.party
	p.calls.Remove(c.seat.place)
	p.weight -= c.weight()
	l.weight -= c.weight()
	c.seat = seat{}
	if p.weight == 0 {
		delete(l.parties, p.sender)
	}
}
