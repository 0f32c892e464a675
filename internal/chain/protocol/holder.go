package protocol

import (
	"slices"

	"quorate/internal/base/codec"
)

// Swap asks that the charter with the fingerprint To hold an address.
type Swap struct {
	// From is the holder that it replaces, which may be zero. A member's claim that replaces nobody repeats To.
	From, To [32]byte
}

// Append appends the swap.
func (s *Swap) Append(dst []byte) []byte { return slices.Concat(dst, s.From[:], s.To[:]) }

// Read reads what Append wrote.
func (s *Swap) Read(r *codec.Reader) {
	r.Fill(s.From[:])
	r.Fill(s.To[:])
}

// Note returns what a member signs.
func (s *Swap) Note() []byte { return s.Append([]byte(Hold)) }
