//go:build cgo

package bitcoin

import "github.com/ethereum/go-ethereum/crypto/secp256k1"

// Valid reports whether k is in range. Check a key that comes from a file: using an invalid one panics.
func (k PrivateKey) Valid() bool {
	_, err := secp256k1.Sign(make([]byte, 32), k[:])
	return err == nil
}

// Public returns the key that verifies k's signatures.
func (k PrivateKey) Public() PublicKey {
	curve := secp256k1.S256()
	return PublicKey(secp256k1.CompressPubkey(curve.ScalarBaseMult(k[:])))
}

// sign is deterministic (RFC 6979) and runs in constant time.
func (k *PrivateKey) sign(hash *[32]byte) Signature {
	sig, err := secp256k1.Sign(hash[:], k[:])
	if err != nil {
		panic("bitcoin: signing with an invalid key: " + err.Error())
	}
	return Signature(sig[:len(Signature{})])
}

// Valid reports whether p is a point on the curve.
func (p PublicKey) Valid() bool {
	x, _ := secp256k1.DecompressPubkey(p[:])
	return x != nil
}

// Verify reports whether sig is p's signature of hash. Like relaying nodes, it refuses a high s.
func (p *PublicKey) Verify(hash *[32]byte, sig *Signature) bool {
	return secp256k1.VerifySignature(p[:], hash[:], sig[:])
}
