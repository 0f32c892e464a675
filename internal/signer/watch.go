package signer

import (
	"context"
	"slices"
	"time"

	"quorate/internal/order"
	"quorate/internal/replica"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

const (
	heartbeat   = 100 * time.Millisecond
	pageEvents  = 2000
	pagesQueued = 8
	// confirmedOnly is the one filter under which an early confirmation can't precede an older status.
	confirmedOnly = 1 << request.Confirmed
)

// subscriber is one stream of events. Only pages and gone are shared with its goroutine.
type subscriber struct {
	filter treasury.Filter
	cursor uint64
	early  map[uint64]struct{} // requests shown as confirmed ahead of the cursor
	sentAt time.Time
	pages  chan page
	err    error // why pages was closed
	gone   <-chan struct{}
}

type page struct {
	events []treasury.Event
	cursor uint64
}

// Follow calls each with the events after a cursor, as they happen, and with none ten times a
// second for as long as the signer is in step with its group. A stream of confirmations alone shows
// them ahead of the cursor, so one that is resumed may repeat a few.
func (s *Signer) Follow(ctx context.Context, after uint64, f treasury.Filter, each func([]treasury.Event, uint64) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sub := &subscriber{
		filter: f, cursor: after, early: map[uint64]struct{}{}, pages: make(chan page, pagesQueued), gone: ctx.Done(),
	}
	s.inbox.post(func(l *loop, _ time.Time) { l.subscribers = append(l.subscribers, sub) })
	for {
		select {
		case p, ok := <-sub.pages:
			if !ok {
				return sub.err
			}
			if len(sub.pages) == pagesQueued-1 {
				s.inbox.poke()
			}
			if err := each(p.events, p.cursor); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-s.done:
			return errStopped
		}
	}
}

func (sub *subscriber) end(err error) {
	sub.err = err
	close(sub.pages)
}

// publish hands new events to streams and waiters, and returns when it is next needed.
func (l *loop) publish(now time.Time, early []treasury.Span) (again time.Time) {
	if len(l.subscribers) == 0 && len(l.waiting) == 0 {
		return again
	}
	if err := l.replica.Unavailable(now); err != nil {
		l.endWatches(err)
		return again
	}
	var confirmed []request.Record
	for n := range replica.Numbers(early...) {
		if record, ok := l.replica.Confirmation(n); ok {
			confirmed = append(confirmed, record)
		}
	}
	l.wakeWaiters(confirmed)
	l.subscribers = slices.DeleteFunc(l.subscribers, func(sub *subscriber) bool {
		select {
		case <-sub.gone:
			return true
		default:
		}
		due, err := l.feed(now, sub, confirmed)
		if again = order.Earliest(again, due); err != nil {
			sub.end(l.replica.ReadFailed(err))
		}
		return err != nil
	})
	return again
}

// feed gives sub one page if it has room, and returns when it should get the next.
func (l *loop) feed(now time.Time, sub *subscriber, confirmed []request.Record) (time.Time, error) {
	if len(sub.pages) == pagesQueued {
		return time.Time{}, nil
	}
	t := l.replica.Treasury()
	var events []treasury.Event
	if sub.cursor < t.Cursor() {
		var err error
		if events, sub.cursor, err = t.Events(sub.cursor, t.Cursor(), sub.filter, pageEvents); err != nil {
			return time.Time{}, err
		}
		events = slices.DeleteFunc(events, func(e treasury.Event) bool {
			_, shown := sub.early[e.Record.Number]
			delete(sub.early, e.Record.Number)
			return shown
		})
	}
	if sub.cursor == t.Cursor() && sub.filter.Statuses == confirmedOnly {
		events = slices.Grow(events, len(confirmed))
		for _, record := range confirmed {
			if sub.filter.Requester == "" || sub.filter.Requester == record.Requester {
				events, sub.early[record.Number] = append(events, treasury.Event{Record: record}), struct{}{}
			}
		}
	}
	if beat := now.Sub(sub.sentAt) >= heartbeat; beat || len(events) > 0 {
		if sub.sentAt = now; len(events) > 0 || l.replica.InStep(now) {
			sub.pages <- page{events, sub.cursor}
		}
	}
	if sub.cursor < t.Cursor() {
		return now, nil
	}
	return sub.sentAt.Add(heartbeat), nil
}

func (l *loop) endWatches(err error) {
	for _, sub := range l.subscribers {
		sub.end(err)
	}
	l.subscribers = nil
	l.failWaiters(err)
}
