// Package ledger is all that signers and commands know of the chain. A [Node] is one back end's node, and
// a [Ledger] is the chain as one group sees it there.
//
// The interfaces are shaped after Bitcoin, where each operator has a node that may lag, evict or reorganise.
// Package chain opens a node, of the simulated ledger or of Bitcoin.
package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/room"
)

// MaxEntryEvents is the most spends and deposits, together, in one [Entry].
const MaxEntryEvents = 1000

var (
	// ErrNotFound means that the node does not know the transaction.
	ErrNotFound = errors.New("not found")
	// ErrNoAnswer is in every error but a definite no. The call may have had its effect, and says
	// nothing of what the ledger holds.
	ErrNoAnswer = errors.New("the ledger gave no answer")
)

// Node is a client of one node. It may be called concurrently. No call retries by itself, and each is safe to repeat.
type Node interface {
	History

	// Watch returns the ledger of a group. The first script is its charter's address, and a second its predecessor's.
	Watch(scripts ...[]byte) Ledger

	// Transaction looks up one of a treasury's spends, confirmed or not. The error wraps [ErrNotFound] if there is none.
	Transaction(ctx context.Context, script []byte, id bitcoin.TxID) (Transaction, error)

	// Holder returns the fingerprint of the charter that is noted as spending script's coins, or zero.
	// The note is the node's own, and not on the chain.
	Holder(ctx context.Context, script []byte) ([32]byte, error)

	// Close drops the connections that no call is using.
	Close()
}

// Ledger is the chain as one group sees it: one feed, with one position, over all the scripts that it watches.
type Ledger interface {
	// Submit offers transactions that spend the watched coins, and returns a result for each.
	// They are taken in order, and one may spend the output of another that is not yet confirmed.
	// After an error, any of them may have been accepted.
	Submit(ctx context.Context, txs [][]byte) ([]Result, error)

	// Follow sends the entries after a point and the whole present mempool, in bounded updates;
	// then an update that is Current; then each change as it happens. It uses one connection and
	// returns when that breaks or falls silent, or when each fails. The caller retries.
	//
	// If the node's history does not contain after, Follow sends nothing, and returns the error
	// of [Point.CheckAgainst]. With a zero Hash, only the position must exist.
	Follow(ctx context.Context, after Point, each func(Update) error) error

	// Coins lists the unspent coins that were created at positions up to upTo, in bounded chunks.
	// The order is the same for every caller.
	Coins(ctx context.Context, upTo uint64, each func([]bitcoin.Coin) error) error

	// Head returns the position of the last entry, or 0 if there is none. It is a fresh read: it
	// covers all that the feed had shown before the call.
	Head(ctx context.Context) (uint64, error)

	// Settle is Head, but also covers every payment to the group that had been confirmed to its
	// payer before the call. It may take longer, and fails if it can't be sure.
	Settle(ctx context.Context) (uint64, error)
}

// Entry is one step of a group's feed of confirmed events. It is durable before it is shown,
// and the same at all nodes for ever. It holds up to [MaxEntryEvents] events, so a block gives any number of entries.
type Entry struct {
	// Position counts 1, 2, 3... without gaps, over all the watched scripts.
	Position uint64
	// Height is that of the block with the events. It is for people, and zero on a ledger that numbers no blocks.
	Height uint64
	// Hash names the whole history up to and including this entry. It is never zero.
	Hash [32]byte
	// Spends are the transactions that spend the watched coins, parents first. [Transaction.Abandoned] ones are left out.
	Spends []bitcoin.TxID
	// Deposits are the outputs to watched addresses, except change: an output to a home of the treasury that
	// has its transaction's first input (see [Change]). One that was paid before its address was watched comes in a later entry.
	Deposits []Deposit
	// Lookalikes are outputs to scripts that only begin like a watched address. Nobody can spend them, and they are no
	// events. Release 0.5.0 took them for deposits on Bitcoin, so a group's records may have some.
	Lookalikes []Deposit
}

// Deposit is some coins in a row that pay one watched address. Index is a [bitcoin.Place]'s, so it also has the wallet.
type Deposit struct {
	Treasury, Index uint32
	From            Origin
	Hops            Hops
	Coins           []bitcoin.Coin
}

