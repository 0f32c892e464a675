package order

import (
	"cmp"
	"container/heap"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/rate"
)

// A queue asks for about 2,000 blocks a second, after 256 at once.
const (
	askCost   = 500 * time.Microsecond
	askCredit = 256 * askCost
)

// fetchQueue is the wants that one signer backs, as a heap with the first to be asked for on top. Each queue
// has its own rate, so a liar's wants take nothing from an honest signer's.
type fetchQueue struct {
	backer int
	wants  []*want
	asks   rate.Limiter
}

// ready reports whether the queue's first want may be asked for.
func (q *fetchQueue) ready(now time.Time) bool {
	return len(q.wants) > 0 && !q.wants[0].askAt.After(now) && q.asks.Open(now, askCredit)
}

// due returns when to look at the queue again, or the zero time if it is empty. One that has used up its
// credit wakes the signer only when it has earned half of it back.
func (q *fetchQueue) due() time.Time {
	if len(q.wants) == 0 {
		return time.Time{}
	}
	return later(q.wants[0].askAt, q.asks.OpensAfter(askCredit/2))
}

func (q *fetchQueue) spend(now time.Time, asks int) {
	q.asks.Spend(now, time.Duration(asks)*askCost)
}

func (q *fetchQueue) Len() int { return len(q.wants) }

func (q *fetchQueue) Less(i, j int) bool {
	a, b := q.wants[i], q.wants[j]
	return cmp.Or(a.askAt.Compare(b.askAt), cmp.Compare(a.serial, b.serial)) < 0
}

func (q *fetchQueue) Swap(i, j int) {
	q.wants[i], q.wants[j] = q.wants[j], q.wants[i]
	q.wants[i].index[q.backer], q.wants[j].index[q.backer] = i, j
}

func (q *fetchQueue) Push(w any) {
	w.(*want).index[q.backer] = len(q.wants)
	q.wants = append(q.wants, w.(*want))
}

func (q *fetchQueue) Pop() any {
	last := len(q.wants) - 1
	w := q.wants[last]
	q.wants[last], q.wants = nil, q.wants[:last]
	return w
}

// schedule puts w in the queue of each of its backers, to be asked for at the given time.
func (f *fetcher) schedule(w *want, at time.Time) {
	invariant.Assert(w.live > 0, "only an open want is scheduled")
	f.unschedule(w)
	w.askAt, w.queues = at, w.backers
	for backer := range w.queues.All() {
		heap.Push(&f.queues[backer], w)
	}
}

func (f *fetcher) unschedule(w *want) {
	f.steps++
	for backer := range w.queues.All() {
		heap.Remove(&f.queues[backer], w.index[backer])
	}
	w.queues = 0
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
