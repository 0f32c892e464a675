//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

// Available reports whether this processor and this build can run the lanes.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// Each kernel works on n consecutive vecs, for n of at least 1. A destination may be an operand too.
// All but gather run in constant time.

// mul sets dst to a * b modulo the prime. It takes any vecs, and its result is below 2^256 + 2^213.
//
//go:noescape
func mul(dst, a, b *vec, n int)

// sqr is mul of a by itself.
//
//go:noescape
func sqr(dst, a *vec, n int)

// sub sets dst to offset + a - b, which the caller must keep from 0 to 2^260 - 1.
//
//go:noescape
func sub(dst, a, b *vec, offset *limbs, n int)

// subTwice sets dst to offset + a - b - 2c, which the caller must keep from 0 to 2^260 - 1.
//
//go:noescape
func subTwice(dst, a, b, c *vec, offset *limbs, n int)

// pick sets (x, y) to the term of row that each lane's next digit stands for (see [Table]), and
// shifts that digit out. digits is one limb of each vec. x and y are at most the prime.
//
//go:noescape
func pick(x, y *vec, digits *[lanes]uint64, row *row, prime *limbs, n int)

// gather sets (x, y) to 8n points, each negated if its flag is set, and prefetches 8n others.
// x and y are at most the prime.
//
//go:noescape
func gather(x, y *vec, points, next **Point, negate *bool, prime *limbs, n int)
