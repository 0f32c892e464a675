package verify

import (
	"encoding/binary"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"

	"quorate/internal/lanes"
)

// element is a number modulo the curve's prime, 2^256 - fold, always fully reduced.
//
// Multiplication is most of a verification. gnark-crypto's works for any prime; using the form
// of this one halves its time. The limbs are fields, lowest first, so that they stay in registers.
type element struct{ l0, l1, l2, l3 uint64 }

// fold is 2^256 modulo the prime.
const fold = 1<<32 + 977

// elementOf takes a number below the prime.
func elementOf(w *lanes.Words) element { return element{w[0], w[1], w[2], w[3]} }

func fromLibrary(x *fp.Element) element {
	l := x.Bits()
	return elementOf(&l)
}

func (a element) toLibrary() *fp.Element {
	var b [32]byte
	for i, limb := range [...]uint64{a.l3, a.l2, a.l1, a.l0} {
		binary.BigEndian.PutUint64(b[8*i:], limb)
	}
	return new(fp.Element).SetBytes(b[:])
}

func (a element) inverse() element {
	x := a.toLibrary()
	return fromLibrary(x.Inverse(x))
}

func (a element) isZero() bool { return a.l0|a.l1|a.l2|a.l3 == 0 }

// sub has no branch, because it would be mispredicted half of the time.
func (a element) sub(b element) element {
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

// mul is written out in full: the compiler unrolls no loop, and would inline no helper of this size.
func (a element) mul(b element) element {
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
	return element{t0, t1, t2, t3}
}
