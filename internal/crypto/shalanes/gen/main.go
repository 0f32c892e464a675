// Gen writes the assembly of package shalanes: SHA-256 as FIPS 180-4 gives it, with a message in each
// of a register's 16 words. kernel_amd64.go says what each kernel computes.
//
// Operands are in Go's order, with the destination last.
package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Truth tables for VPTERNLOGD, whose first input is its destination.
const (
	xor3     = op.U8(0x96)
	choose   = op.U8(0xca)
	majority = op.U8(0xe8)
)

const vectorSize = 64

type words []reg.VecVirtual

func main() {
	asm.ConstraintExpr("!purego")
	initial, constants, swap := roots("initial", 2, 8), roots("constants", 3, 64), byteSwap()
	sumKernel(initial, constants, swap)
	pairKernel(initial, constants, swap)
	extendedFeatures()
	compressAVX512(constants)
	compressAVX2(constants)
	asm.Generate()
}

func sumKernel(initial, constants, swap op.Mem) {
	asm.TEXT("sum", attr.NOSPLIT, "func(sums, messages, blocks *byte, most int, twice bool)")
	messages := op.Mem{Base: asm.Load(asm.Param("messages"), asm.GP64())}
	blocks := op.Mem{Base: asm.Load(asm.Param("blocks"), asm.GP64())}
	most, twice := asm.Load(asm.Param("most"), asm.GP64()), asm.Load(asm.Param("twice"), asm.GP32())
	sums := op.Mem{Base: asm.Load(asm.Param("sums"), asm.GP64())} // until the end, it holds the state by word
	block, offset, active := asm.GP64(), asm.GP64(), asm.K()
	asm.XORQ(block, block)
	start := func() {
		for i, x := range registers(8) {
			asm.VPBROADCASTD(initial.Offset(4*i), x)
			asm.VMOVDQU32(x, sums.Offset(vectorSize*i))
		}
	}
	start()

	asm.Label("next")
	number := asm.ZMM()
	asm.VPBROADCASTD(block.As32(), number)
	asm.VPCMPUD(op.U8(1), blocks, number, active) // less than
	asm.MOVQ(block, offset)
	asm.SHLQ(op.U8(6), offset)
	w := registers(16)
	for lane, x := range w {
		message := asm.GP64()
		asm.MOVQ(messages.Offset(8*lane), message)
		asm.VMOVDQU32(op.Mem{Base: message, Index: offset, Scale: 1}, x)
		asm.VPSHUFB(swap, x, x)
	}
	w = transpose(w)

	asm.Label("compress")
	state := load(sums)
	rounds(state, w, constants)
	for i, x := range state {
		before := asm.ZMM()
		asm.VMOVDQU32(sums.Offset(vectorSize*i), before)
		asm.VPADDD(x, before, active, before)
		asm.VMOVDQU32(before, sums.Offset(vectorSize*i))
	}
	asm.INCQ(block)
	asm.CMPQ(block, most)
	asm.JL(op.LabelRef("next"))

	asm.TESTL(twice, twice)
	asm.JZ(op.LabelRef("done"))
	asm.XORL(twice, twice)
	asm.KXNORW(reg.K0, reg.K0, active)
	for i, x := range w[:8] {
		asm.VMOVDQU32(sums.Offset(vectorSize*i), x)
	}
	for i, padding := range [8]uint32{0: 1 << 31, 7: 256} {
		word := asm.GP32()
		asm.MOVL(op.U32(padding), word)
		asm.VPBROADCASTD(word, w[8+i])
	}
	start()
	asm.JMP(op.LabelRef("compress"))

	asm.Label("done")
	for lane, x := range transpose(append(load(sums), load(sums)...)) {
		asm.VPSHUFB(swap, x, x)
		asm.VMOVDQU32(x.AsY(), sums.Offset(32*lane))
	}
	asm.VZEROUPPER()
	asm.RET()
}

