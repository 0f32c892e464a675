package main

import (
	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// SHA-256's kernels here handle secrets. They branch only on the count of rounds.

func declareCompress(name string) (state, block op.Mem) {
	asm.TEXT(name, attr.NOSPLIT, "func(state, block *byte)")
	return op.Mem{Base: asm.Load(asm.Param("state"), asm.GP64())}, op.Mem{Base: asm.Load(asm.Param("block"), asm.GP64())}
}

func (s *hash) compressAVX512(name string) {
	at, block := declareCompress(name)
	state := load(at)
	s.rounds(state, append(load(block), load(block.Offset(8*vectorSize))...))
	for i, x := range state {
		s.add(at.Offset(vectorSize*i), x, x)
		asm.VMOVDQU32(x, at.Offset(vectorSize*i))
	}
	asm.VZEROUPPER()
	asm.RET()
}

// compressAVX2 works on half of the lanes. It has too few registers for the schedule, so that takes the block's place.
func (s *hash) compressAVX2(name string) {
	at, block := declareCompress(name)
	state := make(words, 8)
	for i := range state {
		state[i] = loadHalf(at.Offset(vectorSize * i))
	}
	w := func(i int) op.Mem { return block.Offset(vectorSize * (i % 16)) }
	s.eachRound(func(i int, k op.Mem, schedule bool) {
		if !schedule {
			s.halfRound(state, i, w(i), k)
			return
		}
		next := loadHalf(w(i))
		s.halfRound(state, i, next, k)
		s.add(w(i+9), next, next)
		s.add(s.shifts(loadHalf(w(i+1)), s.asShifts(s.ofEarly)[:5]...), next, next)
		s.add(s.shifts(loadHalf(w(i+14)), s.asShifts(s.ofLate)[:5]...), next, next)
		asm.VMOVDQU(next, w(i))
	})
	for i, x := range state {
		s.add(at.Offset(vectorSize*i), x, x)
		asm.VMOVDQU(x, at.Offset(vectorSize*i))
	}
	asm.VZEROUPPER()
	asm.RET()
}

// halfRound is round without the rotations and the logic of three inputs, which AVX2 lacks.
func (s *hash) halfRound(state words, i int, w op.Op, k op.Mem) {
	at := func(letter int) reg.VecVirtual { return state[(letter+16-i)%8] }
	a, b, c, d, e, f, g, h := at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)
	t, u := asm.YMM(), asm.YMM()
	s.broadcast(k, t)
	s.add(w, t, t)
	s.add(t, h, h)
	asm.VPXOR(f, g, t) // choose
	asm.VPAND(e, t, t)
	asm.VPXOR(g, t, t)
	s.add(t, h, h)
	s.add(s.shifts(e, s.asShifts(s.ofE)...), h, h)
	s.add(h, d, d)
	asm.VPXOR(b, c, t) // majority
	asm.VPAND(b, c, u)
	asm.VPAND(a, t, t)
	asm.VPXOR(u, t, t)
	s.add(t, h, h)
	s.add(s.shifts(a, s.asShifts(s.ofA)...), h, h)
}

// asShifts returns the two shifts that make up each rotation. Without the last, the third is only a shift.
func (s *hash) asShifts(rotations [3]int) (counts []int) {
	for _, by := range rotations {
		counts = append(counts, by, by-8*s.size)
	}
	return counts
}

// shifts returns the exclusive or of x shifted right by each count, or left by a negative one.
func (s *hash) shifts(x reg.VecVirtual, counts ...int) reg.VecVirtual {
	result := asm.YMM()
	switch half := len(counts) / 2; {
	case half > 0:
		asm.VPXOR(s.shifts(x, counts[:half]...), s.shifts(x, counts[half:]...), result)
	case counts[0] < 0:
		s.left(op.U8(-counts[0]), x, result)
	default:
		s.right(op.U8(counts[0]), x, result)
	}
	return result
}

func loadHalf(from op.Mem) reg.VecVirtual {
	x := asm.YMM()
	asm.VMOVDQU(from, x)
	return x
}
