package replica

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/treasury"
)

const (
	// watchFor is how long a treasury's figures are kept for each epoch, after a read of its balance.
	watchFor = 5 * time.Second
	// maxWatched bounds the work of an epoch, whoever reads. The key that has the most gives way.
	maxWatched = 64
	keptEpochs = 512 // of each: half a second of the shortest rounds
)

// balances keeps the recent figures of the treasuries whose balance is being read.
//
// A client asks several signers for the present balance, and then for the figures of the middle epoch, on which
// they must agree. To keep every treasury's for every epoch would cost each request as much as its record does.
// Those of treasury 0 are in the chain of outcomes.
type balances struct {
	treasury *treasury.Treasury
	watched  []*watched // by ascending until
}

type watched struct {
	treasury uint32
	key      access.Key // of those that read it, the one with the fewest others
	until    time.Time
	past     []treasury.Summary // by ascending epoch
}

// watch keeps a treasury's figures from now on.
func (bs *balances) watch(now time.Time, key access.Key, n uint32) {
	places, most := map[access.Key]int{key: 1}, 0
	for _, w := range bs.watched {
		places[w.key]++
		most = max(most, places[w.key])
	}
	w := &watched{treasury: n, key: key}
	if i := bs.find(n); i >= 0 {
		if w = bs.watched[i]; places[key] < places[w.key] {
			w.key = key
		}
		bs.watched = slices.Delete(bs.watched, i, i+1)
	} else if len(bs.watched) == maxWatched {
		oldest := slices.IndexFunc(bs.watched, func(w *watched) bool { return places[w.key] == most })
		bs.watched = slices.Delete(bs.watched, oldest, oldest+1)
	}
	w.until, bs.watched = now.Add(watchFor), append(bs.watched, w)
	if w.past == nil {
		bs.extend(w)
	}
}

func (bs *balances) find(n uint32) int {
	return slices.IndexFunc(bs.watched, func(w *watched) bool { return w.treasury == n })
}

// at returns a watched treasury's figures after an epoch.
func (bs *balances) at(n uint32, epoch uint64) (treasury.Summary, error) {
	if i := bs.find(n); i >= 0 {
		past := bs.watched[i].past
		if at, found := slices.BinarySearchFunc(past, epoch, func(s treasury.Summary, e uint64) int { return cmp.Compare(s.Epoch, e) }); found {
			return past[at], nil
		}
	}
	return treasury.Summary{}, errEpochGone
}

// note runs after each epoch.
func (bs *balances) note(now time.Time) {
	bs.watched = slices.DeleteFunc(bs.watched, func(w *watched) bool { return now.After(w.until) })
	for _, w := range bs.watched {
		bs.extend(w)
	}
}

func (bs *balances) extend(w *watched) {
	if a, err := bs.treasury.Account(w.treasury); err == nil { // otherwise the reader gets the error itself
		w.past = append(w.past[max(len(w.past)+1-keptEpochs, 0):], a.Summary())
	}
}
