package ecdsa

import (
	"encoding/binary"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

// vectorMemory is the working memory of vector signing.
type vectorMemory struct {
	comb      lanes.Comb // these two are first, so that they are aligned
	generator generator

	// For a secret random a, start is a * G and blind is the comb's bias less a. So the comb makes
	// nonce * G from nonce + blind, and sees neither the nonce nor the blind. Each batch has a new a, but
	// its nonces share that, so blinded nonces are still secret: two of them give the key away.
	start lanes.Affine
	blind scalar

	blinded  [maxBatch]scalar
	products [maxBatch + 1]scalar
	points   [maxBatch]lanes.Affine
	hints    [maxBatch]hint
}

// multiplyNonces sets the points of w's first n nonces, and prepares their inversion.
func (w *workspace) multiplyNonces(n int) bool {
	v, library := w.vector, w.libraryFor(1)
	a, bias := w.randomScalar(), lanes.CombBias()
	ok := library.multiply(&v.start, a) && library.subtract(&v.blind, &bias, a)

	v.products[0] = *w.randomScalar()
	ok = library.blind(v.blinded[:], v.products[:], w.nonces[:n], &v.blind) && ok
	for from, to := range parts(n, lanes.MaxBatch) {
		v.comb.Multiply(v.points[from:to], &v.start, v.blinded[from:to], w.stream)
	}
	clear(v.blinded[:n])
	v.start, v.blind = lanes.Affine{}, scalar{}
	return ok
}

// finishSignatures turns the points into signatures, whose s may be high.
func (w *workspace) finishSignatures(sigs []bitcoin.Signature) bool {
	v, n := w.vector, len(sigs)
	// libsecp256k1 exports no inversion, and gnark-crypto's arithmetic is not constant-time. But the
	// last product has a fresh random factor, products[0], which only libsecp256k1 works on. That
	// makes it uniform whatever the nonces are, so that even publishing it would give nothing away.
	var product fr.Element
	v.products[n] = product.Inverse(product.SetBytes(v.products[n][:])).Bytes()

	ok := w.library.finish(sigs, v.products[:], &w.key, w.hashes[:], w.nonces[:n], v.points[:])
	clear(v.products[:n+1])
	return ok
}

// lower replaces s by its negation if that is smaller, as relaying nodes demand, and reports whether it did.
func lower(sig *bitcoin.Signature) bool {
	s, n := lanes.WordsOf((*scalar)(sig[32:])), lanes.WordsOf(&order)
	var negation lanes.Words
	var borrow, smaller uint64
	for i := range s {
		negation[i], borrow = bits.Sub64(n[i], s[i], borrow)
		_, smaller = bits.Sub64(negation[i], s[i], smaller)
	}
	for i := range s {
		binary.BigEndian.PutUint64(sig[56-8*i:], s[i]^(s[i]^negation[i])&-smaller)
	}
	return smaller == 1
}
