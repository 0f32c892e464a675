package bitcoin

import (
	"crypto/sha256"
	"slices"
)

// noteHash hashes more than 32 bytes, and a transaction's signature hash exactly 32. So no signed note can spend a coin.
func noteHash(note []byte) *[32]byte {
	hash := sha256.Sum256(slices.Concat([]byte("quorate note, signed by a wallet key 1"), note))
	return &hash
}

// SignNote signs a message that is no transaction.
func (k PrivateKey) SignNote(note []byte) Signature { return k.sign(noteHash(note)) }

// VerifyNote reports whether sig is the result of [PrivateKey.SignNote] with p's secret.
func (p PublicKey) VerifyNote(note []byte, sig Signature) bool { return p.Verify(noteHash(note), &sig) }
