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

// Holding is a member's claim of an address.
type Holding struct {
	Swap
	Known uint64 // the position up to which the new holder's group has imported or applied the feed
}

// Append appends the claim.
func (h *Holding) Append(dst []byte) []byte {
	return codec.AppendUvarint(h.Swap.Append(dst), h.Known)
}

// Read reads what Append wrote.
func (h *Holding) Read(r *codec.Reader) {
	h.Swap.Read(r)
	h.Known = r.Uvarint()
}

// Note returns what a member signs.
func (h *Holding) Note() []byte { return h.Append([]byte(Hold)) }
