package ledger

import (
	"context"

	"quorate/internal/base/bitcoin"
)

// History is a node's record of the treasuries that it watches, for audits and successions. A treasury is named by the
// script that takes its change, and positions are those of its group's feed. A Bitcoin node keeps no such
// record, so an adapter for one must.
type History interface {
	// Totals returns what a treasury has received, paid and still holds.
	Totals(ctx context.Context, script []byte) (Totals, error)
	// Transactions passes each the treasury's spends that confirmed at positions in (after, upTo], in feed
	// order. It stops early at the head. The caller may keep them.
	Transactions(ctx context.Context, script []byte, after, upTo uint64, each func(Transaction) error) error
}

// Totals is the confirmed state of a treasury. Minted + Received = Unspent + Paid + Fees.
type Totals struct {
	Head     uint64         `json:"head"`     // the position that the confirmed figures belong to
	Minted   bitcoin.Amount `json:"minted"`   // deposits from the simulated ledger's faucet
	Received bitcoin.Amount `json:"received"` // all other deposits
	Unspent  bitcoin.Amount `json:"unspent"`
	Paid     bitcoin.Amount `json:"paid"` // outputs to other addresses
	Fees     bitcoin.Amount `json:"fees"`
	Coins    uint64         `json:"coins"`  // how many are unspent
	Spends   uint64         `json:"spends"` // confirmed transactions

	Mempool int `json:"mempool"` // transactions that wait to confirm
	// Outbox counts a [Courier]'s confirmed payments that are on their way to another treasury.
	Outbox int `json:"outbox"`
}

// Transaction is one that spends a treasury's coins.
type Transaction struct {
	Position uint64 // of the entry that confirmed it; 0 while it is in the mempool
	Fee      bitcoin.Amount
	// Raw is the wire format, for [bitcoin.ParseTx]. It has a witness only if the node keeps them.
	Raw []byte
}
