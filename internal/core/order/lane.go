package order

import (
	"cmp"
	"container/heap"
	"time"

	"quorate/internal/base/rate"
)

// A lane asks for about 2,000 blocks a second, after 256 at once.
const (
	askCost   = 500 * time.Microsecond
	askCredit = 256 * askCost
)

// lane is the wants that one signer backs, as a heap with the first to be asked for on top. Each lane
// has its own rate, so a liar's wants take nothing from an honest signer's.
type lane struct {
	backer int
	wants  []*want
	asks   rate.Limiter
}

// ready reports whether the lane's first want may be asked for.
func (l *lane) ready(now time.Time) bool {
	return len(l.wants) > 0 && !l.wants[0].askAt.After(now) && l.asks.Open(now, askCredit)
}

// due returns when to look at the lane again, or the zero time if it is empty. One that has used up its
// credit wakes the signer only when it has earned half of it back.
func (l *lane) due() time.Time {
	if len(l.wants) == 0 {
		return time.Time{}
	}
	return later(l.wants[0].askAt, l.asks.OpensAfter(askCredit/2))
}

func (l *lane) spend(now time.Time, asks int) {
	l.asks.Spend(now, time.Duration(asks)*askCost)
}

func (l *lane) Len() int { return len(l.wants) }

func (l *lane) Less(i, j int) bool {
	a, b := l.wants[i], l.wants[j]
	return cmp.Or(a.askAt.Compare(b.askAt), cmp.Compare(a.serial, b.serial)) < 0
}

func (l *lane) Swap(i, j int) {
	l.wants[i], l.wants[j] = l.wants[j], l.wants[i]
	l.wants[i].index[l.backer], l.wants[j].index[l.backer] = i, j
}

func (l *lane) Push(w any) {
	w.(*want).index[l.backer] = len(l.wants)
	l.wants = append(l.wants, w.(*want))
}

func (l *lane) Pop() any {
	last := len(l.wants) - 1
	w := l.wants[last]
	l.wants[last], l.wants = nil, l.wants[:last]
	return w
}

// schedule puts w in the lane of each of its backers, to be asked for at the given time.
func (o *Orderer) schedule(w *want, at time.Time) {
	o.unschedule(w)
	w.askAt, w.lanes = at, w.backers
	for backer := range w.lanes.All() {
		heap.Push(&o.lanes[backer], w)
	}
}

func (o *Orderer) unschedule(w *want) {
	o.steps++
	for backer := range w.lanes.All() {
		heap.Remove(&o.lanes[backer], w.index[backer])
	}
	w.lanes = 0
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
