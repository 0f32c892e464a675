package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/scratch"
	"quorate/internal/core/ledger"
)

// Entry is a [ledger.Entry] as a node stores and sends it. Each address has its own feed, so it names no script.
type Entry struct {
	Position uint64
	Hash     [32]byte
	Spends   []bitcoin.TxID
	Deposits []bitcoin.Coin
}

// Update is one frame of a feed.
type Update struct {
	Current bool
	FeeRate bitcoin.Amount
	Mempool []bitcoin.TxID
	Entries []Entry
}

// Link sets the entry's Hash, from its other fields and the hash of the entry before it, which is
// zero for the first. Nodes and signers store these hashes, so the formula can never change.
func (e *Entry) Link(previous [32]byte) {
	room := scratch.Get()
	defer scratch.Put(room)
	b := binary.BigEndian.AppendUint64(append(append(*room, "quorate ledger entry 1"...), previous[:]...), e.Position)
	*room = bitcoin.AppendCoins(appendIDs(b, e.Spends), e.Deposits)
	e.Hash = sha256.Sum256(*room)
}

// Of returns the entry as one in the feed of script.
func (e *Entry) Of([]byte) ledger.Entry {
	entry := ledger.Entry{Position: e.Position, Hash: e.Hash, Spends: e.Spends}
	if len(e.Deposits) > 0 {
		entry.Deposits = []ledger.Deposit{{Coins: e.Deposits}}
	}
	return entry
}