// Place returns the address.
func (d *Deposit) Place() bitcoin.Place { return bitcoin.Place{Treasury: d.Treasury, Index: d.Index} }

// Origin says whose coins a deposit's transaction spent. For whose money that is, see [OriginOf].
type Origin uint8

// The origins.
const (
	Outside     Origin = iota // anyone else's, be it another treasury of the group
	Itself                    // the treasury's own
	Predecessor               // those of the group that this one succeeds
)

func (o Origin) String() string { return [...]string{"outside", "itself", "predecessor"}[o] }

// Events counts the entry's spends and deposited coins.
func (e *Entry) Events() int {
	events := len(e.Spends)
	for _, d := range e.Deposits {
		events += len(d.Coins)
	}
	return events
}

// PaidTo returns the coins that the entry deposits at an address. The caller must not change them.
func (e *Entry) PaidTo(treasury, index uint32) (coins []bitcoin.Coin) {
	for _, d := range e.Deposits {
		switch {
		case d.Treasury != treasury || d.Index != index:
		case coins == nil:
			coins = slices.Clip(d.Coins)
		default:
			coins = append(coins, d.Coins...)
		}
	}
	return coins
}

// Update is one message of a stream. The receiver may keep its slices.
type Update struct {
	// Mempool lists spends that are in no entry yet, which includes those in a block that is not deep enough.
	// One may be listed twice, or confirm without being listed, but none is listed after the entry that
	// confirms it. The node holds it until it confirms, is Evicted, or the stream ends.
	Mempool []bitcoin.TxID
	// Evicted lists those that the node has dropped. They confirm only if they are submitted again.
	Evicted []bitcoin.TxID
	Entries []Entry
	// Blocks replaces the last, unless it is nil. Only a ledger on Bitcoin has them.
	Blocks *Blocks
	// Current says that the follower has now heard of all that the node knew when it connected.
	Current bool
	// Room is that on the node's disk. A full one can only finish the payments that are under way.
	Room room.Level
	// FeeRate is the ledger's advice, in satoshis for each vbyte. A Bitcoin node may have none, which is 0.
	FeeRate bitcoin.Amount
	// FeeFloor is the least rate that a Bitcoin node takes. No advice is below it.
	FeeFloor bitcoin.Amount
	// DustRises says that the node's dust limit is the default times its floor.
	DustRises bool
	// Dispute says, unless it is empty, how an entry differs from the one that the group applied: see [Informed].
	Dispute string
	// Prepared is the wallet that the ledger was told to expect, once it is ready for that: see [Preparing].
	Prepared string
	Terms
}

// Blocks is what a node's chain has beyond the entries of a stream so far. A reorganisation can undo any of it.
type Blocks struct {
	Tip      uint64 // the height of the last
	Searched bool   // Mined is complete
	// Mined are the spends in them. Each has been listed in [Update.Mempool].
	Mined []bitcoin.TxID
}

// Terms say what to expect of a sound node. They are the same throughout a stream.
type Terms struct {
	// Delay is how long a spend usually waits for its entry.
	Delay time.Duration
	// MayLag says that the node has one of many copies of the chain. Otherwise it has the only
	// one, and what it lacks is lost.
	MayLag bool
}

// Verdict is the ledger's answer to a transaction.
type Verdict uint8

// The verdicts.
const (
	// Accepted means that the transaction is in the mempool or confirmed, perhaps from earlier.
	Accepted Verdict = iota
	// BadSignature means that the witness does not unlock the inputs.
	BadSignature
	// MissingInput means that an input does not exist, or that another transaction spent it.
	MissingInput
	// Rejected covers every other reason, including one that passes, such as a full mempool.
	Rejected
)

func (v Verdict) String() string {
	switch v {
	case Accepted:
		return "accepted"
	case BadSignature:
		return "bad signature"
	case MissingInput:
		return "missing input"
	default:
		return "rejected"
	}
}

// Result is a verdict and, unless that is Accepted, its reason in words for a person.
type Result struct {
	Verdict Verdict
	Reason  string
}
