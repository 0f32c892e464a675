package signer

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

const (
	heartbeat   = 100 * time.Millisecond
	pagesQueued = 8
	itemsQueued = 2000 // after which a stream gets no further page until its reader has taken some
	// turnItems is after how many items a stream gets no further page in the same turn of the loop. Pages
	// that come together share a write.
	turnItems = 512
)

// subscriber is one stream, as the loop sees it.
type subscriber interface {
	// feed gives it what it has room for, and returns when it should get more. It reports false once
	// the stream has ended.
	feed(now time.Time, r *replica.Replica) (again time.Time, open bool)
	// starved reports whether it waits for room in the [backlog].
	starved() bool
	end(err error)
}

// stream carries pages of items from the loop to a client's goroutine. They share only the channels.
type stream[T any] struct {
	read   func(now time.Time, r *replica.Replica, after uint64) (items []T, next uint64, more bool, err error)
	reader string // see [replica.ReadBy]
	cursor uint64
	sentAt time.Time
	pages  chan page[T]
	queued atomic.Int64 // items in pages
	err    error        // why pages was closed
	gone   <-chan struct{}
	room   holding
	wants  int // the items of a page that found no room

	recalling bool // its last read lacked old records
	failure   error
}

type page[T any] struct {
	items  []T
	cursor uint64
	behind bool // the next items await old records
}

// Follow calls each with a scope's events after a cursor, as they happen, and with none ten times a
// second for as long as the signer is in step with its group. Its last argument says that the next ones await old records.
func (s *Signer) Follow(ctx context.Context, after uint64, f treasury.Filter, scope access.Scope, each func([]treasury.Event, uint64, bool) error) error {
	events := &replica.EventStream{Filter: f, Scope: scope}
	read := func(now time.Time, r *replica.Replica, after uint64) ([]treasury.Event, uint64, bool, error) {
		return r.Events(now, events, after)
	}
	return (&stream[treasury.Event]{read: read, reader: readerOf(scope), cursor: after}).run(ctx, s, func(p page[treasury.Event], _ bool) error {
		return each(p.items, p.cursor, p.behind)
	})
}

// Confirmations is like Follow for the entries of the ledger after a position. It calls each with a
// scope's payments in one entry, and their proofs, as soon as that is safe.
// Its last argument says that the next call follows at once, unless the stream ends.
func (s *Signer) Confirmations(ctx context.Context, after uint64, scope access.Scope, each func(uint64, []request.Record, bool) error) error {
	read := func(_ time.Time, r *replica.Replica, after uint64) ([]request.Record, uint64, bool, error) {
		return r.Confirmations(after, scope)
	}
	return (&stream[request.Record]{read: read, reader: readerOf(scope), cursor: after}).run(ctx, s, func(p page[request.Record], more bool) error {
		return each(p.cursor, p.items, more)
	})
}

func (st *stream[T]) run(ctx context.Context, s *Signer, each func(p page[T], more bool) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	st.pages, st.gone = make(chan page[T], pagesQueued), ctx.Done()
	st.room = holding{backlog: &s.inbox.backlog, key: callerOf(ctx).Key}
	defer func() {
		if st.room.end() {
			s.inbox.poke()
		}
	}()
	unseated := s.unseated.next()
	if o := s.outside.Load(); o != nil {
		return o.refusal()
	}
	s.inbox.post(func(l *loop, _ time.Time) { l.subscribers = append(l.subscribers, st) })
	for {
		select {
		case p, ok := <-st.pages:
			if !ok {
				return st.err
			}
			if n := int64(len(p.items)); st.queued.Add(-n)+n >= itemsQueued || len(st.pages) >= pagesQueued-1 {
				s.inbox.poke()
			}
			if err := each(p, len(st.pages) > 0); err != nil {
				return err
			}
			if st.room.add(-len(p.items)) {
				s.inbox.poke()
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-unseated:
			return errUnseated
		case <-s.done:
			return errStopped
		}
	}
}

func (st *stream[T]) starved() bool { return st.wants > 0 }

func (st *stream[T]) end(err error) {
	st.err = err
	close(st.pages)
}

func (st *stream[T]) feed(now time.Time, r *replica.Replica) (again time.Time, open bool) {
	select {
	case <-st.gone:
		return again, false
	default:
	}
	for fed := 0; len(st.pages) < pagesQueued && st.queued.Load() < itemsQueued && st.room.allows(st.wants); {
		items, next, more := st.next(now, r)
		if st.failure != nil {
			st.end(st.failure)
			return again, false
		}
		if !st.room.allows(len(items)) {
			st.wants = len(items) // it is read again, since keeping it would take the same memory
			break
		}
		st.cursor, st.wants = next, 0
		if len(items) > 0 || !now.Before(nextHeartbeat(st.sentAt)) {
			st.sentAt = now
			if len(items) > 0 || r.InStep(now) {
				st.queued.Add(int64(len(items)))
				st.room.add(len(items))
				st.pages <- page[T]{items, next, st.recalling}
			}
		}
		if !more {
			return nextHeartbeat(st.sentAt), true
		}
		if fed += len(items); len(items) == 0 || fed >= turnItems {
			return now, true
		}
	}
	return now.Add(heartbeat), true
}

// next reads a page, which is empty while old records are being recalled for it.
func (st *stream[T]) next(now time.Time, r *replica.Replica) (items []T, next uint64, more bool) {
	if st.recalling {
		return nil, st.cursor, false
	}
	items, next, more, err := st.read(now, r, st.cursor)
	if st.recalling = err != nil; st.recalling {
		r.Reread(now, replica.ReadBy(st.reader, err), func(time.Time) { st.recalling = false }, func(err error) { st.failure = err })
		return nil, st.cursor, true // the recall begins in the next turn
	}
	return items, next, more
}

// nextHeartbeat is on a multiple of the interval, so that all streams of the process share a wake-up.
// A busy stream gets none: clients take one to mean that silence is normal, and then are slow to notice a freeze.
func nextHeartbeat(sentAt time.Time) time.Time {
	earliest := sentAt.Add(heartbeat / 2)
	return earliest.Add(heartbeat - time.Duration(earliest.UnixNano())%heartbeat)
}

// publish feeds the streams for a share of the turn, and returns when it is next needed.
func (l *loop) publish(now time.Time) (again time.Time) {
	if len(l.subscribers) == 0 {
		return again
	}
	if err := l.replica.Unavailable(now); err != nil {
		l.endStreams(err)
	}
	var starved, unfed []subscriber // these go first in the next turn
	l.subscribers = slices.DeleteFunc(l.subscribers, func(sub subscriber) bool {
		if time.Since(now) > l.share && !again.IsZero() {
			unfed, again = append(unfed, sub), now
			return true
		}
		due, open := sub.feed(now, l.replica)
		again = order.Earliest(again, due)
		if open && sub.starved() {
			starved = append(starved, sub)
		}
		return !open || sub.starved()
	})
	l.subscribers = slices.Insert(l.subscribers, 0, append(unfed, starved...)...)
	return again
}

func (l *loop) endStreams(err error) {
	for _, sub := range l.subscribers {
		sub.end(err)
	}
	l.subscribers = nil
}

func readerOf(s access.Scope) string {
	if s.Key != nil {
		return access.Spanning(*s.Key).Requester
	}
	return cmp.Or(s.Requester, request.Qualify(s.Treasury, "*"))
}
