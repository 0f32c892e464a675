package ecdsa

// #include "library.h"
import "C"

import (
	"unsafe"

	_ "github.com/ethereum/go-ethereum/crypto/secp256k1" // links libsecp256k1

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

// scalar is a number modulo the curve's order, big-endian.
type scalar = [32]byte

// library is a context of libsecp256k1, for one goroutine at a time. All its methods run in constant
// time. Those that return false were given a value out of range, or came to a result of zero.
//
// Their slices must not be empty.
type library struct {
	memory []uint64 // the context; it holds no pointer to Go's memory
}

func newLibrary() library {
	l := library{make([]uint64, (C.secp256k1_context_preallocated_size(C.SECP256K1_CONTEXT_NONE)+15)/16*2)}
	C.secp256k1_context_preallocated_create(unsafe.Pointer(&l.memory[0]), C.SECP256K1_CONTEXT_NONE)
	return l
}

func (l library) context() *C.secp256k1_context {
	return (*C.secp256k1_context)(unsafe.Pointer(&l.memory[0]))
}

func cScalar(s *scalar) *C.scalar                  { return (*C.scalar)(unsafe.Pointer(s)) }
func cPoint(p *lanes.Affine) *C.point              { return (*C.point)(unsafe.Pointer(p)) }
func cSignature(s *bitcoin.Signature) *C.signature { return (*C.signature)(unsafe.Pointer(s)) }

// randomize renews the blinding of the library's own multiplications. It changes no result.
func (l library) randomize(seed *scalar) {
	C.secp256k1_context_randomize(l.context(), (*C.uchar)(&seed[0]))
}

// sign signs each hash.
func (l library) sign(sigs []bitcoin.Signature, key *scalar, hashes []scalar) bool {
	n := len(hashes)
	return C.quorate_sign(l.context(), cSignature(&sigs[:n][0]), cScalar(key), cScalar(&hashes[0]), C.size_t(n)) == 1
}

// signWith signs each hash with its own nonce.
func (l library) signWith(sigs []bitcoin.Signature, key *scalar, hashes, nonces []scalar) bool {
	n := len(sigs)
	return C.quorate_sign_with(l.context(), cSignature(&sigs[0]), cScalar(key), cScalar(&hashes[:n][0]), cScalar(&nonces[:n][0]), C.size_t(n)) == 1
}

// nonce sets dst to RFC 6979's first candidate for a hash.
func (library) nonce(dst, key, hash *scalar) bool {
	return C.quorate_nonce(cScalar(dst), cScalar(key), cScalar(hash)) == 1
}

// multiply sets p to k * G.
func (l library) multiply(p *lanes.Affine, k *scalar) bool {
	return C.quorate_multiply(l.context(), cPoint(p), cScalar(k)) == 1
}

// subtract sets difference to a - b.
func (l library) subtract(difference, a, b *scalar) bool {
	return C.quorate_subtract(l.context(), cScalar(difference), cScalar(a), cScalar(b)) == 1
}

// blind sets blinded[i] to nonces[i] + blind, and products[i+1] to products[i] * nonces[i].
func (l library) blind(blinded, products, nonces []scalar, blind *scalar) bool {
	n := len(nonces)
	return C.quorate_blind(l.context(), cScalar(&blinded[:n][0]), cScalar(&products[:n+1][0]), cScalar(&nonces[0]), cScalar(blind), C.size_t(n)) == 1
}

// finish makes the signatures: r is the point's x, and s is (hash + r * key) / nonce, which may be high.
// It takes blind's products with the last one inverted, and unwinds them into each nonce's inverse
// (Montgomery's trick). The hashes must be below the order.
func (l library) finish(sigs []bitcoin.Signature, products []scalar, key *scalar, hashes, nonces []scalar, points []lanes.Affine) bool {
	n := len(nonces)
	return C.quorate_finish(l.context(), cSignature(&sigs[:n][0]), cScalar(&products[:n+1][0]),
		cScalar(key), cScalar(&hashes[:n][0]), cScalar(&nonces[0]), cPoint(&points[:n][0]), C.size_t(n)) == 1
}
