package ledger

import "quorate/internal/base/bitcoin"

// Previewing is a [Ledger] that can tell what is on its way into the feed. The plan never hears of that.
type Previewing interface {
	// Unburied returns what the node held at its last poll. It fails with [ErrBehind] until that is all known.
	Unburied() (*Unburied, error)
}

// Unburied is one node's word on what lies past a position of the feed. It never changes.
type Unburied struct {
	Position uint64
	Arrivals []Arrival // the largest first, and dropped ones last
	// Omitted is the largest amount that a full list has left out, or 0.
	Omitted bitcoin.Amount
	Spends  []MinedSpend // the deepest first
}

// Arrival is an output that will be a [Deposit] if it gets deep enough.
type Arrival struct {
	bitcoin.Outpoint
	Amount        bitcoin.Amount
	Place         bitcoin.Place
	Script        []byte
	From          Origin
	Hops          Hops
	Confirmations int64 // 0 in the mempool
	Dropped       bool  // the node had it lately, and no longer does
}

// MinedSpend is a transaction of a treasury that is in a block.
type MinedSpend struct {
	TxID          bitcoin.TxID
	Treasury      uint32
	Confirmations int64
}
