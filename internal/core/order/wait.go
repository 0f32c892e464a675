package order

import (
	"container/list"
	"slices"
	"time"

	"quorate/internal/base/invariant"
)

const (
	// maxWait is how long a block may wait for its parents. One that is dropped and still matters
	// comes back as an ancestor, or when frontiers are compared. One from the signer's own disk waits until their
	// places are settled: it lies beyond a gap in the log, and may be the only copy.
	maxWait = 10 * time.Second
	// maxExpiries is how many blocks are given up in one turn.
	maxExpiries = 64
)

// waitlist tracks the blocks that lack parents. The budgets bound them, and with them the wants. Nothing
// here visits them all in one turn.
//
// Invariants:
//   - A waiting block has a want for each parent that it lacked, and counts those that are still open.
//   - It waits until that count is zero, or it is given up. A complete block is never given up.
type waitlist struct {
	*dag
	fetcher *fetcher

	waiters list.List // of *vertex, oldest first
	named   [][]Ref   // by peer: see [Orderer.Follow]
}

func newWaitlist(d *dag, f *fetcher) *waitlist {
	return &waitlist{dag: d, fetcher: f, named: make([][]Ref, d.group.size())}
}

// beginWait makes v wait for the parents that it lacks.
func (l *waitlist) beginWait(now time.Time, v *vertex) {
	if !v.stored {
		v.waiting = l.waiters.PushBack(v)
	}
	if w := l.fetcher.want(v.Ref); w != nil {
		l.fetcher.unschedule(w)
	}
	backers := l.backers(v)
	for _, ref := range v.Parents {
		if l.present(v, ref) {
			continue
		}
		w := l.fetcher.openWant(now, ref)
		w.waiters, w.live, w.stored = append(w.waiters, v), w.live+1, w.stored || v.stored
		v.wants, v.missing = append(v.wants, w), v.missing+1
		l.fetcher.back(now, w, backers, v.sender)
	}
	invariant.Assert(v.missing > 0, "a waiting block lacks a parent")
}

// endWait takes v, complete or given up, from among the waiting blocks.
func (l *waitlist) endWait(v *vertex) {
	if v.waiting != nil {
		l.waiters.Remove(v.waiting)
	}
	v.waiting, v.wants = nil, nil
}

// backers returns v's author, those of the waiting blocks that descend from v, and those who name it.
func (l *waitlist) backers(v *vertex) Set {
	backers := l.namers(v.Ref).With(v.Author)
	if w := l.fetcher.want(v.Ref); w != nil {
		backers |= w.backers
	}
	return backers
}

// resolve closes w, if there is one, and adds to ready the blocks that lacked nothing else.
func (l *waitlist) resolve(w *want, ready []*vertex) []*vertex {
	if w == nil {
		return ready
	}
	l.steps += len(w.waiters)
	for _, v := range w.waiters {
		v.missing--
		invariant.Assert(v.missing >= 0, "a block counts each of its open wants")
		if v.missing == 0 && !v.gone {
			ready = append(ready, v)
		}
	}
	l.fetcher.closeWant(w)
	return ready
}

// excusable ends the wait for parents whose places have been closed meanwhile, and returns the blocks that
// lacked nothing else.
func (l *waitlist) excusable() (ready []*vertex) {
	if !l.moved {
		return nil
	}
	l.moved = false
	for _, w := range l.fetcher.excusable() {
		ready = l.resolve(w, ready)
	}
	return ready
}

// expire gives up the blocks that have waited too long, and returns when to call again.
func (l *waitlist) expire(now time.Time) time.Time {
	for n := 0; l.waiters.Len() > 0; n++ {
		v := l.waiters.Front().Value.(*vertex)
		if n == maxExpiries {
			return now.Add(time.Millisecond)
		}
		if end := v.since.Add(maxWait); end.After(now) {
			return end
		}
		l.giveUp(now, v)
	}
	return time.Time{}
}

func (l *waitlist) giveUp(now time.Time, v *vertex) {
	invariant.Assert(!v.complete, "a complete block is never given up")
	l.drop(v)
	l.steps += len(v.wants)
	for _, w := range v.wants {
		switch w.live {
		case 0:
		case 1:
			l.fetcher.closeWant(w)
		default:
			w.live--
			if len(w.waiters) > 2*w.live {
				w.waiters = slices.DeleteFunc(w.waiters, func(u *vertex) bool { return u.gone })
			}
		}
	}
	l.endWait(v)
	if w := l.fetcher.want(v.Ref); w != nil { // a later block still needs it
		l.fetcher.hasten(now, w, v.sender)
	}
}
