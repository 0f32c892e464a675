package order

import (
	"cmp"
	"iter"
	"slices"
)

// Bound returns e with payloads of at most limit bytes in all. A block that is left out keeps its
// place, which stays settled, and loses all else; its author proposes the contents again.
//
// Without it, liars could fill hundreds of skipped rounds and have them all ordered at once. Authors
// take turns by bytes, each with its newest block first. So an honest block gives way only if it would
// take its author past what every other author is given.
func (e Epoch) Bound(limit int) Epoch {
	type claim struct{ index, upTo int } // upTo: its author's bytes, from the newest block to this one
	claims, authors, total := make([]claim, len(e.Blocks)), map[int]int{}, 0
	for i, b := range e.Blocks {
		claims[i].index, total = i, total+b.payloadSize()
	}
	if total <= limit {
		return e
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(e.Blocks[b.index].Round, e.Blocks[a.index].Round) })
	for i, c := range claims {
		b := e.Blocks[c.index]
		authors[b.Author] += b.payloadSize()
		claims[i].upTo = authors[b.Author]
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.upTo, b.upTo) })
	e.Blocks = slices.Clone(e.Blocks)
	for _, c := range claims {
		if b := e.Blocks[c.index]; b.payloadSize() <= limit {
			limit -= b.payloadSize()
		} else {
			e.Blocks[c.index] = &Block{Ref: Ref{Round: b.Round, Author: b.Author}}
		}
	}
	return e
}

// Kept yields the blocks that [Epoch.Bound] has not left out.
func (e Epoch) Kept() iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		for _, b := range e.Blocks {
			if !b.LeftOut() && !yield(b) {
				return
			}
		}
	}
}

// LeftOut reports whether b is only the place of a block that [Epoch.Bound] left out.
func (b *Block) LeftOut() bool { return b.Format == 0 }
