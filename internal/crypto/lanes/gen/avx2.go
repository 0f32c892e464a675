package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The kernels for AVX2 take the same vecs as the others, and keep the same bounds. A register holds
// four lanes, so each works on a vec in two halves. There are only 16 registers, so constants stay in memory.

const halfBytes = limbBytes / 2 // one limb of four lanes

func avx2Kernels() {
	mulAVX2()
	sqrAVX2()
	subAVX2("sub", "b")
	subAVX2("subTwice", "b", "c")
	pickAVX2()
	gatherAVX2()
}

// eachHalf runs body on both halves of n vecs, and ends the kernel. After each turn the given pointers move to the next half.
func eachHalf(body func(), vecs ...op.Mem) {
	halves, step := asm.Load(asm.Param("n"), asm.GP64()), asm.GP64()
	asm.ADDQ(halves, halves)
	asm.MOVQ(op.U32(halfBytes), step)
	asm.Label("loop")
	body()
	for _, v := range vecs {
		asm.ADDQ(step, v.Base)
	}
	asm.XORQ(op.U32(halfBytes^(vecBytes-halfBytes)), step)
	asm.DECQ(halves)
	asm.JG(op.LabelRef("loop"))
	asm.VZEROUPPER()
	asm.RET()
}

var constants = map[uint64]op.Mem{}

// four returns where four copies of v lie.
func four(v uint64) op.Mem {
	if _, ok := constants[v]; !ok {
		constants[v] = asm.GLOBL(fmt.Sprintf("four%x", v), attr.RODATA|attr.NOPTR)
		for i := range 4 {
			asm.DATA(8*i, op.U64(v))
		}
	}
	return constants[v]
}

// result runs an instruction with a new register as its destination.
func result(instruction func(...op.Op), operands ...op.Op) reg.VecVirtual {
	dst := asm.YMM()
	instruction(append(operands, dst)...)
	return dst
}

func and(a op.Op, b reg.VecVirtual) reg.VecVirtual {
	dst := asm.YMM()
	asm.VPAND(a, b, dst)
	return dst
}

func loadHalf(from op.Mem) reg.VecVirtual {
	dst := asm.YMM()
	asm.VMOVDQU(from, dst)
	return dst
}

func storeHalf(x number, to op.Mem) {
	for i, limb := range x {
		asm.VMOVDQU(limb, to.Offset(limbBytes*i))
	}
}

// normalizeHalf is normalize for a number whose four low limbs are not negative. AVX2 has no signed shift of 64 bits.
func normalizeHalf(x number) number {
	for i := range 4 {
		asm.VPADDQ(result(asm.VPSRLQ, op.U8(limbBits), x[i]), x[i+1], x[i+1])
		asm.VPAND(four(1<<limbBits-1), x[i], x[i])
	}
	return x
}

// padded gives every lane a number, written so that its four low limbs exceed 3 * 2^52. Each borrows
// from the next. So three limbs can be taken from each, and only the top one is ever negative.
func padded(from op.Mem) number {
	const loan = 4
	x := make(number, 5)
	for i, change := range [5]uint64{loan << limbBits, loan<<limbBits - loan, loan<<limbBits - loan, loan<<limbBits - loan, 1<<64 - loan} {
		x[i] = result(asm.VPADDQ, four(change), result(asm.VPBROADCASTQ, from.Offset(8*i)))
	}
	return x
}

// subAVX2 writes a kernel that subtracts its first subtrahend once, and its second twice.
func subAVX2(name string, subtrahends ...string) {
	at := declare(name+"AVX2", append(append([]string{"dst", "a"}, subtrahends...), "offset"))
	vecs, offset := at[:len(at)-1], padded(at[len(at)-1])
	eachHalf(func() {
		x := make(number, 5)
		for i := range x {
			x[i] = result(asm.VPADDQ, at[1].Offset(limbBytes*i), offset[i])
			for j, subtrahend := range vecs[2:] {
				for range j + 1 {
					asm.VPSUBQ(subtrahend.Offset(limbBytes*i), x[i], x[i])
				}
			}
		}
		storeHalf(normalizeHalf(x), at[0])
	}, vecs...)
}

