package ledger

// This file holds what only the simulated ledger offers: a faucet, and payments between its nodes.

import (
	"context"
	"crypto/ed25519"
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

// Courier is a [Node] of a ledger that is split by address, so that payments have to be carried between nodes.
type Courier interface {
	// Delivered returns once the payments to script that this node has confirmed are in that address's
	// feed, on whichever node. It fails if they can't be delivered now.
	Delivered(ctx context.Context, script []byte) (Delivery, error)
}

// Watching is a [Node] that knows which group each of its further addresses belongs to.
type Watching interface {
	// Endpoint is the same for all clients of one node.
	Endpoint() string
	// GroupsAt returns the script of its group's charter for each of these P2WSH scripts that the node watches.
	GroupsAt(ctx context.Context, scripts []string) (map[string]string, error)
}

// Keeping is a [Node] that keeps the coins of an address apart, in a stray account, until a group that watches it claims them.
type Keeping interface {
	// Strays lists the scripts of those accounts, in bounded chunks.
	Strays(ctx context.Context, each func(scripts []string) error) error
	// StrayCoins returns the confirmed coins in one.
	StrayCoins(ctx context.Context, script []byte) ([]bitcoin.Coin, error)
}

// Delivery is a node's word that all its confirmed payments to an address are in that address's feed.
type Delivery struct {
	// Node is the other node that has the feed, or "" if it is this one.
	Node string `json:"node"`
	// Kept says that this node holds payments that it has made to the address, or been sent for it.
	Kept bool `json:"kept"`
}

// Grant is one coin that the faucet gives to a watched address.
type Grant struct {
	Treasury, Index uint32
	Amount          bitcoin.Amount
}

// Vouching is a [Paced] ledger whose one node keeps the record of what a group watches. That node takes a
// range from more members than can be faulty, so nobody else can add a coin to the feed.
type Vouching interface {
	// VouchAs must be called before any other method.
	VouchAs(Member)
}

// Noting is a [Node] that keeps the note of each address's holder itself. The first note that a member signs stands.
type Noting interface {
	// NoteHolder makes a charter the holder of the address with a witness script. If another holds it, the call fails
	// or returns that one. key is a member's, or nil for a note that yields to any member's.
	NoteHolder(ctx context.Context, witness []byte, charter [32]byte, key *bitcoin.PrivateKey) (holder [32]byte, err error)
	// SignedHolder is [Node.Holder], but returns zero for a note that would yield.
	SignedHolder(ctx context.Context, script []byte) ([32]byte, error)
	// Feeds counts the node's answers to calls for any feed, and makes no call. A node that restarts must answer each again.
	Feeds() uint64
}

// Member is what one of a group's signers needs, to speak for the group's addresses.
type Member struct {
	Witness   []byte   // the witness script of the charter's address
	ChainCode [32]byte // from which the others are derived
	Key       bitcoin.PrivateKey
	Refused   func(error) // is told if the node won't watch a range

	// Once the members have changed, their identities vouch, and Key need not be the wallet's.
	Era        uint64 // with which they took their seats; 0 for the founders
	Identities []ed25519.PublicKey
	Identity   ed25519.PrivateKey
	Later      []bitcoin.PrivateKey // its keys of the wallets after the charter's, for a node that has missed changes

	// Wallets counts its committee's, after the charter's. It vouches for no later one, which may never begin. And it gets no
	// feed, and so signs nothing, until the node knows their homes: change to any other would be credited again, as a deposit.
	Wallets int
	// Open is its committee's oldest wallet that is not closed. It vouches for closing no later one.
	Open int
}
