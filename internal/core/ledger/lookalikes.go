package ledger

import (
	"context"

	"quorate/internal/base/bitcoin"
)

// Lookalikes is the outputs in some entries' [Entry.Lookalikes], by treasury. One that a treasury has counted is a forged deposit.
type Lookalikes map[uint32]map[bitcoin.Outpoint]bool

// ReadLookalikes reads the feed up to a position. It calls progress for each entry.
func ReadLookalikes(ctx context.Context, l Ledger, upTo uint64, progress func()) (Lookalikes, error) {
	found := Lookalikes{}
	return found, EachEntry(ctx, l, upTo, func(e Entry) {
		progress()
		found.Add(&e)
	})
}

// Add adds an entry's.
func (found Lookalikes) Add(e *Entry) {
	for _, d := range e.Lookalikes {
		if found[d.Treasury] == nil {
			found[d.Treasury] = map[bitcoin.Outpoint]bool{}
		}
		for _, c := range d.Coins {
			found[d.Treasury][c.Outpoint] = true
		}
	}
}
