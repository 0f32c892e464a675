package pool

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/prefetch"
	"quorate/internal/core/treasury/paged"
)

// A till holds the coins that a pool keeps in memory, each shelf's oldest first: see trays.go.
//
// They take several KB, and are seldom in the processor's cache. So each has a tag of one byte, and a pick searches those.
// A coin that is taken only loses its tag, and keeps its place until the till is next filled.
type till struct {
	coins paged.List[bitcoin.Coin]
	tags  paged.List[byte] // by place
}

// noTag marks the place of a coin that was taken. Shelves that far apart share a tag.
const noTag = 255

func tagOf(shelf int) byte { return byte(shelf % noTag) }

func newTill(s *paged.Store) till {
	return till{*paged.NewList[bitcoin.Coin](s), *paged.NewList[byte](s)}
}

func (t *till) add(c bitcoin.Coin) {
	t.coins.Append(c)
	t.tags.Append(tagOf(shelfOf(c.Amount)))
}

// find returns the place of a shelf's oldest coin from a place on, or -1.
func (t *till) find(shelf, from int) int {
	for place := t.findTag(shelf, from); place >= 0; place = t.findTag(shelf, place+1) {
		if shelfOf(t.at(place).Amount) == shelf {
			return place
		}
	}
	return -1
}

func (t *till) findTag(shelf, from int) int {
	if further := bytes.IndexByte(t.tags.Peek()[from:], tagOf(shelf)); further >= 0 {
		return from + further
	}
	return -1
}

func (t *till) at(place int) *bitcoin.Coin { return &t.coins.Peek()[place] }

func (t *till) take(place int) bitcoin.Coin {
	*t.tags.Get(place) = noTag
	return *t.at(place)
}

func (t *till) all() iter.Seq[bitcoin.Coin] {
	return func(yield func(bitcoin.Coin) bool) {
		for place, tag := range t.tags.Peek() {
			if tag != noTag && !yield(*t.at(place)) {
				return
			}
		}
	}
}

// closeGaps returns the coins, for reading until the next change.
func (t *till) closeGaps(s *paged.Store) []bitcoin.Coin {
	if bytes.IndexByte(t.tags.Peek(), noTag) >= 0 {
		t.fill(s, slices.AppendSeq(paged.Recycle(s, t.coins.Peek(), math.MaxInt), t.all()))
	}
	return t.coins.Peek()
}

// fill replaces the coins. In a trial, the new ones must share no memory with those.
func (t *till) fill(s *paged.Store, coins []bitcoin.Coin) {
	tags := slices.Grow(paged.Recycle(s, t.tags.Peek(), max(len(coins), tillRoom)), len(coins))
	for i := range coins {
		tags = append(tags, tagOf(shelfOf(coins[i].Amount)))
	}
	t.coins.Replace(coins)
	t.tags.Replace(tags)
}

// warmEnd fetches where the next coin goes.
func (t *till) warmEnd() {
	prefetch.End(t.coins.Peek())
	prefetch.End(t.tags.Peek())
}
