package main

import (
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

type instruction = func(...op.Op)

// hash is all in which SHA-256 and SHA-512 differ.
type hash struct {
	size, count int // of a word, in bytes, and of the rounds
	constants   op.Mem

	// Each has two rotations, and then a third one or, in the schedule, a shift.
	ofA, ofE, ofEarly, ofLate [3]int

	add, addConstant, rotate, right, left, broadcast instruction
}

func sha256() *hash {
	return &hash{
		size: 4, count: 64, constants: roots("constants", 3, 64, 4),
		ofA: [3]int{2, 13, 22}, ofE: [3]int{6, 11, 25}, ofEarly: [3]int{7, 18, 3}, ofLate: [3]int{17, 19, 10},
		add: asm.VPADDD, rotate: asm.VPRORD, right: asm.VPSRLD, left: asm.VPSLLD, broadcast: asm.VPBROADCASTD, addConstant: asm.VPADDD_BCST,
	}
}

func sha512() *hash {
	return &hash{
		size: 8, count: 80, constants: roots("longConstants", 3, 80, 8),
		ofA: [3]int{28, 34, 39}, ofE: [3]int{14, 18, 41}, ofEarly: [3]int{1, 8, 7}, ofLate: [3]int{19, 61, 6},
		add: asm.VPADDQ, rotate: asm.VPRORQ, right: asm.VPSRLQ, left: asm.VPSLLQ, broadcast: asm.VPBROADCASTQ, addConstant: asm.VPADDQ_BCST,
	}
}

// eachRound writes all rounds, and after all but the last 16 a step of the schedule. Those are a loop,
// so that the code is small enough to stay in the cache.
func (s *hash) eachRound(round func(i int, k op.Mem, schedule bool)) {
	k, left := op.Mem{Base: asm.GP64()}, asm.GP64()
	asm.LEAQ(s.constants, k.Base)
	asm.MOVQ(op.U32(s.count/16-1), left)
	asm.Label("sixteen")
	for i := range 16 {
		round(i, k.Offset(s.size*i), true)
	}
	asm.ADDQ(op.U8(s.size*16), k.Base)
	asm.DECQ(left)
	asm.JG(op.LabelRef("sixteen"))
	for i := range 16 {
		round(i, k.Offset(s.size*i), false)
	}
}

func (s *hash) rounds(state, w words) {
	s.eachRound(func(i int, k op.Mem, schedule bool) {
		s.round(state, i, w[i], k)
		if schedule {
			s.add(s.sigma(w[(i+1)%16], s.ofEarly, s.right), w[i], w[i])
			s.add(w[(i+9)%16], w[i], w[i])
			s.add(s.sigma(w[(i+14)%16], s.ofLate, s.right), w[i], w[i])
		}
	})
}

// round renames the working variables, where the standard moves them.
func (s *hash) round(state words, i int, w reg.VecVirtual, k op.Mem) {
	at := func(letter int) reg.VecVirtual { return state[(letter+16-i)%8] }
	a, b, c, d, e, f, g, h := at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)
	s.addConstant(k, h, h)
	s.add(w, h, h)
	s.add(logic(choose, e, f, g), h, h)
	s.add(s.sigma(e, s.ofE, s.rotate), h, h)
	s.add(h, d, d)
	t2 := logic(majority, a, b, c)
	s.add(s.sigma(a, s.ofA, s.rotate), t2, t2)
	s.add(t2, h, h)
}

func logic(table op.U8, x, y, z reg.VecVirtual) reg.VecVirtual {
	result := asm.ZMM()
	asm.VMOVDQA32(x, result)
	asm.VPTERNLOGD(table, z, y, result)
	return result
}

// sigma returns the exclusive or of two rotations of x, and of a third rotation or shift.
func (s *hash) sigma(x reg.VecVirtual, by [3]int, last instruction) reg.VecVirtual {
	t := registers(3)
	s.rotate(op.U8(by[0]), x, t[0])
	s.rotate(op.U8(by[1]), x, t[1])
	last(op.U8(by[2]), x, t[2])
	asm.VPTERNLOGD(xor3, t[2], t[1], t[0])
	return t[0]
}