// negateHalfWhere replaces y, which is below the prime, by prime - y in the lanes where mask is all ones.
func negateHalfWhere(mask reg.VecVirtual, y number, prime op.Mem) number {
	for i, limb := range padded(prime) {
		asm.VPBLENDVB(mask, result(asm.VPSUBQ, y[i], limb), y[i], y[i])
	}
	return normalizeHalf(y)
}

// pickAVX2 handles secrets. It reads the whole row, four entries at a time, so no address depends on a
// digit. Digits reach only masks, and the indexes of permutations.
func pickAVX2() {
	at := declare("pickAVX2", []string{"x", "y", "digits", "row", "prime"})
	isNegative := func() reg.VecVirtual { return result(asm.VPCMPEQQ, four(0), and(four(entries), loadHalf(at[2]))) }
	eachHalf(func() {
		index := isNegative()
		asm.VPXOR(at[2], index, index)
		// The permutation moves 32 bits at a time, so entry e of four is the parts 2e and 2e+1.
		parts := result(asm.VPSHUFD, op.U8(0b10_10_00_00), result(asm.VPADDQ, index, index))
		asm.VPOR(four(1<<32), parts, parts)
		asm.VPAND(four(entries-4), index, index)

		point := make(number, 10)
		for first := 0; first < entries; first += 4 {
			here := result(asm.VPCMPEQQ, four(uint64(first)), index)
			for i := range point {
				limb := and(here, result(asm.VPERMD, at[3].Offset(8*(entries*i+first)), parts))
				if first > 0 {
					asm.VPOR(point[i], limb, limb)
				}
				point[i] = limb
			}
		}
		storeHalf(point[:5], at[0])
		storeHalf(negateHalfWhere(isNegative(), point[5:], at[4]), at[1])
		asm.VMOVDQU(result(asm.VPSRLQ, op.U8(width), loadHalf(at[2])), at[2])
	}, at[:3]...)
}

// gatherAVX2 is for public values only: it follows their pointers.
func gatherAVX2() {
	at := declare("gatherAVX2", []string{"x", "y", "points", "next", "negate", "prime"})
	eachHalf(func() {
		var points [4]op.Mem
		for i := range points {
			p, next := asm.GP64(), asm.GP64()
			asm.MOVQ(at[2].Offset(8*i), p)
			asm.MOVQ(at[3].Offset(8*i), next)
			asm.PREFETCHT1(op.Mem{Base: next})
			points[i] = op.Mem{Base: p}
		}
		storeHalf(coordinate(points, 0), at[0])
		negative := result(asm.VPCMPEQQ, four(1), result(asm.VPMOVZXBQ, at[4]))
		storeHalf(negateHalfWhere(negative, coordinate(points, 32), at[5]), at[1])
		asm.ADDQ(op.U8(32), at[2].Base)
		asm.ADDQ(op.U8(32), at[3].Base)
		asm.ADDQ(op.U8(4), at[4].Base)
	}, at[:2]...)
}

// coordinate reads the four words at an offset of each point, and returns them as limbs with a point in each lane.
func coordinate(points [4]op.Mem, offset int) number {
	var words [4]reg.VecVirtual
	for word := 0; word < 4; word += 2 {
		var pairs [2]reg.VecVirtual // this word and the next, of points i and i+2
		for i := range pairs {
			pairs[i] = asm.YMM()
			asm.VBROADCASTI128(points[i].Offset(offset+8*word), pairs[i])
			asm.VINSERTI128(op.U8(1), points[i+2].Offset(offset+8*word), pairs[i], pairs[i])
		}
		words[word], words[word+1] = result(asm.VPUNPCKLQDQ, pairs[1], pairs[0]), result(asm.VPUNPCKHQDQ, pairs[1], pairs[0])
	}
	x := number{and(four(1<<limbBits-1), words[0])}
	for i := 1; i < 4; i++ {
		limb := result(asm.VPSLLQ, op.U8(12*i), words[i])
		asm.VPOR(result(asm.VPSRLQ, op.U8(64-12*i), words[i-1]), limb, limb)
		x = append(x, and(four(1<<limbBits-1), limb))
	}
	return append(x, result(asm.VPSRLQ, op.U8(16), words[3]))
}
