package signer

import (
	"sync"
	"time"
)

// minShare is how long a turn of the loop may spend on clients' calls, or on their streams, however little
// else it does. A busy loop gives each as long as the rest of its turn took.
const minShare = 5 * time.Millisecond

// callQueue holds the calls whose cost grows with their ids. A caller may have a thousand open, with a thousand
// ids each. So the loop takes only some in each turn, between its rounds, and from one caller after another.
type callQueue struct {
	mu       sync.Mutex
	byCaller map[string][]event // none is empty
	callers  []string           // in the order of their turns
}

func (q *callQueue) post(caller string, e event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byCaller == nil {
		q.byCaller = make(map[string][]event)
	}
	if q.byCaller[caller] == nil {
		q.callers = append(q.callers, caller)
	}
	q.byCaller[caller] = append(q.byCaller[caller], e)
}

// next returns nil if no call waits.
func (q *callQueue) next() event {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.callers) == 0 {
		return nil
	}
	caller := q.callers[0]
	calls := q.byCaller[caller]
	e := calls[0]
	calls[0], q.callers = nil, q.callers[1:]
	if len(calls) > 1 {
		q.byCaller[caller], q.callers = calls[1:], append(q.callers, caller)
	} else {
		delete(q.byCaller, caller)
	}
	return e
}

// takeCalls starts queued calls for a share of the turn.
func (l *loop) takeCalls(now time.Time) {
	for end := time.Now().Add(l.share); time.Now().Before(end); {
		e := l.inbox.calls.next()
		if e == nil {
			return
		}
		e(l, now)
	}
	l.inbox.poke()
}
