package request

import (
	"crypto/sha256"
	"encoding/binary"
)

// Coverage is a checksum of a set of treasuries. A stream of all treasuries' events shows only those that list the
// reader's key at the moment, so a reader that must miss none says which it expects.
type Coverage uint64

// CoverageOf takes distinct numbers, in any order.
func CoverageOf(treasuries ...uint32) (c Coverage) {
	for _, n := range treasuries {
		sum := sha256.Sum256(binary.BigEndian.AppendUint32(nil, n))
		c ^= Coverage(binary.BigEndian.Uint64(sum[:]))
	}
	return c
}
