package client

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/core/request"
)

// call is one use of Send. Calls with the same id are independent: each is submitted, and gets the
// answer that fits its own content.
type call struct {
	Withdrawal
	treasury  uint32
	batcher   *batcher  // guarded by the book's lock
	until     Status    // Pending or Confirmed
	quiet     bool      // the caller doesn't see the acknowledgement
	deadline  time.Time // zero if it has none
	progress  func(Result, error)
	postponed func() // nil once it is due; guarded by the book's lock

	retryIfShort bool
	leader       *call // the first of those that were sent together with it, or nil
	elder        *call // of those, the one before it in its treasury, or nil

	// Guarded by the book's lock. A call is open until it is acknowledged, then waits in
	// book.acked until it is done.
	status   Status // the furthest reported
	done     bool
	settled  bool // the group has answered it with more than "not now"
	awaited  bool // it counts as unanswered
	flow     *flow
	serial   uint64 // its place among all the book's calls
	doubted  bool
	rumoured bool // the stream has called it confirmed, without proof
	scope    *scope
	inScope  int           // its index among the scope's calls
	batch    *batch        // the one that carries it now
	ballot   ballot        // while no signer has proved an answer
	reason   *Error        // why it was last postponed
	place    *list.Element // in book.acked
	rank     *list.Element // in book.byAge
	queuedAt time.Time
	resentAt time.Time // zero unless it has been sent again since it was last postponed
	ackedAt  time.Time // the latest, if an earlier one was retracted
	checked  time.Time // the acknowledgement, or the last look-up
}

func (c *call) ref() ref { return ref{c.treasury, c.ID} }

func (c *call) open() bool { return !c.done && c.place == nil }

// withdrawn reports whether the call's context has ended, though the reaper may not have seen that yet.
// It needs no lock once the call is in the book.
func (c *call) withdrawn(now time.Time) bool { return c.scope != nil && expired(c.scope.ctx, now) }

// notice is a progress call that is due.
type notice struct {
	call    *call
	result  Result
	err     error
	last    bool
	instead func() // unless nil, it is called in place of progress
}

// book holds every call until its last answer. One lock guards it, its calls and the batchers'
// queues. Progress functions run outside that lock, in the order of their notices.
type book struct {
	maxPending   int
	startLane    func() *batcher
	lanes        []*batcher
	noticed      chan struct{} // wakes notify
	doubt        chan struct{} // wakes the sweep
	postponement chan struct{} // wakes retryPostponed
	anchored     chan struct{} // closed at the first anchor
	ended        chan *scope   // for the reaper
	shut         chan struct{} // closed with the book

	mu         sync.Mutex
	closed     bool
	serials    uint64
	pending    int            // calls whose last notice is still to be delivered
	polling    map[uint32]int // and those that wait in [polls], by treasury
	flows      map[uint32]*flow
	byID       map[ref][]*call
	scopes     map[<-chan struct{}]*scope
	notices    []notice
	postponing map[*flow]struct{} // those with postponed calls

	// For confirm.go.
	acked   list.List // of *call, by checked
	byAge   list.List // the same, by acknowledgement
	doubts  []*call
	anchors int           // how many times the stream has started afresh
	usual   time.Duration // from acknowledgement to confirmation, lately
	missed  miss

	longestTrust time.Duration
}

func newBook(maxPending int) *book {
	return &book{
		maxPending:   maxPending,
		longestTrust: longestTrust,
		noticed:      make(chan struct{}, 1),
		doubt:        make(chan struct{}, 1),
		postponement: make(chan struct{}, 1),
		anchored:     make(chan struct{}),
		ended:        make(chan *scope, endedRoom),
		shut:         make(chan struct{}),
		byID:         make(map[ref][]*call),
		polling:      make(map[uint32]int),
		flows:        make(map[uint32]*flow),
		postponing:   make(map[*flow]struct{}),
		scopes:       make(map[<-chan struct{}]*scope),
	}
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// add enters a call and queues it with its batcher. The call ends when ctx does.
func (b *book) add(ctx context.Context, c *call) error {
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.addLocked(ctx, c, now)
}

func (b *book) addLocked(ctx context.Context, c *call, now time.Time) error {
	c.deadline, _ = ctx.Deadline()
	if b.closed {
		return errClosed
	}
	c.batcher.thin(now)
	b.route(c, now)
	// Cancelled calls stay in the queue until the batcher reaches them, so it is bounded too.
	if b.full(c.treasury) || c.batcher.queued() >= c.batcher.room(b.maxPending) {
		return request.Errorf(CodeOverloaded, "", "the client already has %d withdrawals pending, and didn't send this one", b.maxPending)
	}
	if b.tooLateToJoin(now, c) {
		return errNoTime
	}
	b.serials++
	c.flow, c.serial = b.enter(c.treasury), b.serials
	b.byID[c.ref()] = append(b.byID[c.ref()], c)
	if ctx.Done() != nil {
		b.join(ctx, c)
	}
	c.batcher.push(now, c)
	return nil
}

// settle acts on an answer that is believed. The caller holds the lock, as for the methods below.
func (b *book) settle(c *call, r Result, now time.Time) {
	c.await(false)
	switch {
	case r.Error != nil:
		b.finish(c, r, r.Error.Err())
	case r.Status >= c.until:
		b.finish(c, r, nil)
	default:
		if c.status == Unknown {
			c.status = r.Status
			b.post(notice{call: c, result: r})
		}
		c.reason, c.ackedAt, c.checked = nil, now, now
		c.place, c.rank = b.acked.PushBack(c), b.byAge.PushBack(c)
	}
}

// abandon ends a call without a signer's answer to it.
func (b *book) abandon(c *call, err error) {
	b.finish(c, Result{Treasury: c.treasury, ID: c.ID, Status: c.status, Address: c.Address, Amount: c.Amount}, err)
}

func (b *book) finish(c *call, r Result, err error) {
	if c.done {
		return
	}
	c.done, c.batch = true, nil
	c.await(false)
	b.unlist(c)
	if rest := slices.DeleteFunc(b.byID[c.ref()], func(other *call) bool { return other == c }); len(rest) > 0 {
		b.byID[c.ref()] = rest
	} else {
		delete(b.byID, c.ref())
	}
	b.leave(c)
	b.post(notice{call: c, result: r, err: err, last: true})
}

func (b *book) unlist(c *call) {
	if c.place != nil {
		b.acked.Remove(c.place)
		b.byAge.Remove(c.rank)
		c.place, c.rank = nil, nil
	}
}

func (b *book) post(n notice) {
	if b.notices = append(b.notices, n); len(b.notices) == 1 {
		wake(b.noticed)
	}
}

// notify delivers notices until the book is closed and empty.
func (b *book) notify() {
	var due []notice
	for closed := false; !closed; {
		<-b.noticed
		b.mu.Lock()
		due, b.notices, closed = b.notices, due[:0], b.closed
		for i := range due {
			if due[i].last {
				b.exit(due[i].call) // before the call, so that it may send the next withdrawal
			}
		}
		b.mu.Unlock()
		for i := range due {
			if n := &due[i]; n.instead != nil {
				n.instead()
			} else {
				n.call.progress(n.result, n.err)
			}
		}
		clear(due)
	}
}

func (b *book) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.closed {
		close(b.shut)
	}
	b.closed = true
	for _, calls := range b.byID {
		for _, c := range slices.Clone(calls) {
			b.abandon(c, errClosed)
		}
	}
	wake(b.noticed)
}
