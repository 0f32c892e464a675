package ledger

import (
	"context"
	"time"

	"quorate/internal/base/bitcoin"
)

// Previewing is a [Ledger] that can tell what is on its way into the feed. The plan never hears of that.
type Previewing interface {
	// Unburied returns what the node held at its last poll. It fails with [ErrBehind] until that is all known.
	Unburied() (*Unburied, error)
	// Incoming sums up the arrivals at the wallets below a number. It covers all that the node had before the call, or fails.
	Incoming(ctx context.Context, below int) (Incoming, error)
}

// Incoming is what a node knows to be on its way to some wallets, past a position of the feed.
type Incoming struct {
	Position uint64
	Amount   bitcoin.Amount
}

// IncomingTo asks a ledger for that. One that is not [Previewing] shows a deposit only after [Terms.Delay], which the caller must let pass first.
func IncomingTo(ctx context.Context, l Ledger, below int) (Incoming, error) {
	if previewing, ok := l.(Previewing); ok {
		return previewing.Incoming(ctx, below)
	}
	head, err := l.Settle(ctx)
	return Incoming{Position: head}, err
}

// Unburied is one node's word on what lies past a position of the feed. It never changes.
type Unburied struct {
	Position uint64
	AsOf     time.Time // it lacks nothing that the node had then, unless Omitted says so
	Arrivals []Arrival // the largest first, and dropped ones last
	// Omitted is the largest amount that a full list has left out, or 0.
	Omitted bitcoin.Amount
	Spends  []MinedSpend // the deepest first
}

// Arrival is an output that will be a [Deposit] if it gets deep enough. A coinbase's must also mature, and so can have more confirmations than a deposit needs.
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
