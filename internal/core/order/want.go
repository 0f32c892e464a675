package order

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/invariant"
)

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

func (f *fetcher) want(ref Ref) *want { return f.wanted[ref.place()][ref.Hash] }

func (f *fetcher) openWant(now time.Time, ref Ref) *want {
	w := f.want(ref)
	if w != nil {
		return w
	}
	f.serial++
	w = &want{ref: ref, serial: f.serial, since: now, asking: asking{index: make([]int, f.group.size())}}
	if f.wanted[ref.place()] == nil {
		f.wanted[ref.place()] = map[[32]byte]*want{}
	}
	f.wanted[ref.place()][ref.Hash] = w
	return w
}

func (f *fetcher) closeWant(w *want) {
	invariant.Assert(w.live > 0, "a want is closed once")
	f.unschedule(w)
	w.waiters, w.live = nil, 0
	twins := f.wanted[w.ref.place()]
	delete(twins, w.ref.Hash)
	if len(twins) == 0 {
		delete(f.wanted, w.ref.place())
	}
}

// back adds backers to w, and to whatever its block waits for in turn. sender brought the news.
func (f *fetcher) back(now time.Time, w *want, backers Set, sender int) {
	f.steps++
	if w.live == 0 || backers&^w.backers == 0 {
		return
	}
	w.backers |= backers
	v := f.blocks[w.ref]
	if v == nil {
		f.hasten(now, w, sender)
		return
	}
	for _, parent := range v.wants {
		f.back(now, parent, backers, sender)
	}
}

// excusable returns the wants whose places are closed, oldest first. As in [dag.present], a stored block needs
// them only settled: once a gap is filled the log is out of order, and a start must still get as far as the
// signer had.
func (f *fetcher) excusable() (wants []*want) {
	f.steps += len(f.wanted)
	for at, twins := range f.wanted {
		if !f.Settled(Ref{Round: at.round, Author: at.author}) {
			continue
		}
		f.steps += len(twins)
		for _, w := range twins {
			if w.stored || f.closed(w.ref) {
				wants = append(wants, w)
			}
		}
	}
	slices.SortFunc(wants, func(a, b *want) int { return cmp.Compare(a.serial, b.serial) })
	return wants
}
