package signer

import (
	"context"
	"slices"
	"time"

	"quorate/internal/request"
	"quorate/internal/treasury"
)

// waiters holds the calls of Await. One pass over the events serves them all.
type waiters struct {
	waiting map[name][]place
	cursor  uint64 // of the events that they have been told of
}

type name struct{ requester, id string }

// place is one id of one waiter.
type place struct {
	*waiter
	index int
}

type waiter struct {
	want    request.Status
	records []request.Record
	left    int
	answer  func([]request.Record, error) // nil once called
}

func (w *waiter) finish(records []request.Record, err error) {
	if answer := w.answer; answer != nil {
		w.answer = nil
		answer(records, err)
	}
}

// Await returns the records of ids once each has reached want, or is refused. The caller must have
// learnt from Submit or Lookup, at this signer, that they exist.
func (s *Signer) Await(ctx context.Context, requester string, ids []string, want request.Status) ([]request.Record, error) {
	w := &waiter{want: want, records: make([]request.Record, len(ids))}
	records, err := ask(ctx, s, func(l *loop, now time.Time, answer func([]request.Record, error)) {
		w.answer = answer
		l.addWaiter(now, w, requester, ids)
	})
	if ctx.Err() != nil {
		s.inbox.post(func(l *loop, _ time.Time) {
			for _, id := range ids {
				l.dropPlaces(name{requester, id}, func(p place) bool { return p.waiter == w })
			}
		})
	}
	return records, err
}

func (l *loop) addWaiter(now time.Time, w *waiter, requester string, ids []string) {
	if err := l.replica.Unavailable(now); err != nil {
		w.finish(nil, err)
		return
	}
	t := l.replica.Treasury()
	if len(l.waiting) == 0 {
		l.waiting, l.cursor = map[name][]place{}, t.Cursor()
	}
	for i, id := range ids {
		record, err := t.Lookup(requester, id)
		if err != nil {
			w.finish(nil, l.replica.ReadFailed(err))
			return
		}
		if w.records[i] = record; record.Status < w.want {
			key := name{requester, id}
			l.waiting[key] = append(l.waiting[key], place{w, i})
			w.left++
		}
	}
	if w.left == 0 {
		w.finish(w.records, nil)
	}
}

func (l *loop) dropPlaces(key name, drop func(place) bool) {
	if places := slices.DeleteFunc(l.waiting[key], drop); len(places) > 0 {
		l.waiting[key] = places
	} else {
		delete(l.waiting, key)
	}
}

// wakeWaiters tells the waiters of early confirmations, and of the events since the last call.
func (l *loop) wakeWaiters(confirmed []request.Record) {
	const later = 1<<request.Committed | 1<<request.Submitted | 1<<request.Confirmed
	for t := l.replica.Treasury(); len(l.waiting) > 0 && l.cursor < t.Cursor(); {
		events, cursor, err := t.Events(l.cursor, t.Cursor(), treasury.Filter{Statuses: later}, pageEvents)
		if err != nil {
			l.failWaiters(l.replica.ReadFailed(err))
			return
		}
		l.cursor = cursor
		for _, e := range events {
			l.tell(e.Record)
		}
	}
	for i := 0; i < len(confirmed) && len(l.waiting) > 0; i++ {
		l.tell(confirmed[i])
	}
}

func (l *loop) tell(record request.Record) {
	l.dropPlaces(name{record.Requester, record.ID}, func(p place) bool {
		if record.Status < p.want {
			return false
		}
		p.records[p.index] = record
		if p.left--; p.left == 0 {
			p.finish(p.records, nil)
		}
		return true
	})
}

func (l *loop) failWaiters(err error) {
	for _, places := range l.waiting {
		for _, p := range places {
			p.finish(nil, err)
		}
	}
	l.waiting = nil
}
