package ledger

import (
	"context"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// History is a node's record of the groups that it watches, for audits and successions. A group is named by the
// script of its charter's address, and positions are those of its feed. A Bitcoin node keeps no such
// record, so an adapter for one must.
type History interface {
	// Totals returns what a group's treasuries have received, paid and still hold.
	Totals(ctx context.Context, script []byte) (Totals, error)
	// Transactions passes each the group's spends that confirmed at positions in (after, upTo], in feed
	// order. It stops early at the head. The caller may keep them.
	Transactions(ctx context.Context, script []byte, after, upTo uint64, each func(Transaction) error) error
}

// Books is a [History] that tells a group's treasuries apart.
type Books interface {
	// Books passes each the totals of every treasury that has had a coin, and always of treasury 0, by rising
	// number. They all have one Head, and add up to the group's, but for the spends of [NoTreasury]. A node that keeps
	// what a group watches passes the others too.
	Books(ctx context.Context, script []byte, each func(treasury uint32, t Totals) error) error
}

// Totals is the confirmed state of a treasury, or the sum over a group. Minted + Received = Unspent + Paid + Fees.
type Totals struct {
	Head     uint64         `json:"head"`     // the position that the confirmed figures belong to
	Minted   bitcoin.Amount `json:"minted"`   // deposits from the simulated ledger's faucet
	Received bitcoin.Amount `json:"received"` // all other deposits
	Unspent  bitcoin.Amount `json:"unspent"`
	Paid     bitcoin.Amount `json:"paid"` // all outputs but change
	Fees     bitcoin.Amount `json:"fees"`
	Coins    uint64         `json:"coins"`  // how many are unspent
	Spends   uint64         `json:"spends"` // confirmed transactions

	// Wallets counts those that the simulated ledger watches for the group, after the charter's.
	Wallets int `json:"wallets,omitzero"`
	// Deriving says that it has yet to derive some addresses of those, or of a range that it has taken.
	Deriving bool `json:"deriving,omitzero"`
	Mempool  int  `json:"mempool"` // transactions that wait to confirm
	// Outbox counts a [Courier]'s confirmed payments that are on their way to another treasury.
	Outbox int `json:"outbox"`
}

// NoTreasury is the treasury of a [Transaction] that spends only from addresses that the node was not told of.
const NoTreasury = math.MaxUint32 - 1

// Transaction is one that spends a treasury's coins.
type Transaction struct {
	Position uint64 // of the entry that confirmed it; 0 while it is in the mempool
	Fee      bitcoin.Amount
	Treasury uint32 // whose coin the first watched input is
	Mixed    bool   // another input is another treasury's, as in no template
	// Unwatched says that an input lay at an address of the group's keys that the node was not told of.
	Unwatched bool
	// Abandoned lists the watched inputs, if all lie in wallets that were closed by then. Such a spend is not the group's. So no
	// entry or mempool lists it, it has no change, and what it pays to the group's addresses comes as deposits from outside.
	// Each input's treasury books the whole input as paid.
	Abandoned []Input
	// Raw is the wire format, for [bitcoin.ParseTx]. It has a witness only if the node keeps them.
	Raw []byte
}

// Input is whose coin a transaction spends, and its amount.
type Input struct {
	Treasury uint32
	Amount   bitcoin.Amount
}

// AppendInputs appends a list of them.
func AppendInputs(dst []byte, inputs []Input) []byte {
	dst = codec.AppendInt(dst, len(inputs))
	for _, in := range inputs {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, uint64(in.Treasury)), uint64(in.Amount))
	}
	return dst
}

// ReadInputs reads what [AppendInputs] wrote.
func ReadInputs(r *codec.Reader) []Input {
	inputs := make([]Input, r.Count(r.Len(), 2))
	for i := range inputs {
		inputs[i] = Input{uint32(r.Int(math.MaxUint32)), bitcoin.ReadSum(r)}
	}
	return inputs
}

// OwnTransactions is [History.Transactions] without the abandoned ones.
func OwnTransactions(ctx context.Context, record History, script []byte, after, upTo uint64, each func(Transaction) error) error {
	return record.Transactions(ctx, script, after, upTo, func(t Transaction) error {
		if t.Abandoned != nil {
			return nil
		}
		return each(t)
	})
}
