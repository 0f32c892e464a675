package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/base/room"
	"quorate/internal/base/scratch"
	"quorate/internal/core/ledger"
)

// Entry is a [ledger.Entry] as a node stores and sends it.
type Entry struct {
	Position uint64
	Hash     [32]byte
	Spends   []bitcoin.TxID
	Deposits []bitcoin.Coin
	Labels   Labels // of the deposits
}

// Update is one frame of a feed.
type Update struct {
	Current bool
	Room    room.Level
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
	if e.Labels.Placed() {
		*room = appendLabels(*room, e.Labels)
	}
	e.Hash = sha256.Sum256(*room)
}

// Of returns the entry as one in a group's feed. The scripts are those of [ledger.Node.Watch].
func (e *Entry) Of(scripts ...[]byte) ledger.Entry {
	entry := ledger.Entry{Position: e.Position, Hash: e.Hash, Spends: e.Spends}
	if len(e.Deposits) > 0 && e.Labels == nil {
		entry.Deposits = []ledger.Deposit{{Coins: e.Deposits}}
	}
	entry.Deposits = slices.Grow(entry.Deposits, len(e.Labels))
	for start, end := range e.Labels.runs {
		at, payer := e.Labels[start].Place, e.Labels[start].Payer
		d := ledger.Deposit{Treasury: at.Treasury, Index: at.Index, Hops: payer.Hops, Coins: e.Deposits[start:end:end]}
		if payer.Group == string(scripts[0]) && payer.Treasury == at.Treasury {
			d.From = ledger.Itself
		} else if slices.ContainsFunc(scripts[1:], func(earlier []byte) bool { return payer.Group == string(earlier) }) {
			d.From = ledger.Predecessor
		}
		entry.Deposits = append(entry.Deposits, d)
	}
	return entry
}

// Plain returns a feed's frames for a follower that has not asked for labels. An entry keeps
// them if a coin lies at another address than the charter's, so that such a follower stops there.
func Plain(frames []byte) (plain []byte) {
	for in := bytes.NewReader(frames); in.Len() > 0; {
		frame, err := ReadFrame(in, nil)
		invariant.Assert(err == nil, "a node sends whole frames")
		u := ReadUpdate(codec.NewReader(frame))
		var entries []byte
		for _, e := range u.Entries {
			if !e.Labels.Placed() {
				e.Labels = nil
			}
			entries = AppendEntry(entries, &e)
		}
		plain = AppendUpdate(plain, Update{Current: u.Current, FeeRate: u.FeeRate, Mempool: u.Mempool}, entries)
	}
	return plain
}
