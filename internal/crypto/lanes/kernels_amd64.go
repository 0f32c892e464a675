//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

// Available reports whether this processor and this build can run the lanes.
var Available = cpu.X86.HasAVX2

// IFMA reports whether the lanes use AVX-512 IFMA, which is about four times as quick as AVX2.
var IFMA = Available && cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// Each kernel works on n consecutive vecs, for n of at least 1. A destination may be an operand too.
// All but gather run in constant time.

// mul sets dst to a * b modulo the prime. It takes any vecs, and its result is below 2^256 + 2^213.
func mul(dst, a, b *vec, n int) {
	if IFMA {
		mulIFMA(dst, a, b, n)
	} else {
		mulAVX2(dst, a, b, n)
	}
}

// sqr is mul of a by itself.
func sqr(dst, a *vec, n int) {
	if IFMA {
		sqrIFMA(dst, a, n)
	} else {
		sqrAVX2(dst, a, n)
	}
}

// sub sets dst to offset + a - b, which the caller must keep from 0 to 2^260 - 1.
func sub(dst, a, b *vec, offset *limbs, n int) {
	if IFMA {
		subIFMA(dst, a, b, offset, n)
	} else {
		subAVX2(dst, a, b, offset, n)
	}
}

// subTwice sets dst to offset + a - b - 2c, which the caller must keep from 0 to 2^260 - 1.
func subTwice(dst, a, b, c *vec, offset *limbs, n int) {
	if IFMA {
		subTwiceIFMA(dst, a, b, c, offset, n)
	} else {
		subTwiceAVX2(dst, a, b, c, offset, n)
	}
}

// pick sets (x, y) to the term of row that each lane's next digit stands for (see [Table]), and
// shifts that digit out. digits is one limb of each vec. x and y are at most the prime.
func pick(x, y *vec, digits *[lanes]uint64, row *row, prime *limbs, n int) {
	if IFMA {
		pickIFMA(x, y, digits, row, prime, n)
	} else {
		pickAVX2(x, y, digits, row, prime, n)
	}
}

// gather sets (x, y) to 8n points, each negated if its flag is set, and prefetches 8n others.
// x and y are at most the prime.
func gather(x, y *vec, points, next **Point, negate *bool, prime *limbs, n int) {
	if IFMA {
		gatherIFMA(x, y, points, next, negate, prime, n)
	} else {
		gatherAVX2(x, y, points, next, negate, prime, n)
	}
}

//go:noescape
func mulIFMA(dst, a, b *vec, n int)

//go:noescape
func mulAVX2(dst, a, b *vec, n int)

//go:noescape
func sqrIFMA(dst, a *vec, n int)

//go:noescape
func sqrAVX2(dst, a *vec, n int)

//go:noescape
func subIFMA(dst, a, b *vec, offset *limbs, n int)

//go:noescape
func subAVX2(dst, a, b *vec, offset *limbs, n int)

//go:noescape
func subTwiceIFMA(dst, a, b, c *vec, offset *limbs, n int)

//go:noescape
func subTwiceAVX2(dst, a, b, c *vec, offset *limbs, n int)

//go:noescape
func pickIFMA(x, y *vec, digits *[lanes]uint64, row *row, prime *limbs, n int)

//go:noescape
func pickAVX2(x, y *vec, digits *[lanes]uint64, row *row, prime *limbs, n int)

//go:noescape
func gatherIFMA(x, y *vec, points, next **Point, negate *bool, prime *limbs, n int)

//go:noescape
func gatherAVX2(x, y *vec, points, next **Point, negate *bool, prime *limbs, n int)
