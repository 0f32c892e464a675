package btc

import (
	"errors"
	"fmt"

	"quorate/internal/chain/btc/index"
	"quorate/internal/core/ledger"
)

// A group applies the first reading of an entry that a weak quorum reports, and nothing halts a signer whose reading
// differs. Unless each compares its own, indexes can go wrong one by one in silence, until they are enough to win.

// maxUncompared is about a year's entries. An index that is further behind has the oldest left out.
const maxUncompared = 1 << 16

var errMisread = errors.New("this signer and its group have read the chain differently")

// comparison holds the index against what the group has applied.
type comparison struct {
	applied []ledger.Summary // that the index has yet to reach
	rebuilt bool             // a difference has had the index thrown away
	dispute string           // the first difference since
}

func (c *comparison) add(applied []ledger.Summary) {
	c.applied = append(c.applied, applied...)
	c.applied = c.applied[max(len(c.applied)-maxUncompared, 0):]
}

// run compares what the index has reached. At the first difference it fails with errMisread, and keeps that entry for the next index.
func (c *comparison) run(ix *index.Index, order index.Order) error {
	for ; len(c.applied) > 0 && c.applied[0].Position <= ix.Head().Position; c.applied = c.applied[1:] {
		applied := c.applied[0]
		entries, err := ix.Entries(order, applied.Position-1, applied.Position)
		if err != nil || len(entries) == 0 {
			return err
		}
		own := entries[0]
		if own.Hash != applied.Hash || own.Explains(applied) || c.dispute != "" { // another hash halts the signer
			continue
		}
		err = fmt.Errorf("%w: at position %d (height %d) the group counted %d deposits and %d spends, and this signer finds %d and %d",
			errMisread, own.Position, own.Height, applied.Deposits, applied.Spends, len(own.Deposits), len(own.Spends))
		if !c.rebuilt {
			c.rebuilt = true
			return err
		}
		c.dispute = err.Error() + ", though it has scanned the chain again"
	}
	return nil
}
