package api

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/request"
)

// lobbyRoom is for all groups together.
const lobbyRoom = submissionRoom

// lobby holds the calls whose signature is about a body that is still arriving. Anyone can open
// such a call, so it takes none of a group's room, and a full lobby drops its oldest call rather
// than refuse the newest. Otherwise a few silent connections could keep operators from pausing.
type lobby struct {
	mu     sync.Mutex
	calls  list.List // of *call, oldest first
	weight int64
}

// receive reads a body whose sender is not yet known, and only then takes room for the call.
func (c *call) receive(used *atomic.Int64, room int64) ([]byte, error) {
	if c.r.ContentLength > request.MaxBody {
		return nil, errTooLarge
	}
	if used.Load()+c.weight() > room {
		return nil, errNoRoom
	}
	c.lobby.join(c)
	body, err := c.body()
	if !c.lobby.leave(c) {
		return nil, errNoRoom
	}
	if err != nil {
		return nil, err
	}
	return body, c.enter(used, room)
}

func (l *lobby) join(c *call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.place, l.weight = l.calls.PushBack(c), l.weight+c.weight()
	for l.weight > lobbyRoom {
		oldest := l.calls.Front().Value.(*call)
		l.remove(oldest)
		_ = oldest.control.SetReadDeadline(time.Now())
	}
}

// leave reports false if the call was dropped.
func (l *lobby) leave(c *call) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.place == nil {
		return false
	}
	l.remove(c)
	return true
}

func (l *lobby) remove(c *call) {
	l.calls.Remove(c.place)
	c.place, l.weight = nil, l.weight-c.weight()
}
