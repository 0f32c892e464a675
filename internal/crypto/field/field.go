// Package field is portable arithmetic modulo secp256k1's prime, for checking signatures.
// It is for public values only: it is not constant-time.
package field

import (
	"encoding/binary"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

// Element is a number modulo the curve's prime, 2^256 - fold, always fully reduced.
//
// Multiplication is most of a verification. gnark-crypto's works for any prime; using the form
// of this one halves its time. The limbs are fields, lowest first, so that they stay in registers.
type Element struct{ l0, l1, l2, l3 uint64 }

// fold is 2^256 modulo the prime.
const fold = 1<<32 + 977

// FromWords takes a number below the prime, lowest word first.
func FromWords(w *[4]uint64) Element { return Element{w[0], w[1], w[2], w[3]} }

// FromBytes reads a big-endian number, and reports whether it is below the prime.
func FromBytes(b *[32]byte) (a Element, ok bool) {
	be := binary.BigEndian
	a = Element{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b[:])}
	return a, a.l3&a.l2&a.l1 != 1<<64-1 || a.l0 < 1<<64-fold
}

// FromLibrary converts gnark-crypto's form.
func FromLibrary(x *fp.Element) Element { return FromWords(new(x.Bits())) }

// Bytes returns a, big-endian.
func (a Element) Bytes() (b [32]byte) {
	for i, limb := range [...]uint64{a.l3, a.l2, a.l1, a.l0} {
		binary.BigEndian.PutUint64(b[8*i:], limb)
	}
	return b
}

// Inverse returns 1 / a, or zero for zero.
func (a Element) Inverse() Element {
	b := a.Bytes()
	x := new(fp.Element).SetBytes(b[:])
	return FromLibrary(x.Inverse(x))
}

// IsZero reports whether a is zero.
func (a Element) IsZero() bool { return a.l0|a.l1|a.l2|a.l3 == 0 }

// Sub returns a - b. It has no branch, because it would be mispredicted half of the time.
func (a Element) Sub(b Element) Element {
	var borrow uint64
	a.l0, borrow = bits.Sub64(a.l0, b.l0, 0)
	a.l1, borrow = bits.Sub64(a.l1, b.l1, borrow)
	a.l2, borrow = bits.Sub64(a.l2, b.l2, borrow)
	a.l3, borrow = bits.Sub64(a.l3, b.l3, borrow)
	// A borrow added 2^256 where the prime was wanted, which is fold too much.
	a.l0, borrow = bits.Sub64(a.l0, fold&-borrow, 0)
	a.l1, borrow = bits.Sub64(a.l1, 0, borrow)
	a.l2, borrow = bits.Sub64(a.l2, 0, borrow)
	a.l3, _ = bits.Sub64(a.l3, 0, borrow)
	return a
}

// Mul returns a * b. It is written out in full: the compiler unrolls no loop, and would inline no helper of this size.
func (a Element) Mul(b Element) Element {
	// The product t0..t7, a row for each limb of b.
	var c, t5, t6, t7 uint64
	h0, t0 := bits.Mul64(a.l0, b.l0)
	h1, t1 := bits.Mul64(a.l1, b.l0)
	h2, t2 := bits.Mul64(a.l2, b.l0)
	t4, t3 := bits.Mul64(a.l3, b.l0)
	t1, c = bits.Add64(t1, h0, 0)
	t2, c = bits.Add64(t2, h1, c)
	t3, c = bits.Add64(t3, h2, c)
	t4, _ = bits.Add64(t4, 0, c)

	h0, m0 := bits.Mul64(a.l0, b.l1)
	h1, m1 := bits.Mul64(a.l1, b.l1)
	h2, m2 := bits.Mul64(a.l2, b.l1)
	h3, m3 := bits.Mul64(a.l3, b.l1)
	m1, c = bits.Add64(m1, h0, 0)
	m2, c = bits.Add64(m2, h1, c)
	m3, c = bits.Add64(m3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t1, c = bits.Add64(t1, m0, 0)
	t2, c = bits.Add64(t2, m1, c)
	t3, c = bits.Add64(t3, m2, c)
	t4, c = bits.Add64(t4, m3, c)
	t5, _ = bits.Add64(h3, 0, c)

	h0, m0 = bits.Mul64(a.l0, b.l2)
	h1, m1 = bits.Mul64(a.l1, b.l2)
	h2, m2 = bits.Mul64(a.l2, b.l2)
	h3, m3 = bits.Mul64(a.l3, b.l2)
	m1, c = bits.Add64(m1, h0, 0)
	m2, c = bits.Add64(m2, h1, c)
	m3, c = bits.Add64(m3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t2, c = bits.Add64(t2, m0, 0)
	t3, c = bits.Add64(t3, m1, c)
	t4, c = bits.Add64(t4, m2, c)
	t5, c = bits.Add64(t5, m3, c)
	t6, _ = bits.Add64(h3, 0, c)

	h0, m0 = bits.Mul64(a.l0, b.l3)
	h1, m1 = bits.Mul64(a.l1, b.l3)
	h2, m2 = bits.Mul64(a.l2, b.l3)
	h3, m3 = bits.Mul64(a.l3, b.l3)
	m1, c = bits.Add64(m1, h0, 0)
	m2, c = bits.Add64(m2, h1, c)
	m3, c = bits.Add64(m3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t3, c = bits.Add64(t3, m0, 0)
	t4, c = bits.Add64(t4, m1, c)
	t5, c = bits.Add64(t5, m2, c)
	t6, c = bits.Add64(t6, m3, c)
	t7, _ = bits.Add64(h3, 0, c)

	// The upper half counts fold times. That leaves t0..t4, with t4 below 2^34.
	h0, m0 = bits.Mul64(t4, fold)
	h1, m1 = bits.Mul64(t5, fold)
	h2, m2 = bits.Mul64(t6, fold)
	h3, m3 = bits.Mul64(t7, fold)
	m1, c = bits.Add64(m1, h0, 0)
	m2, c = bits.Add64(m2, h1, c)
	m3, c = bits.Add64(m3, h2, c)
	h3, _ = bits.Add64(h3, 0, c)
	t0, c = bits.Add64(t0, m0, 0)
	t1, c = bits.Add64(t1, m1, c)
	t2, c = bits.Add64(t2, m2, c)
	t3, c = bits.Add64(t3, m3, c)
	t4, _ = bits.Add64(h3, 0, c)

	// So does t4. That leaves less than twice the prime, and very rarely more than once.
	h0, m0 = bits.Mul64(t4, fold)
	t0, c = bits.Add64(t0, m0, 0)
	t1, c = bits.Add64(t1, h0, c)
	t2, c = bits.Add64(t2, 0, c)
	t3, c = bits.Add64(t3, 0, c)
	if c != 0 || t3&t2&t1 == 1<<64-1 && t0 >= 1<<64-fold {
		t0, c = bits.Add64(t0, fold, 0)
		t1, c = bits.Add64(t1, 0, c)
		t2, c = bits.Add64(t2, 0, c)
		t3, _ = bits.Add64(t3, 0, c)
	}
	return Element{t0, t1, t2, t3}
}
