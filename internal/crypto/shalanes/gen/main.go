// Gen writes the assembly of package shalanes: SHA-256 and SHA-512 as FIPS 180-4 gives them, with a message in each
// of a register's words. kernel_amd64.go says what each kernel computes.
//
// Operands are in Go's order, with the destination last.
package main

import (
	"math"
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
	initial, short, swap := roots("initial", 2, 8, 4), sha256(), byteSwap()
	sumKernel(initial, short, swap)
	pairKernel(initial, short.constants, swap)
	extendedFeatures()
	short.compressAVX512("compressAVX512")
	short.compressAVX2("compressAVX2")
	long := sha512()
	long.compressAVX512("compressLongAVX512")
	long.compressAVX2("compressLongAVX2")
	asm.Generate()
}

func sumKernel(initial op.Mem, hash *hash, swap op.Mem) {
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
	hash.rounds(state, w)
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

// roots declares the first so many bytes of the fractional parts of a root of each of the first n primes.
func roots(name string, degree int64, n, size int) op.Mem {
	table := asm.GLOBL(name, attr.RODATA|attr.NOPTR)
	for prime, i := big.NewInt(2), 0; i < n; prime.Add(prime, big.NewInt(1)) {
		if !prime.ProbablyPrime(0) {
			continue
		}
		scaled, root := new(big.Int).Lsh(prime, uint(8*size)*uint(degree)), new(big.Int)
		for bit := 8*size + 8; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(scaled) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		if fraction := root.And(root, new(big.Int).SetUint64(math.MaxUint64)).Uint64(); size == 4 {
			asm.DATA(size*i, op.U32(fraction))
		} else {
			asm.DATA(size*i, op.U64(fraction))
		}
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
