package protocol

import (
	"slices"

	"quorate/internal/base/codec"
)

// Swap asks that the charter with the fingerprint To hold an address.
type Swap struct {
	// From is the holder that it replaces, which may be zero. Only a node of release 0.5.0 replaces one.
	From, To [32]byte
}

// Append appends the swap.
func (s *Swap) Append(dst []byte) []byte { return slices.Concat(dst, s.From[:], s.To[:]) }

// Read reads what Append wrote.
func (s *Swap) Read(r *codec.Reader) {
	r.Fill(s.From[:])
	r.Fill(s.To[:])
}

// Founding asks that a charter be the first to hold an address.
type Founding struct {
	Charter [32]byte // its fingerprint
	Witness []byte   // the address's witness script, which only its first spend makes public
}

// Append appends the founding.
func (f *Founding) Append(dst []byte) []byte {
	return codec.AppendBytes(append(dst, f.Charter[:]...), f.Witness)
}

// Read reads what Append wrote.
func (f *Founding) Read(r *codec.Reader) {
	r.Fill(f.Charter[:])
	f.Witness = slices.Clone(r.Bytes(maxWitnessScript))
}

// Holding is a member's claim of an address: the fingerprint of the charter that it runs.
type Holding [32]byte

// Note returns what a member signs.
func (h Holding) Note() []byte { return append([]byte(Hold), h[:]...) }
