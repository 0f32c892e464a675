package catchup

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/rate"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

const (
	// pinLife is how long an unused state is kept for a peer. History is kept longer meanwhile, since
	// a copy is of no use unless the peer can then replay what was ordered during it.
	pinLife = 2 * time.Minute
	// pinInterval is the mean time between two states for one peer, after a burst of pinBurst.
	pinInterval = 500 * time.Millisecond
	pinBurst    = 6
)

// Server answers peers that are catching up. Each has at most one state kept and one task at a time.
type Server struct {
	Config
	// Spare, if set, returns a second copy of a state's proof, or nil. It serves while the first can't be read, which in
	// a frozen state is for good. It may be called in any goroutine.
	Spare func(state store.Reader) (*StateProof, error)

	disk   store.Disk
	latest func() Certified
	peers  []client
	recent recent
}

type client struct {
	pin    *pin
	pins   rate.Limiter
	usedAt time.Time
	busy   bool
	last   *Certified // see [chunker]; only its task uses it, so the loop must not copy it
	queued []Query    // those that came while a task was running: its latest about history, and about the state
}

// pin is a frozen state. Its lock keeps it open while a task reads it.
type pin struct {
	sync.Mutex
	state    store.Snapshot // nil once closed
	manifest checkpoint.ManifestReader
	spare    func(store.Reader) (*StateProof, error)
	epoch    uint64
	room     []byte // of the last segments
}

// NewServer returns a Server for a disk. latest returns the signer's latest certificate.
func NewServer(cfg Config, disk store.Disk, latest func() Certified) *Server {
	return &Server{Config: cfg, disk: disk, latest: latest, peers: make([]client, len(cfg.Group.Keys))}
}

// Pinning reports whether a state is kept for any peer.
func (s *Server) Pinning() bool {
	return slices.ContainsFunc(s.peers, func(c client) bool { return c.pin != nil })
}

func (p *pin) close() error {
	if p == nil {
		return nil
	}
	p.Lock()
	defer p.Unlock()
	state := p.state
	p.state = nil
	return state.Close()
}

// Expire drops unused states, and returns when to call again.
func (s *Server) Expire(now time.Time) (again time.Time, err error) {
	err = s.recent.expire(now, maxRecent)
	for i := range s.peers {
		c := &s.peers[i]
		if end := c.usedAt.Add(pinLife); c.pin != nil && now.Before(end) {
			again = order.Earliest(again, end)
		} else {
			err, c.pin = errors.Join(err, c.pin.close()), nil
		}
	}
	return again, err
}

// Close drops all states.
func (s *Server) Close() (err error) {
	err = s.recent.expire(time.Time{}, 0)
	for i := range s.peers {
		err, s.peers[i].pin = errors.Join(err, s.peers[i].pin.close()), nil
	}
	return err
}

// Task is the disk work behind one reply.
type Task struct {
	Peer int
	// Rest is called after each segment that is read. The caller may set it, to let other work go first.
	Rest func()

	query  Query
	pin    *pin
	latest Certified
	last   *Certified
	server *Server
}

// Ask returns the task that answers q, or nil if q must wait for the peer's running task.
func (s *Server) Ask(now time.Time, peer int, q Query) (t *Task, err error) {
	c := &s.peers[peer]
	if c.busy {
		c.queued = append(slices.DeleteFunc(c.queued, func(old Query) bool { return (old.Subject == Epochs) == (q.Subject == Epochs) }), q)
		return nil, nil
	}
	c.busy, t = true, &Task{Peer: peer, Rest: func() {}, query: q, server: s}
	if q.Subject == Epochs {
		if c.last == nil {
			c.last = new(Certified)
		}
		t.latest, t.last = s.latest(), c.last
		return t, nil
	}
	frozen := c.pin != nil && q.Epoch > 0 && c.pin.epoch == q.Epoch
	if q.Subject == Offer && !frozen && c.pins.Open(now, pinBurst*pinInterval) {
		err, c.pin = c.pin.close(), &pin{spare: s.Spare}
		c.pin.state, c.pin.epoch = s.recent.freeze(s.disk.State, q.Epoch)
		c.pins.Spend(now, pinInterval)
	}
	t.pin, c.usedAt = c.pin, now
	return t, err
}

// Done ends a task, and returns the same peer's next one, if any.
func (s *Server) Done(now time.Time, t *Task) (*Task, error) {
	c := &s.peers[t.Peer]
	invariant.Assert(c.busy, "a task is handed back once")
	c.busy = false
	if len(c.queued) == 0 {
		return nil, nil
	}
	q := c.queued[0]
	c.queued = c.queued[1:]
	return s.Ask(now, t.Peer, q)
}

// Run reads the chunk. It may run in any goroutine. An error is the disk's. A chunk ends with what is left of a
// damaged segment, and damaged history counts as a gap: the peer gets those elsewhere. The reply is valid
// until [Server.Done].
func (t *Task) Run() (Reply, error) {
	chunk, err := t.read()
	if store.IsBadValue(err) || t.query.Subject == Epochs && errors.Is(err, store.ErrCorrupt) {
		err = nil
	}
	if err != nil || len(chunk) > MaxBody {
		chunk = nil
	}
	return Reply{t.query.ID, chunk}, err
}

func (t *Task) read() ([]byte, error) {
	s := t.server
	if t.query.Subject == Epochs {
		size := min(cmp.Or(t.query.Size, MaxBody), s.ChunkSize)
		return historyChunk(s.disk.History, chunker{group: s.Group.ID, size: size, latest: t.latest, last: t.last, next: t.query.Epoch})
	}
	if t.pin == nil {
		return nil, nil
	}
	t.pin.Lock()
	defer t.pin.Unlock()
	if t.pin.state == nil {
		return nil, nil
	}
	return t.pin.chunk(t.query, s.ChunkSize, t.Rest)
}

// readStatus is like [checkpoint.ReadStatus], with [Server.Spare]. That may be another state's, which the peer notices.
func (p *pin) readStatus() (checkpoint.Status, []byte, error) {
	status, proof, err := checkpoint.ReadStatus(p.state)
	if !store.IsBadValue(err) || p.spare == nil {
		return status, proof, err
	}
	spare, err := p.spare(p.state)
	if spare == nil {
		return status, nil, err
	}
	return checkpoint.Whole, spare.Append(nil), nil
}

// chunk doesn't check that the state is the one that the peer was offered: the peer does.
func (p *pin) chunk(q Query, size int, rest func()) (data []byte, err error) {
	state := p.state
	status, proof, err := p.readStatus()
	switch {
	case q.Subject == Segments: // even a state that is not whole may have what mends the peer's
		data, err = p.room[:0], nil
	case err != nil || status != checkpoint.Whole:
		return nil, err
	case q.Subject == Offer:
		return proof, nil
	case q.Subject == Outline:
		return p.manifest.ReadOutline(state, q.Offset, size)
	default:
		return p.manifest.ReadBranches(state, q.Segments, q.Offset, size)
	}
	for i := 0; i < len(q.Segments) && err == nil && uint64(len(data)) < q.Offset+uint64(size); i++ {
		data, err = checkpoint.AppendSegment(data, state, q.Segments[i])
		if uint64(len(data)) < q.Offset { // an offset lies within the first segment
			break
		}
		rest()
	}
	p.room, data = data, data[min(q.Offset, uint64(len(data))):]
	return data[:min(len(data), size)], err
}
