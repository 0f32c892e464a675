package order

import (
	"cmp"
	"container/list"
	"slices"
	"time"
)

const (
	// maxWait is how long a block may wait for its parents. One that is dropped and still matters
	// comes back as an ancestor, or when frontiers are compared. One from the signer's own disk waits until their
	// places are settled: it lies beyond a gap in the log, and may be the only copy.
	maxWait = 10 * time.Second
	// maxExpiries is how many blocks are given up in one turn.
	maxExpiries = 64
)

// waits tracks the blocks that lack parents, and the parents that they lack. The budgets bound both.
// Nothing here visits them all in one turn.
type waits struct {
	waiters list.List                    // of *vertex, oldest first
	wanted  map[place]map[[32]byte]*want // by hash
	serial  uint64                       // of the latest want
	moved   bool                         // places were closed since wanted was last checked
}

type place struct {
	round  uint64
	author int
}

func (r Ref) place() place { return place{r.Round, r.Author} }

// want is a parent that isn't complete. It may be here, and wait for parents of its own.
type want struct {
	ref     Ref
	serial  uint64 // orders wants where nothing else does
	since   time.Time
	waiters []*vertex // may still hold some that are gone
	live    int       // how many are not; zero once the want is closed
	backers Set       // the authors of waiting blocks that descend from it: the honest ones hold it
	stored  bool      // a waiter is from the signer's own disk
	asking
}

func (o *Orderer) want(ref Ref) *want { return o.wanted[ref.place()][ref.Hash] }

// beginWait makes v wait for the parents that it lacks.
func (o *Orderer) beginWait(now time.Time, v *vertex) {
	if !v.stored {
		v.waiting = o.waiters.PushBack(v)
	}
	if w := o.want(v.Ref); w != nil {
		o.unschedule(w)
	}
	backers := o.backers(v)
	for _, ref := range v.Parents {
		if o.present(v, ref) {
			continue
		}
		w := o.openWant(now, ref)
		w.waiters, w.live, w.stored = append(w.waiters, v), w.live+1, w.stored || v.stored
		v.wants, v.missing = append(v.wants, w), v.missing+1
		o.back(now, w, backers, v.sender)
	}
}

// endWait takes v, complete or given up, from among the waiting blocks.
func (o *Orderer) endWait(v *vertex) {
	if v.waiting != nil {
		o.waiters.Remove(v.waiting)
	}
	v.waiting, v.wants = nil, nil
}

func (o *Orderer) openWant(now time.Time, ref Ref) *want {
	w := o.want(ref)
	if w != nil {
		return w
	}
	o.serial++
	w = &want{ref: ref, serial: o.serial, since: now, asking: asking{index: make([]int, o.group.size())}}
	if o.wanted[ref.place()] == nil {
		o.wanted[ref.place()] = map[[32]byte]*want{}
	}
	o.wanted[ref.place()][ref.Hash] = w
	return w
}

func (o *Orderer) closeWant(w *want) {
	o.unschedule(w)
	w.waiters, w.live = nil, 0
	twins := o.wanted[w.ref.place()]
	delete(twins, w.ref.Hash)
	if len(twins) == 0 {
		delete(o.wanted, w.ref.place())
	}
}

// backers returns v's author, those of the waiting blocks that descend from v, and those who name it.
func (o *Orderer) backers(v *vertex) Set {
	backers := o.namers(v.Ref).With(v.Author)
	if w := o.want(v.Ref); w != nil {
		backers |= w.backers
	}
	return backers
}

// back adds backers to w, and to whatever its block waits for in turn. sender brought the news.
func (o *Orderer) back(now time.Time, w *want, backers Set, sender int) {
	o.steps++
	if w.live == 0 || backers&^w.backers == 0 {
		return
	}
	w.backers |= backers
	v := o.blocks[w.ref]
	if v == nil {
		o.hasten(now, w, sender)
		return
	}
	for _, parent := range v.wants {
		o.back(now, parent, backers, sender)
	}
}

// resolve closes w, if there is one, and adds to ready the blocks that lacked nothing else.
func (o *Orderer) resolve(w *want, ready []*vertex) []*vertex {
	if w == nil {
		return ready
	}
	o.steps += len(w.waiters)
	for _, v := range w.waiters {
		v.missing--
		if v.missing == 0 && !v.gone {
			ready = append(ready, v)
		}
	}
	o.closeWant(w)
	return ready
}

// releaseSettled takes in the blocks whose missing parents' places have been closed meanwhile, and
// reports whether there were any. As in [Orderer.present], a stored block needs them only settled: once a gap
// is filled the log is out of order, and a start must still get as far as the signer had.
func (o *Orderer) releaseSettled(now time.Time) bool {
	if !o.moved {
		return false
	}
	o.moved = false
	o.steps += len(o.wanted)
	var settled []*want
	for at, twins := range o.wanted {
		if !o.Settled(Ref{Round: at.round, Author: at.author}) {
			continue
		}
		o.steps += len(twins)
		for _, w := range twins {
			if w.stored || o.closed(w.ref) {
				settled = append(settled, w)
			}
		}
	}
	slices.SortFunc(settled, func(a, b *want) int { return cmp.Compare(a.serial, b.serial) })
	var ready []*vertex
	for _, w := range settled {
		ready = o.resolve(w, ready)
	}
	o.completeAll(now, ready)
	return len(ready) > 0
}

// expire gives up the blocks that have waited too long, and returns when to call again.
func (o *Orderer) expire(now time.Time) time.Time {
	for n := 0; o.waiters.Len() > 0; n++ {
		v := o.waiters.Front().Value.(*vertex)
		if n == maxExpiries {
			return now.Add(time.Millisecond)
		}
		if end := v.since.Add(maxWait); end.After(now) {
			return end
		}
		o.giveUp(now, v)
	}
	return time.Time{}
}

func (o *Orderer) giveUp(now time.Time, v *vertex) {
	o.drop(v)
	o.steps += len(v.wants)
	for _, w := range v.wants {
		switch w.live {
		case 0:
		case 1:
			o.closeWant(w)
		default:
			w.live--
			if len(w.waiters) > 2*w.live {
				w.waiters = slices.DeleteFunc(w.waiters, func(u *vertex) bool { return u.gone })
			}
		}
	}
	o.endWait(v)
	if w := o.want(v.Ref); w != nil { // a later block still needs it
		o.hasten(now, w, v.sender)
	}
}
