package ledger

// This file holds what only the simulated ledger offers: a faucet, and its record for audits.

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"strconv"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// MaxDeposit is the most coins that one call can mint or deposit.
const MaxDeposit = 50 * MaxEntryEvents

// mintOutputs is how many minted coins share a txid. Each txid costs the node memory and a look-up.
const mintOutputs = 50

// Minted returns the coins that minting amounts to script under key makes. Their outpoints depend
// only on script, key and place in the list, which is why minting again makes nothing new.
func Minted(script []byte, key string, amounts []bitcoin.Amount) []bitcoin.Coin {
	seed := codec.AppendBytes(codec.AppendBytes([]byte("quorate mint 1"), script), key)
	seed = append(seed, make([]byte, 4)...)
	coins := make([]bitcoin.Coin, len(amounts))
	var id bitcoin.TxID
	for i, amount := range amounts {
		if i%mintOutputs == 0 {
			binary.BigEndian.PutUint32(seed[len(seed)-4:], uint32(i))
			id = sha256.Sum256(seed)
		}
		coins[i] = bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id, Index: uint32(i % mintOutputs)}, Amount: amount}
	}
	return coins
}

// Opening yields the deposits of entries 1, 2, 3... of a new address that is funded with amounts.
// It is also the order in which [Ledger.Coins] lists them, so a charter's opening can be
// worked out before any ledger runs.
func Opening(script []byte, amounts iter.Seq[bitcoin.Amount]) iter.Seq[[]bitcoin.Coin] {
	return func(yield func([]bitcoin.Coin) bool) {
		entry, position := make([]bitcoin.Amount, 0, MaxEntryEvents), 0
		flush := func() bool {
			position++
			coins := Minted(script, "\x00opening "+strconv.Itoa(position), entry)
			entry = entry[:0]
			return yield(coins)
		}
		for amount := range amounts {
			if entry = append(entry, amount); len(entry) == MaxEntryEvents && !flush() {
				return
			}
		}
		if len(entry) > 0 {
			flush()
		}
	}
}

// Totals is the confirmed state of an address. Minted + Received = Unspent + Paid + Fees.
type Totals struct {
	Head     uint64         `json:"head"`     // the position that the confirmed figures belong to
	Minted   bitcoin.Amount `json:"minted"`   // deposits from the faucet
	Received bitcoin.Amount `json:"received"` // deposits from other treasuries
	Unspent  bitcoin.Amount `json:"unspent"`
	Paid     bitcoin.Amount `json:"paid"` // outputs to other addresses
	Fees     bitcoin.Amount `json:"fees"`
	Coins    uint64         `json:"coins"`  // how many are unspent
	Spends   uint64         `json:"spends"` // confirmed transactions

	Mempool int `json:"mempool"` // transactions that wait to confirm
	// Outbox counts the whole node's confirmed payments that are on their way to another treasury.
	Outbox int `json:"outbox"`
}

// Delivery is a node's word that all its confirmed payments to an address are in that address's feed.
type Delivery struct {
	// Node is the other node that has the feed, or "" if it is this one.
	Node string `json:"node"`
	// Kept says that this node holds payments that it has made to the address, or been sent for it.
	Kept bool `json:"kept"`
}

// Transaction is one that spends an address's coins.
type Transaction struct {
	Position uint64 // of the entry that confirmed it; 0 while it is in the mempool
	Fee      bitcoin.Amount
	// Raw is the wire format, for [bitcoin.ParseTx]. It has a witness only if the node keeps them.
	Raw []byte
}
