package edsig

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

// invert returns 1/z, for a public z that is not zero. The library's way takes 265 products, a quarter of a
// whole check. So this makes a guess, and the library only multiplies that by z to see that it is right.
func invert(z *field.Element) (inverse field.Element) {
	guess := guessInverse([32]byte(z.Bytes()))
	_, _ = inverse.SetBytes(guess[:]) // only a wrong length fails
	var product, one field.Element
	if product.Multiply(&inverse, z).Equal(one.One()) != 1 {
		inverse.Invert(z)
	}
	return inverse
}

// wide is a signed number in five limbs of 62 bits, lowest first. Only the last may be negative.
type wide [5]int64

const (
	limbBits = 62
	limbMask = 1<<limbBits - 1
)

// guessInverse is Bernstein and Yang's greatest common divisor ("safegcd"), in variable time.
//
// It keeps f = d*z and g = e*z modulo the prime, and ends with g = 0 and f = ±1.
func guessInverse(z [32]byte) (inverse [32]byte) {
	le := binary.LittleEndian
	w0, w1, w2, w3 := le.Uint64(z[:]), le.Uint64(z[8:]), le.Uint64(z[16:]), le.Uint64(z[24:])
	f := wide{limbMask - 18, limbMask, limbMask, limbMask, 127}
	g := wide{int64(w0 & limbMask), int64((w0>>62 | w1<<2) & limbMask), int64((w1>>60 | w2<<4) & limbMask), int64((w2>>58 | w3<<6) & limbMask), int64(w3 >> 56)}
	d, e := wide{}, wide{1}
	for delta := 1; g != (wide{}); {
		var u, v, q, r int64
		delta, u, v, q, r = steps(delta, uint64(f[0]), uint64(g[0]))
		f, g = combine(u, &f, v, &g), combine(q, &f, r, &g)
		d, e = combine(u, &d, v, &e), combine(q, &d, r, &e)
	}
	// Now |d| is below 16 times the prime. Take its sign from f, add 32 times the prime, and fold 2^255 into 19.
	sign, carry := f[4]>>63|1, int64(0)
	d[0], d[4] = d[0]-sign*32*19, d[4]+sign*32*128
	for pass := range 3 {
		for i := range d {
			carry += sign * d[i]
			d[i], carry = carry&limbMask, carry>>limbBits
		}
		if sign = 1; pass < 2 {
			d[4], carry = d[4]&127, 19*(d[4]>>7)
		}
	}
	for i := range 4 {
		le.PutUint64(inverse[8*i:], uint64(d[i])>>(2*i)|uint64(d[i+1])<<(limbBits-2*i))
	}
	return inverse
}

// steps takes 62 division steps on the low bits of f and g. Afterwards 2^62 f is uf + vg, and 2^62 g is qf + rg.
func steps(delta int, f, g uint64) (_ int, u, v, q, r int64) {
	u, r = 1, 1
	for left := limbBits; ; {
		zeros := bits.TrailingZeros64(g|1<<left) & 63
		g, u, v, delta, left = g>>zeros, u<<zeros, v<<zeros, delta+zeros, left-zeros
		if left == 0 {
			return delta, u, v, q, r
		}
		if delta > 0 {
			delta, f, g, u, v, q, r = -delta, g, -f, q, r, -u, -v
		}
		// Until delta is positive again, the steps only add f to g. This multiple does up to six of them at once.
		w := f * g * (f*f - 2) & (1<<min(1-delta, left, 6) - 1)
		g, q, r = g+f*w, q+u*int64(w), r+v*int64(w)
	}
}

// combine returns (ua + vb) / 2^62 modulo the prime, exactly if that divides.
func combine(u int64, a *wide, v int64, b *wide) (c wide) {
	const inverseOf19 = 0x86bca1af286bca1b // modulo 2^64
	// Adding m times the prime, 2^255 - 19, clears the lowest limb.
	m := int64(uint64(u*a[0]+v*b[0]) * inverseOf19 & limbMask)
	t := int128{}.plus(u, a[0]).plus(v, b[0]).plus(m, -19).shifted()
	for i := 1; i < 4; i++ {
		t = t.plus(u, a[i]).plus(v, b[i])
		c[i-1], t = int64(t.low&limbMask), t.shifted()
	}
	t = t.plus(u, a[4]).plus(v, b[4]).plus(m, 128)
	c[3], c[4] = int64(t.low&limbMask), int64(t.shifted().low)
	return c
}

type int128 struct{ high, low uint64 }

// plus adds a product.
func (t int128) plus(a, b int64) int128 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	low, carry := bits.Add64(t.low, low, 0)
	return int128{t.high + high + carry - uint64(a>>63&b+b>>63&a), low}
}

// shifted drops a limb.
func (t int128) shifted() int128 {
	return int128{uint64(int64(t.high) >> limbBits), t.high<<(64-limbBits) | t.low>>limbBits}
}
