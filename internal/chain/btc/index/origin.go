package index

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/core/ledger"
)

// payer says whose coins an output came from. It is known before the output's owner may be.
type payer uint64

const (
	stranger payer = iota
	predecessor
	firstTreasury
)

func treasuryAsPayer(treasury uint32) payer { return firstTreasury + payer(treasury) }

func (c *Coin) origin() ledger.Origin {
	switch c.payer {
	case predecessor:
		return ledger.Predecessor
	case treasuryAsPayer(c.Treasury):
		return ledger.Itself
	}
	return ledger.Outside
}

// unlocksPredecessor has only the witness to go by, since an earlier group's coins are older than the starting block.
// A miner could imitate one, and so mislabel a deposit of its own money.
func (g *group) unlocksPredecessor(in *wire.TxIn) bool {
	return unlocked(in, g.ancestors) >= 0
}

// Inherits reports whether a transaction spends coins of the group's predecessor.
func (ix *Index) Inherits(tx *wire.MsgTx) bool {
	return ix.ancestors != nil && slices.ContainsFunc(tx.TxIn, ix.unlocksPredecessor)
}
