// Package tag ties a payment's transaction to its ids, and says what kind any transaction is: see [KindOf].
//
// Without a tag, a group that has forgotten a payment would plan the very same transaction for another id with
// that address and amount, and take the old payment for the new one's. With it the old one stays unknown and the
// group halts, and a salvage can prove which id it was for.
package tag

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

const (
	// noRelativeLock is the bit that keeps a sequence from being a lock (BIP 68).
	noRelativeLock = 1 << 31
	// maxSequence leaves out the final sequence, and the two below it that wallets use.
	maxSequence = 0xfffffffc
)

// Subject is what a tag is about: a requester's name, and then the ids in the order of their outputs.
type Subject []byte

// Of begins a subject in room, which may be nil.
func Of(room []byte, requester string) Subject { return codec.AppendBytes(room[:0], requester) }

// Add appends the next id.
func (s Subject) Add(id []byte) Subject { return codec.AppendBytes(s, id) }

// Sequence returns the tag under a charter's key, as the sequence of the transaction's first input. It shows
// 31 bits of the hash, so nobody can extend that to another subject's.
func (s Subject) Sequence(key [32]byte) uint32 {
	var room [256]byte
	return SequenceOf(sha256.Sum256(s.AppendKeyed(room[:0], &key)))
}

// AppendKeyed appends what [Subject.Sequence] hashes, for those who hash many at once.
func (s Subject) AppendKeyed(dst []byte, key *[32]byte) []byte {
	return append(append(dst, key[:]...), s...)
}

// SequenceOf returns the tag for the SHA-256 of what [Subject.AppendKeyed] appended.
func SequenceOf(hash [32]byte) uint32 {
	return min(binary.LittleEndian.Uint32(hash[:])|noRelativeLock, maxSequence)
}

// LockTime returns the tag that version 4 of the plan gave a payment, with no key. The ledger keeps those for ever.
func (s Subject) LockTime() uint32 {
	hash := sha256.Sum256(s)
	return binary.LittleEndian.Uint32(hash[:])
}

// Replaceable is a sequence that is no tag, and lets nodes take a dearer transaction in its place.
const Replaceable = noRelativeLock

// IsSequence reports whether this may be a [Subject.Sequence]. The bit alone is some wallets' default, so it counts as
// none. One tag in 2^31 is that too, and its payment then proves nothing, like any that has no tag.
func IsSequence(sequence uint32) bool { return sequence > noRelativeLock && sequence <= maxSequence }

// isOn reports whether a transaction has either kind of tag. A wallet's lock time is none: it comes with a sequence that
// isn't final, or it would lock nothing.
func isOn(tx *bitcoin.Tx) bool {
	return IsSequence(tx.Sequence(0)) || tx.LockTime != 0 && tx.Sequence(0) == math.MaxUint32
}
