package main

import (
	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These kernels handle secrets. They branch only on the count of rounds.

func declareCompress(name string) (state, block op.Mem) {
	asm.TEXT(name, attr.NOSPLIT, "func(state, block *byte)")
	return op.Mem{Base: asm.Load(asm.Param("state"), asm.GP64())}, op.Mem{Base: asm.Load(asm.Param("block"), asm.GP64())}
}

func compressAVX512(constants op.Mem) {
	at, block := declareCompress("compressAVX512")
	state := load(at)
	rounds(state, append(load(block), load(block.Offset(8*vectorSize))...), constants)
	for i, x := range state {
		asm.VPADDD(at.Offset(vectorSize*i), x, x)
		asm.VMOVDQU32(x, at.Offset(vectorSize*i))
	}
	asm.VZEROUPPER()
	asm.RET()
}

// compressAVX2 works on eight lanes. It has too few registers for the schedule, so that takes the block's place.
func compressAVX2(constants op.Mem) {
	at, block := declareCompress("compressAVX2")
	state := make(words, 8)
	for i := range state {
		state[i] = loadHalf(at.Offset(vectorSize * i))
	}
	w := func(i int) op.Mem { return block.Offset(vectorSize * (i % 16)) }
	k, left := op.Mem{Base: asm.GP64()}, asm.GP64()
	asm.LEAQ(constants, k.Base)
	asm.MOVQ(op.U32(3), left)
	asm.Label("sixteen")
	for i := range 16 {
		next := loadHalf(w(i))
		halfRound(state, i, next, k.Offset(4*i))
		asm.VPADDD(w(i+9), next, next)
		asm.VPADDD(shifts(loadHalf(w(i+1)), 7, 7-32, 18, 18-32, 3), next, next)
		asm.VPADDD(shifts(loadHalf(w(i+14)), 17, 17-32, 19, 19-32, 10), next, next)
		asm.VMOVDQU(next, w(i))
	}
	asm.ADDQ(op.U8(4*16), k.Base)
	asm.DECQ(left)
	asm.JG(op.LabelRef("sixteen"))
	for i := range 16 {
		halfRound(state, i, w(i), k.Offset(4*i))
	}
	for i, x := range state {
		asm.VPADDD(at.Offset(vectorSize*i), x, x)
		asm.VMOVDQU(x, at.Offset(vectorSize*i))
	}
	asm.VZEROUPPER()
	asm.RET()
}

// halfRound is round without the rotations and the logic of three inputs, which AVX2 lacks.
func halfRound(state words, i int, w op.Op, k op.Mem) {
	at := func(letter int) reg.VecVirtual { return state[(letter+16-i)%8] }
	a, b, c, d, e, f, g, h := at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)
	t, u := asm.YMM(), asm.YMM()
	asm.VPBROADCASTD(k, t)
	asm.VPADDD(w, t, t)
	asm.VPADDD(t, h, h)
	asm.VPXOR(f, g, t) // choose
	asm.VPAND(e, t, t)
	asm.VPXOR(g, t, t)
	asm.VPADDD(t, h, h)
	asm.VPADDD(shifts(e, 6, 6-32, 11, 11-32, 25, 25-32), h, h)
	asm.VPADDD(h, d, d)
	asm.VPXOR(b, c, t) // majority
	asm.VPAND(b, c, u)
	asm.VPAND(a, t, t)
	asm.VPXOR(u, t, t)
	asm.VPADDD(t, h, h)
	asm.VPADDD(shifts(a, 2, 2-32, 13, 13-32, 22, 22-32), h, h)
}

// shifts returns the exclusive or of x shifted right by each count, or left by a negative one.
func shifts(x reg.VecVirtual, counts ...int) reg.VecVirtual {
	result := asm.YMM()
	switch half := len(counts) / 2; {
	case half > 0:
		asm.VPXOR(shifts(x, counts[:half]...), shifts(x, counts[half:]...), result)
	case counts[0] < 0:
		asm.VPSLLD(op.U8(-counts[0]), x, result)
	default:
		asm.VPSRLD(op.U8(counts[0]), x, result)
	}
	return result
}

func loadHalf(from op.Mem) reg.VecVirtual {
	x := asm.YMM()
	asm.VMOVDQU(from, x)
	return x
}
