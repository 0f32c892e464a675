package ecdsa

import (
	"bytes"
	"crypto/subtle"

	"quorate/internal/crypto/multisha"
)

// deriver derives RFC 6979's nonces (section 3.2) on crypto/sha256, which uses the processor's SHA
// instructions. libsecp256k1's portable SHA-256 is a fifth of the cost of its signatures.
//
// A nonce takes five HMACs under three keys. crypto/hmac would allocate for each key, and take
// one nonce at a time, so HMAC (RFC 2104) is spelled out here for several at once.
type deriver struct {
	sha     multisha.Batch
	n       int     // nonces under way
	first   hmacKey // the first K, which is zero, having already taken in V, 0x00 and the private key
	k       hmacKey
	v, sums [multisha.Size][32]byte
	padded  [multisha.Size][32]byte
}

// hmacKey is the states of HMAC's two hashes once they have taken in the key.
type hmacKey struct{ inner, outer multisha.Saved }

var (
	firstV   = bytes.Repeat([]byte{0x01}, 32)
	innerPad = bytes.Repeat([]byte{0x36}, 32) // half a block
	outerPad = bytes.Repeat([]byte{0x5c}, 32)
	byte0    = []byte{0x00}
	byte1    = []byte{0x01}
)

// derive sets nonces[i] to the first candidate for hashes[i], which must be below the order.
// It leaves nothing of the key or the nonces in d.
func (d *deriver) derive(nonces []scalar, key *scalar, hashes []scalar) {
	d.takeKey(key)
	for from, to := range parts(len(hashes), multisha.Size) {
		d.n = to - from
		d.deriveSome(nonces[from:to], key, hashes[from:to])
	}
	d.sha.Wipe(min(len(hashes), multisha.Size))
	*d = deriver{sha: d.sha}
}

// takeKey does the part of step d that doesn't depend on the hash.
func (d *deriver) takeKey(key *scalar) {
	d.n, d.sums[0] = 1, [32]byte{} // c: K = 0x00 0x00 ...
	d.setKey(&d.first)
	d.begin(&d.first)
	d.sha.WriteAll(firstV) // b: V = 0x01 0x01 ...
	d.sha.WriteAll(byte0)
	d.sha.WriteAll(key[:])
	d.sha.Save(&d.first.inner)
	for i := range d.first.inner {
		d.first.inner[i], d.first.outer[i] = d.first.inner[0], d.first.outer[0]
	}
}

func (d *deriver) deriveSome(nonces []scalar, key *scalar, hashes []scalar) {
	d.begin(&d.first) // d: K = HMAC_K(V || 0x00 || key || hash)
	d.sha.WriteEach(hashes)
	d.end(&d.first, d.sums[:])
	d.setKey(&d.k)

	d.begin(&d.k) // e: V = HMAC_K(V)
	d.sha.WriteAll(firstV)
	d.end(&d.k, d.v[:])

	d.begin(&d.k) // f: K = HMAC_K(V || 0x01 || key || hash)
	d.sha.WriteEach(d.v[:])
	d.sha.WriteAll(byte1)
	d.sha.WriteAll(key[:])
	d.sha.WriteEach(hashes)
	d.end(&d.k, d.sums[:])
	d.setKey(&d.k)

	d.begin(&d.k) // g: V = HMAC_K(V)
	d.sha.WriteEach(d.v[:])
	d.end(&d.k, d.v[:])

	d.begin(&d.k) // h: the nonce is HMAC_K(V)
	d.sha.WriteEach(d.v[:])
	d.end(&d.k, nonces)
}

// setKey makes the sums the new keys.
func (d *deriver) setKey(k *hmacKey) {
	d.absorbKey(&k.inner, innerPad)
	d.absorbKey(&k.outer, outerPad)
}

func (d *deriver) absorbKey(into *multisha.Saved, pad []byte) {
	for i := range d.n {
		subtle.XORBytes(d.padded[i][:], d.sums[i][:], pad)
	}
	d.sha.Reset(d.n)
	d.sha.WriteEach(d.padded[:])
	d.sha.WriteAll(pad) // the key is filled up to a block with zeros
	d.sha.Save(into)
}

// begin starts an HMAC, whose message is what is written until end.
func (d *deriver) begin(k *hmacKey) { d.sha.Restore(d.n, &k.inner) }

func (d *deriver) end(k *hmacKey, dst [][32]byte) {
	d.sha.Finish(dst)
	d.sha.Restore(d.n, &k.outer)
	d.sha.WriteEach(dst)
	d.sha.Finish(dst)
}
