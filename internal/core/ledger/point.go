package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/scratch"
)

// ErrForked means that a ledger lacks a history that it once showed: it was emptied, restored from
// an old copy, or swapped for another.
var ErrForked = errors.New("the ledger has another history")

// Point is a place in an address's history. The zero Point is before the first entry.
type Point struct {
	Position uint64
	Hash     [32]byte // of the entry at Position; zero if it is not known
}

// Point returns the place just after the entry.
func (e *Entry) Point() Point { return Point{e.Position, e.Hash} }

// Link sets the entry's Hash, from its other fields and the hash of the entry before it, which is
// zero for the first. Ledgers and signers store these hashes, so the formula can never change.
func (e *Entry) Link(previous [32]byte) {
	room := scratch.Get()
	defer scratch.Put(room)
	b := binary.BigEndian.AppendUint64(append(append(*room, "quorate ledger entry 1"...), previous[:]...), e.Position)
	b = codec.AppendInt(b, len(e.Spends))
	for i := range e.Spends {
		b = append(b, e.Spends[i][:]...)
	}
	*room = bitcoin.AppendCoins(b, e.Deposits)
	e.Hash = sha256.Sum256(*room)
}

// CheckAgainst returns an error that wraps [ErrForked] unless a ledger's history contains p. found
// is that ledger's point at p's position, or its head if it is shorter.
func (p Point) CheckAgainst(found Point) error {
	switch {
	case found.Position < p.Position:
		return fmt.Errorf("%w: position %d is beyond its head, %d", ErrForked, p.Position, found.Position)
	case p.Hash != [32]byte{} && p.Hash != found.Hash:
		return fmt.Errorf("%w: at position %d its hash is %x, not %x", ErrForked, p.Position, found.Hash, p.Hash)
	}
	return nil
}
