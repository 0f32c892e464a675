package order

import (
	"iter"
	"math/bits"
)

// Set is a set of signers, by their place in the charter.
type Set uint32

// Everyone returns the set of all signers in a group of the given size.
func Everyone(size int) Set { return 1<<size - 1 }

// With returns s and signer.
func (s Set) With(signer int) Set { return s | 1<<signer }

// Without returns s less signer.
func (s Set) Without(signer int) Set { return s &^ (1 << signer) }

// Has reports whether signer is in s.
func (s Set) Has(signer int) bool { return s&(1<<signer) != 0 }

// Len returns the number of signers in s.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// After returns the first signer in s that follows signer, wrapping around. s must not be empty.
func (s Set) After(signer int) int {
	if later := s &^ Everyone(signer+1); later != 0 {
		s = later
	}
	return bits.TrailingZeros32(uint32(s))
}

// All yields the signers in s in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros32(uint32(rest))); {
			rest &= rest - 1
		}
	}
}
