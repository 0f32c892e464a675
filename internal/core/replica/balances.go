package replica

import (
	"maps"
	"slices"
	"sort"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

const (
	// A treasury's figures are kept for each epoch, for leastWatch after a read of its balance. That is long enough for
	// a client's second question. For slower ones, watches go on until watchFor if they are among the lastingWatches that
	// were read last, or within their key's equal share of as many.
	leastWatch, watchFor = time.Second, 5 * time.Second
	lastingWatches       = 64
	// Past maxWatched, the key that has the most gives way, but none gives up its sureWatches. So the work of an epoch is
	// bounded for any one key, and grows only with the number of listed keys that have just read.
	maxWatched, sureWatches = 1024, 16
	keptEpochs              = 512 // half a second of the shortest rounds
	// keptChanges bounds the memory. The watches share it equally, as if there were at most maxWatched.
	keptChanges = lastingWatches * keptEpochs
)

// balances keeps the recent figures of the treasuries whose balance is being read.
//
// A client asks several signers for the present balance, and then for the figures of the middle epoch, on which
// they must agree. To keep every treasury's for every epoch would cost each request as much as its record does.
// Those of treasury 0 are in the chain of outcomes.
type balances struct {
	plan     *plan.Runner
	watched  []*watched // by ascending readAt
	byNumber map[uint32]*watched
	places   map[access.Key]int
	unsure   map[access.Key]int // the places of the keys that have over sureWatches
	moments  []moment           // of the latest epochs with a watch, ascending
}

type watched struct {
	treasury uint32
	key      access.Key // of those that read it, the one with the fewest others
	readAt   time.Time
	changes  []treasury.Summary // by ascending epoch; each holds until the next, but for its moment
}

// moment is the part of a summary that moves with the group, whatever the treasury does.
type moment struct {
	epoch, position, cursor uint64
	time                    time.Time
}

func (m moment) of(s treasury.Summary) treasury.Summary {
	s.Epoch, s.Position, s.Cursor, s.Time = m.epoch, m.position, m.cursor, m.time
	return s
}

// watch keeps a treasury's figures from the next read on.
func (bs *balances) watch(now time.Time, key access.Key, n uint32) {
	begin := func(v *plan.View) error {
		bs.begin(now, v, key, n)
		return nil
	}
	bs.plan.Read(now, begin, func(time.Time, error) {})
}

func (bs *balances) begin(now time.Time, v *plan.View, key access.Key, n uint32) {
	w := bs.byNumber[n]
	if w != nil {
		bs.remove(slices.Index(bs.watched, w))
	} else if w = (&watched{treasury: n, key: key}); !bs.extend(v, w) { // the reader gets the error itself
		return
	}
	if bs.places[key] < bs.places[w.key] {
		w.key = key
	}
	w.readAt, bs.watched = now, append(bs.watched, w)
	bs.enter(w)
	if len(bs.watched) > maxWatched && len(bs.unsure) > 0 {
		most := slices.Max(slices.Collect(maps.Values(bs.unsure)))
		bs.remove(slices.IndexFunc(bs.watched, func(w *watched) bool { return bs.unsure[w.key] == most }))
	}
}

func (bs *balances) enter(w *watched) {
	if bs.places == nil {
		bs.byNumber, bs.places, bs.unsure = map[uint32]*watched{}, map[access.Key]int{}, map[access.Key]int{}
	}
	bs.byNumber[w.treasury] = w
	bs.setPlaces(w.key, bs.places[w.key]+1)
}

func (bs *balances) leave(w *watched) {
	delete(bs.byNumber, w.treasury)
	bs.setPlaces(w.key, bs.places[w.key]-1)
}

func (bs *balances) setPlaces(key access.Key, n int) {
	bs.places[key], bs.unsure[key] = n, n
	if n <= sureWatches {
		delete(bs.unsure, key)
	}
	if n == 0 {
		delete(bs.places, key)
	}
}

func (bs *balances) remove(i int) {
	bs.leave(bs.watched[i])
	bs.watched = slices.Delete(bs.watched, i, i+1)
}

// at returns a watched treasury's figures after an epoch.
func (bs *balances) at(n uint32, epoch uint64) (treasury.Summary, error) {
	w, m := bs.byNumber[n], slices.IndexFunc(bs.moments, func(m moment) bool { return m.epoch == epoch })
	if w != nil && m >= 0 {
		changes := w.changes
		if next := sort.Search(len(changes), func(c int) bool { return changes[c].Epoch > epoch }); next > 0 {
			return bs.moments[m].of(changes[next-1]), nil
		}
	}
	return treasury.Summary{}, errEpochGone
}

// note runs after each epoch.
func (bs *balances) note(now time.Time) {
	if len(bs.watched) == 0 {
		return
	}
	err := bs.plan.ReadNow(func(v *plan.View) error {
		bs.extendAll(now, v)
		return nil
	})
	invariant.Assert(err == nil, "the watches see every epoch")
}

func (bs *balances) extendAll(now time.Time, v *plan.View) {
	left, share := len(bs.watched), lastingWatches/max(len(bs.places), 1)
	bs.watched = slices.DeleteFunc(bs.watched, func(w *watched) bool {
		age, lasting := now.Sub(w.readAt), left <= lastingWatches || bs.places[w.key] <= share
		left--
		// So many accounts may not fit in memory, and each epoch would then load them all.
		goesOn := lasting && age <= watchFor || age <= leastWatch && v.InMemory(w.treasury)
		if goesOn && bs.extend(v, w) {
			return false
		}
		bs.leave(w)
		return true
	})
}

// extend takes the present figures. If it can't, the watch must end, or its last ones would pass for these.
func (bs *balances) extend(v *plan.View, w *watched) bool {
	a, err := v.Account(w.treasury)
	if err != nil {
		return false
	}
	s := a.Summary()
	now := moment{s.Epoch, s.Position, s.Cursor, s.Time}
	if n := len(bs.moments); n == 0 || bs.moments[n-1].epoch != now.epoch {
		bs.moments = append(bs.moments[max(n+1-keptEpochs, 0):], now)
	}
	if n := len(w.changes); n == 0 || now.of(w.changes[n-1]) != s {
		kept := keptChanges / min(max(len(bs.watched), lastingWatches), maxWatched)
		w.changes = append(w.changes[max(n+1-kept, 0):], s)
	}
	return true
}
