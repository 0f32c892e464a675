package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"quorate/internal/base/invariant"
)

// Events are read ahead into a queue for each treasury, and posted in turns, so one treasury's flood doesn't delay the
// others. Memory is bounded. The stream passes over a treasury whose queue is full, which is then *cut*, and a second
// stream refills that queue as it drains. If too many are cut, or too much waits, the back end is too slow for all of
// them, and the stream waits.
//
// Up to where the stream has read, each event of a followed treasury is taken, is in its queue, or comes after its cut.

const (
	maxQueue   = 8 * MaxBatch
	maxWaiting = 8 * maxQueue // of the treasuries that are not cut
	maxCut     = 8            // each costs another reading of the events
	// leastTurn keeps events in the group's order, unless some treasury has more waiting.
	leastTurn = 32
)

// queues is safe for concurrent use.
type queues struct {
	mu      sync.Mutex
	changed chan struct{} // made by whoever waits, and closed by the next change

	from   progress // when the stream was opened, and with the treasuries that were parked since
	read   uint64
	events map[uint32][]event // none is empty
	total  int
	cuts   map[uint32]uint64 // how far each has been read
	mayCut int
}

// reset forgets all that waits, for a stream that starts at from.start().
func (q *queues) reset(from progress, mayCut int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.from, q.read, q.mayCut = from, from.start(), mayCut
	q.events, q.total, q.cuts = map[uint32][]event{}, 0, map[uint32]uint64{}
}

// await waits, with the lock held, until a condition holds.
func (q *queues) await(ctx context.Context, holds func() bool) error {
	for !holds() {
		if q.changed == nil {
			q.changed = make(chan struct{})
		}
		changed := q.changed
		q.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		q.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (q *queues) announce() {
	if q.changed != nil {
		close(q.changed)
		q.changed = nil
	}
}

// add takes the stream's next event. It calls full before it waits for room.
func (q *queues) add(ctx context.Context, m message, full func()) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	fits := func() bool {
		return !q.wants(m) || q.uncut() < maxWaiting && (len(q.events[m.treasury]) < maxQueue || len(q.cuts) < q.mayCut)
	}
	if !fits() {
		full()
	}
	if err := q.await(ctx, fits); err != nil {
		return err
	}
	switch {
	case !q.wants(m):
	case len(q.events[m.treasury]) < maxQueue:
		q.push(m)
	default:
		q.cuts[m.treasury] = m.Sequence - 1
	}
	q.read = m.Sequence
	return nil
}

// wants is false where the stream went back, or goes on, for another treasury.
func (q *queues) wants(m message) bool {
	_, cut := q.cuts[m.treasury]
	return !cut && m.Sequence > q.from.of(m.treasury) && !q.from.waits(m.treasury)
}

func (q *queues) uncut() int {
	n := q.total
	for treasury := range q.cuts {
		n -= len(q.events[treasury])
	}
	return n
}

func (q *queues) push(m message) {
	q.events[m.treasury] = append(q.events[m.treasury], encode(m))
	q.total++
}

// reach notes that the stream has no further event up to a cursor.
func (q *queues) reach(cursor uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.read = cursor
}

// nextRefill waits until the queue of a cut treasury is half empty, and returns the shortest, with its cut.
func (q *queues) nextRefill(ctx context.Context) (treasury uint32, after uint64, _ error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	err := q.await(ctx, func() bool {
		if len(q.cuts) == 0 {
			return false
		}
		treasury = slices.MinFunc(slices.Collect(maps.Keys(q.cuts)), func(a, b uint32) int { return len(q.events[a]) - len(q.events[b]) })
		return len(q.events[treasury]) <= maxQueue/2
	})
	return treasury, q.cuts[treasury], err
}

// refill takes the second stream's next event, or with no message its cursor. It reports whether that stream is of further use.
func (q *queues) refill(treasury uint32, at uint64, m *message) (more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, cut := q.cuts[treasury]; !cut { // it was parked
		return false
	}
	if m != nil && m.treasury == treasury && at <= q.read {
		q.push(*m)
	}
	if at >= q.read { // the first stream has the rest
		delete(q.cuts, treasury)
		q.announce()
		return false
	}
	q.cuts[treasury] = at
	return len(q.events[treasury]) < maxQueue
}

// turn returns each queue's first events, up to one that is held, in the group's order. They stay there until they are taken.
func (q *queues) turn(each int) (events []event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, queue := range q.events {
		first := queue[:min(each, len(queue))]
		if i := slices.IndexFunc(first, event.held); i >= 0 {
			first = first[:i]
		}
		events = append(events, first...)
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return events
}

// take drops events that the back end has taken. Each is the first of its queue.
func (q *queues) take(events []event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, e := range events {
		queue := q.events[e.treasury]
		invariant.Assert(len(queue) > 0 && queue[0].Sequence == e.Sequence, "a treasury's events are taken in order")
		queue[0] = event{}
		q.events[e.treasury] = queue[1:]
		if len(queue) == 1 {
			delete(q.events, e.treasury)
		}
	}
	q.total -= len(events)
	q.announce()
}

// park has a treasury wait at its first event, which the back end rejects.
func (q *queues) park(treasury uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.from = q.from.passing(treasury, q.events[treasury][0].Sequence-1).parking(treasury)
	q.total -= len(q.events[treasury])
	delete(q.events, treasury)
	delete(q.cuts, treasury)
	q.announce()
}

// pass notes that the back end has taken a parked treasury's events up to a cursor.
func (q *queues) pass(treasury uint32, cursor uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.from = q.from.passing(treasury, cursor)
}

// progress returns how far the back end has taken each treasury's events.
func (q *queues) progress() progress {
	q.mu.Lock()
	defer q.mu.Unlock()
	p, open := q.from.reaching(q.read), maps.Clone(q.cuts)
	for treasury, queue := range q.events {
		open[treasury] = queue[0].Sequence - 1
	}
	return p.trailing(open)
}
