package ledger

import (
	"errors"
	"fmt"
)

var (
	// ErrForked means that a ledger lacks a history that it once showed, and won't get it back by itself: it was
	// reorganised, restored from an old copy, or swapped for another. It halts a signer.
	ErrForked = errors.New("the ledger has another history")
	// ErrBehind means that a node has yet to get as far as others of its chain. Waiting mends that.
	ErrBehind = errors.New("the ledger node is behind")
)

// Point is a place in a group's feed. The zero Point is before the first entry.
type Point struct {
	Position uint64
	Hash     [32]byte // of the entry at Position; zero if it is not known
}

// Point returns the place just after the entry.
func (e *Entry) Point() Point { return Point{e.Position, e.Hash} }

// CheckAgainst fails unless a node's history contains p. found is that node's entry at p's position, or its last
// if it has fewer. That is [ErrBehind] if the node [Terms.MayLag], and any other difference is [ErrForked].
func (p Point) CheckAgainst(found Entry, terms Terms) error {
	switch {
	case found.Position < p.Position && terms.MayLag:
		return fmt.Errorf("%w: it is at %s, and the group at position %d", ErrBehind, found.place(), p.Position)
	case found.Position < p.Position:
		return fmt.Errorf("%w: position %d is beyond its head, %d", ErrForked, p.Position, found.Position)
	case p.Hash != [32]byte{} && p.Hash != found.Hash:
		return fmt.Errorf("%w: at %s its hash is %x, not %x", ErrForked, found.place(), found.Hash, p.Hash)
	}
	return nil
}

func (e *Entry) place() string {
	if e.Height == 0 {
		return fmt.Sprintf("position %d", e.Position)
	}
	return fmt.Sprintf("position %d (height %d)", e.Position, e.Height)
}
