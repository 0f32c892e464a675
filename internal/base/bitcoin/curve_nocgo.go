//go:build !cgo

package bitcoin

import (
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
)

// This file lets package client build without a C compiler. A client checks keys, and never signs with one.

// Valid reports whether k is in range.
func (k PrivateKey) Valid() bool {
	var s btcec.ModNScalar
	return !s.SetByteSlice(k[:]) && !s.IsZero()
}

// Public returns the key that verifies k's signatures.
func (k PrivateKey) Public() PublicKey {
	_, public := btcec.PrivKeyFromBytes(k[:])
	return PublicKey(public.SerializeCompressed())
}

// sign has no pure Go form, because btcec doesn't sign in constant time. The signer's program doesn't compile without cgo.
func (*PrivateKey) sign(*[32]byte) Signature { panic("bitcoin: signing needs cgo") }

// Valid reports whether p is a point on the curve.
func (p PublicKey) Valid() bool {
	_, err := btcec.ParsePubKey(p[:])
	return err == nil
}

// Verify reports whether sig is p's signature of hash. Like relaying nodes, it refuses a high s.
func (p *PublicKey) Verify(hash *[32]byte, sig *Signature) bool {
	key, err := btcec.ParsePubKey(p[:])
	var r, s btcec.ModNScalar
	if err != nil || r.SetByteSlice(sig[:32]) || s.SetByteSlice(sig[32:]) {
		return false
	}
	return !s.IsOverHalfOrder() && ecdsa.NewSignature(&r, &s).Verify(hash[:], key)
}
