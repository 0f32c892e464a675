package ecdsa

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding"
	"hash"
)

// nonces derives RFC 6979's nonces (section 3.2) on crypto/sha256, which uses the processor's SHA
// instructions. libsecp256k1's portable SHA-256 is a fifth of the cost of its signatures.
//
// crypto/hmac would allocate for each of a nonce's three keys, so HMAC is spelled out here.
type nonces struct {
	sha    sha
	first  hmacKey // the first K, which is zero, having already taken in V, 0x00 and the private key
	k      hmacKey
	v, sum [32]byte
	block  [sha256.BlockSize]byte
}

// sha is a SHA-256 whose state can be saved and restored.
type sha interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// hmacKey is the saved states of HMAC's two hashes.
type hmacKey struct{ inner, outer []byte }

var (
	firstV   = [32]byte(bytes.Repeat([]byte{1}, 32))
	innerPad = [sha256.BlockSize]byte(bytes.Repeat([]byte{0x36}, sha256.BlockSize))
	outerPad = [sha256.BlockSize]byte(bytes.Repeat([]byte{0x5c}, sha256.BlockSize))
	byteZero = []byte{0}
	byteOne  = []byte{1}
)

func newNonces() nonces { return nonces{sha: sha256.New().(sha)} }

// derive sets dst[i] to the first candidate for hashes[i], which must be below the order.
// It leaves nothing of the key or the nonces in n.
func (n *nonces) derive(dst []scalar, key *scalar, hashes []scalar) {
	n.sum = [32]byte{}
	n.setKey(&n.first, &n.sum) // step c
	n.restore(n.first.inner)
	n.sha.Write(firstV[:]) // step b
	n.sha.Write(byteZero)
	n.sha.Write(key[:])
	n.save(&n.first.inner)

	for i := range hashes {
		n.mac(&n.sum, &n.first, hashes[i][:]) // step d
		n.setKey(&n.k, &n.sum)
		n.mac(&n.v, &n.k, firstV[:])                               // step e
		n.mac(&n.sum, &n.k, n.v[:], byteOne, key[:], hashes[i][:]) // step f
		n.setKey(&n.k, &n.sum)
		n.mac(&n.v, &n.k, n.v[:])    // step g
		n.mac(&dst[i], &n.k, n.v[:]) // step h
	}

	n.v, n.sum = [32]byte{}, [32]byte{}
	n.setKey(&n.first, &n.sum)
	n.setKey(&n.k, &n.sum)
	n.restore(n.k.inner) // this overwrites the hash's buffer too
}

func (n *nonces) setKey(k *hmacKey, key *[32]byte) {
	n.pad(&k.inner, &innerPad, key)
	n.pad(&k.outer, &outerPad, key)
}

func (n *nonces) pad(state *[]byte, pad *[sha256.BlockSize]byte, key *[32]byte) {
	n.block = *pad
	subtle.XORBytes(n.block[:], pad[:], key[:])
	n.sha.Reset()
	n.sha.Write(n.block[:])
	n.save(state)
}

func (n *nonces) mac(dst *[32]byte, k *hmacKey, message ...[]byte) {
	n.restore(k.inner)
	for _, part := range message {
		n.sha.Write(part)
	}
	n.sha.Sum(dst[:0])
	n.restore(k.outer)
	n.sha.Write(dst[:])
	n.sha.Sum(dst[:0])
}

func (n *nonces) save(state *[]byte) {
	var err error
	if *state, err = n.sha.AppendBinary((*state)[:0]); err != nil {
		panic("ecdsa: saving a hash's state: " + err.Error())
	}
}

func (n *nonces) restore(state []byte) {
	if err := n.sha.UnmarshalBinary(state); err != nil {
		panic("ecdsa: restoring a hash's state: " + err.Error())
	}
}
