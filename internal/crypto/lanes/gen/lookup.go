package main

import (
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	width   = 7                // of a digit
	entries = 1 << (width - 1) // of a row
)

// pickKernel handles secrets. It reads the whole row with unmasked loads, so no address depends on
// a digit. Digits reach only masks, and the indexes of permutations between registers.
func pickKernel() {
	const quarters = entries / 16 // a permutation chooses among 16 words
	k, at := begin("pick", "x", "y", "digits", "row", "prime")
	prime, signBit, quarterBits := broadcast(at[4]), constant(entries), constant(entries-16)
	var quarterIs [quarters]reg.VecVirtual
	for q := range quarterIs {
		quarterIs[q] = constant(16 * uint64(q))
	}
	k.loop(func() {
		index, rest, negative := asm.ZMM(), asm.ZMM(), asm.K()
		asm.VMOVDQU64(at[2], index)
		asm.VPSRLQ(op.U8(width), index, rest)
		asm.VMOVDQU64(rest, at[2])
		asm.VPTESTNMQ(signBit, index, negative)
		asm.VPTERNLOGQ(op.U8(0x55), index, index, negative, index) // not

		quarter := asm.ZMM()
		var inQuarter [quarters]reg.OpmaskVirtual
		asm.VPANDQ(quarterBits, index, quarter)
		for q := range inQuarter {
			inQuarter[q] = asm.K()
			asm.VPCMPEQQ(quarterIs[q], quarter, inQuarter[q])
		}
		// A lane holds its index until its own quarter's turn, which replaces that by the word that its low four bits choose.
		point := registers(10)
		for i, limb := range point {
			asm.VMOVDQA64(index, limb)
			for q, mask := range inQuarter {
				words, first, second := at[3].Offset(8*(entries*i+16*q)), asm.ZMM(), asm.ZMM()
				asm.VMOVDQU64(words, first)
				asm.VMOVDQU64(words.Offset(64), second)
				asm.VPERMI2Q(second, first, mask, limb)
			}
		}
		store(point[:5], at[0])
		store(k.negateWhere(negative, point[5:], prime), at[1])
	}, at[:3]...)
}

// gatherKernel is for public values only: it follows their pointers.
func gatherKernel() {
	k, at := begin("gather", "x", "y", "points", "next", "negate", "prime")
	prime := broadcast(at[5])
	k.loop(func() {
		points := registers(8)
		for i, point := range points {
			p, next := asm.GP64(), asm.GP64()
			asm.MOVQ(at[2].Offset(8*i), p)
			asm.VMOVDQU64(op.Mem{Base: p}, point)
			asm.MOVQ(at[3].Offset(8*i), next)
			asm.PREFETCHT1(op.Mem{Base: next})
		}
		flags, negative := asm.ZMM(), asm.K()
		asm.VPMOVZXBQ(at[4], flags)
		asm.VPTESTMQ(flags, flags, negative)

		words := transpose(points)
		store(k.split(words[:4]), at[0])
		store(k.negateWhere(negative, k.split(words[4:]), prime), at[1])
		asm.ADDQ(op.U8(64), at[2].Base)
		asm.ADDQ(op.U8(64), at[3].Base)
		asm.ADDQ(op.U8(8), at[4].Base)
	}, at[:2]...)
}

// transpose turns eight registers of one point each into eight registers of one word each. Each
// of its steps takes neighbours, and sends their even parts to the first half and their odd parts to the second.
func transpose(rows number) number {
	for step := range 3 {
		next := registers(8)
		for i := range 4 {
			a, b, even, odd := rows[2*i], rows[2*i+1], next[i], next[4+i]
			if step == 0 { // the parts are words
				asm.VPUNPCKLQDQ(b, a, even)
				asm.VPUNPCKHQDQ(b, a, odd)
			} else { // and then pairs of words
				asm.VSHUFI64X2(op.U8(0b10_00_10_00), b, a, even)
				asm.VSHUFI64X2(op.U8(0b11_01_11_01), b, a, odd)
			}
		}
		rows = next
	}
	return rows
}

// split turns four words of 64 bits into five limbs.
func (k kernel) split(words number) number {
	x := registers(5)
	asm.VPANDQ(k.low52, words[0], x[0])
	for i := 1; i < 4; i++ {
		low := asm.ZMM()
		asm.VPSRLQ(op.U8(64-12*i), words[i-1], low)
		asm.VPSLLQ(op.U8(12*i), words[i], x[i])
		asm.VPTERNLOGQ(op.U8(0xa8), k.low52, low, x[i]) // (x[i] | low) & low52
	}
	asm.VPSRLQ(op.U8(16), words[3], x[4])
	return x
}
