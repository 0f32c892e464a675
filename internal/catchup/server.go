package catchup

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/order"
	"quorate/internal/store"
)

const (
	// pinLife is how long an unused snapshot is kept, so that a peer that restarts can resume.
	pinLife = 2 * time.Minute
	// PinInterval is the mean time between two snapshots for one peer, after a burst of PinBurst.
	PinInterval = 500 * time.Millisecond
	PinBurst    = 6
)

// Server answers peers that are catching up. Each has at most one snapshot and one task at a time.
type Server struct {
	history   store.Log
	chunkSize int
	peers     []client
}

type client struct {
	wish   uint64 // the epoch before which it wants a snapshot; 0 for none
	pin    *pin
	pins   Throttle
	usedAt time.Time
	busy   bool
	queued *Query // its latest query, if that came while a task was running
}

// pin is a frozen state. Its lock keeps it open while a task reads it.
type pin struct {
	sync.Mutex
	epoch uint64
	state store.Snapshot // nil once closed
}

// NewServer returns a Server for a group of the given size. chunkSize must be the same at every
// signer, or their chunks' hashes differ.
func NewServer(size int, history store.Log, chunkSize int) *Server {
	return &Server{history: history, chunkSize: chunkSize, peers: make([]client, size)}
}

// Wish notes that peer wants a snapshot of the state just before epoch.
func (s *Server) Wish(peer int, epoch uint64) {
	if s.Pinned(peer) != epoch {
		s.peers[peer].wish = epoch
	}
}

// Pinned returns the epoch of the snapshot kept for peer, or 0.
func (s *Server) Pinned(peer int) uint64 {
	if p := s.peers[peer].pin; p != nil {
		return p.epoch
	}
	return 0
}

// Pinning reports whether a snapshot is kept for any peer.
func (s *Server) Pinning() bool {
	return slices.ContainsFunc(s.peers, func(c client) bool { return c.pin != nil })
}

// Pin grants the wishes for the state before epoch next, which must be the present state. It calls
// freeze for each.
func (s *Server) Pin(now time.Time, next uint64, freeze func() (store.Snapshot, error)) error {
	for i := range s.peers {
		c := &s.peers[i]
		// Replacing a snapshot that a task is reading would wait for that task.
		if c.wish != next || c.busy && c.pin != nil || !c.pins.Open(now, PinBurst*PinInterval) {
			continue
		}
		if err := c.unpin(); err != nil {
			return err
		}
		state, err := freeze()
		if err != nil {
			return err
		}
		c.wish, c.pin, c.usedAt = 0, &pin{epoch: next, state: state}, now
		c.pins.Spend(now, PinInterval)
	}
	return nil
}

func (c *client) unpin() error {
	p := c.pin
	if p == nil {
		return nil
	}
	p.Lock()
	defer p.Unlock()
	state := p.state
	c.pin, p.state = nil, nil
	return state.Close()
}

// Expire drops unused snapshots, and returns when to call again.
func (s *Server) Expire(now time.Time) (again time.Time, err error) {
	for i := range s.peers {
		c := &s.peers[i]
		if end := c.usedAt.Add(pinLife); c.pin != nil && now.Before(end) {
			again = order.Earliest(again, end)
		} else {
			err = errors.Join(err, c.unpin())
		}
	}
	return again, err
}

// Close drops all snapshots.
func (s *Server) Close() error {
	var err error
	for i := range s.peers {
		err = errors.Join(err, s.peers[i].unpin())
	}
	return err
}

// Task is the disk work behind one reply.
type Task struct {
	Peer   int
	query  Query
	pin    *pin
	server *Server
}

// Ask returns the task that answers q, or nil if q must wait for the peer's running task.
func (s *Server) Ask(now time.Time, peer int, q Query) *Task {
	c := &s.peers[peer]
	if c.busy {
		c.queued = &q
		return nil
	}
	t := &Task{Peer: peer, query: q, server: s}
	if c.busy = true; q.Snapshot && s.Pinned(peer) == q.Epoch {
		t.pin, c.usedAt = c.pin, now
	}
	return t
}

// Done ends a task, and returns the same peer's next one, if any.
func (s *Server) Done(now time.Time, t *Task) *Task {
	c := &s.peers[t.Peer]
	q := c.queued
	if c.busy, c.queued = false, nil; q == nil {
		return nil
	}
	return s.Ask(now, t.Peer, *q)
}

// Run reads the chunk. It may run in any goroutine. An error is the disk's.
func (t *Task) Run() (Reply, error) {
	chunk, err := t.read()
	reply := Reply{ID: t.query.ID}
	if err == nil && len(chunk) > 0 && len(chunk) <= MaxBody {
		reply.Have, reply.Hash = true, sha256.Sum256(chunk)
		if t.query.WantBody {
			reply.Body = chunk
		}
	}
	return reply, err
}

func (t *Task) read() ([]byte, error) {
	if !t.query.Snapshot {
		return historyChunk(t.server.history, t.query, t.server.chunkSize)
	}
	if t.pin == nil {
		return nil, nil
	}
	t.pin.Lock()
	defer t.pin.Unlock()
	if t.pin.state == nil {
		return nil, nil
	}
	return snapshotChunk(t.pin.state, t.query, t.server.chunkSize)
}