// rounds runs all 64. The first 48 are a loop, so that the code is small enough to stay in the cache.
func rounds(state, w words, constants op.Mem) {
	k, left := op.Mem{Base: asm.GP64()}, asm.GP64()
	asm.LEAQ(constants, k.Base)
	asm.MOVQ(op.U32(3), left)
	asm.Label("sixteen")
	for i := range w {
		round(state, i, w[i], k.Offset(4*i))
		asm.VPADDD(sigma(w[(i+1)%16], 7, 18, 3, asm.VPSRLD), w[i], w[i])
		asm.VPADDD(w[(i+9)%16], w[i], w[i])
		asm.VPADDD(sigma(w[(i+14)%16], 17, 19, 10, asm.VPSRLD), w[i], w[i])
	}
	asm.ADDQ(op.U8(4*16), k.Base)
	asm.DECQ(left)
	asm.JG(op.LabelRef("sixteen"))
	for i := range w {
		round(state, i, w[i], k.Offset(4*i))
	}
}

// round renames the working variables, where the standard moves them.
func round(state words, i int, w reg.VecVirtual, k op.Mem) {
	at := func(letter int) reg.VecVirtual { return state[(letter+16-i)%8] }
	a, b, c, d, e, f, g, h := at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)
	asm.VPADDD_BCST(k, h, h)
	asm.VPADDD(w, h, h)
	asm.VPADDD(logic(choose, e, f, g), h, h)
	asm.VPADDD(sigma(e, 6, 11, 25, asm.VPRORD), h, h)
	asm.VPADDD(h, d, d)
	t2 := logic(majority, a, b, c)
	asm.VPADDD(sigma(a, 2, 13, 22, asm.VPRORD), t2, t2)
	asm.VPADDD(t2, h, h)
}

func logic(table op.U8, x, y, z reg.VecVirtual) reg.VecVirtual {
	result := asm.ZMM()
	asm.VMOVDQA32(x, result)
	asm.VPTERNLOGD(table, z, y, result)
	return result
}

// sigma returns the exclusive or of two rotations of x, and of a third rotation or shift.
func sigma(x reg.VecVirtual, first, second, third op.U8, last func(...op.Op)) reg.VecVirtual {
	t := registers(3)
	asm.VPRORD(first, x, t[0])
	asm.VPRORD(second, x, t[1])
	last(third, x, t[2])
	asm.VPTERNLOGD(xor3, t[2], t[1], t[0])
	return t[0]
}

// transpose returns the columns of 16 rows. It interleaves words, then pairs, then quarters twice.
func transpose(rows words) words {
	quarters := func(selector op.U8) func(...op.Op) {
		return func(ops ...op.Op) { asm.VSHUFI32X4(append([]op.Op{selector}, ops...)...) }
	}
	rows = interleave(rows, 1, asm.VPUNPCKLDQ, asm.VPUNPCKHDQ)
	rows = interleave(rows, 2, asm.VPUNPCKLQDQ, asm.VPUNPCKHQDQ)
	for i := 0; i < len(rows); i += 4 {
		rows[i+1], rows[i+2] = rows[i+2], rows[i+1]
	}
	rows = interleave(rows, 4, quarters(0x88), quarters(0xdd))
	return interleave(rows, 8, quarters(0x88), quarters(0xdd))
}

func interleave(rows words, apart int, low, high func(...op.Op)) words {
	out := registers(len(rows))
	for i := range rows {
		if i&apart == 0 {
			low(rows[i+apart], rows[i], out[i])
			high(rows[i+apart], rows[i], out[i+apart])
		}
	}
	return out
}

func registers(n int) words {
	x := make(words, n)
	for i := range x {
		x[i] = asm.ZMM()
	}
	return x
}

func load(from op.Mem) words {
	state := registers(8)
	for i, x := range state {
		asm.VMOVDQU32(from.Offset(vectorSize*i), x)
	}
	return state
}

// roots declares the first 32 bits of the fractional parts of a root of each of the first n primes.
func roots(name string, degree int64, n int) op.Mem {
	table := asm.GLOBL(name, attr.RODATA|attr.NOPTR)
	for prime, i := big.NewInt(2), 0; i < n; prime.Add(prime, big.NewInt(1)) {
		if !prime.ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(prime, 32*uint(degree)), new(big.Int)
		for bit := 40; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		asm.DATA(4*i, op.U32(root.Uint64()))
		i++
	}
	return table
}

// byteSwap declares the operand with which VPSHUFB reverses the bytes of each word.
func byteSwap() op.Mem {
	table := asm.GLOBL("swap", attr.RODATA|attr.NOPTR)
	for i := range 16 {
		asm.DATA(4*i, op.U32(0x00010203+0x04040404*(i%4)))
	}
	return table
}
