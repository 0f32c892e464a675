// Gen writes the assembly of package lanes. The declarations in kernels_amd64.go say what each
// kernel computes and within which bounds. The comments here say why those bounds hold.
//
// Operands are in Go's order, with the destination last. No kernel has a branch but its loop's.
package main

import (
	"strings"

	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbBits  = 52
	limbBytes = 64            // one limb of eight lanes
	vecBytes  = 5 * limbBytes // a vec
)

func main() {
	asm.ConstraintExpr("!purego")
	mulKernel()
	sqrKernel()
	subKernel()
	subTwiceKernel()
	pickKernel()
	gatherKernel()
	avx2Kernels()
	asm.Generate()
}

// number is one number in each lane, as registers of limbs, lowest first.
type number []reg.VecVirtual

// kernel is a function that does the same to each of n vecs.
type kernel struct{ low52 reg.VecVirtual }

// begin declares a kernel for AVX-512 IFMA.
func begin(name string, pointers ...string) (kernel, []op.Mem) {
	at := declare(name+"IFMA", pointers)
	return kernel{constant(1<<limbBits - 1)}, at
}

// declare starts a function whose arguments are the named pointers, and n. It returns where those point.
func declare(name string, pointers []string) []op.Mem {
	asm.TEXT(name, attr.NOSPLIT, "func("+strings.Join(pointers, ", ")+" *byte, n int)")
	var at []op.Mem
	for _, p := range pointers {
		at = append(at, op.Mem{Base: asm.Load(asm.Param(p), asm.GP64())})
	}
	return at
}

// loop runs body n times, and ends the kernel. After each turn the given pointers move on by a vec.
func (kernel) loop(body func(), vecs ...op.Mem) {
	n := asm.Load(asm.Param("n"), asm.GP64())
	asm.Label("loop")
	body()
	for _, v := range vecs {
		asm.ADDQ(op.U32(vecBytes), v.Base)
	}
	asm.DECQ(n)
	asm.JG(op.LabelRef("loop"))
	asm.VZEROUPPER()
	asm.RET()
}

func constant(v uint64) reg.VecVirtual {
	word, z := asm.GP64(), asm.ZMM()
	asm.MOVQ(op.U64(v), word)
	asm.VPBROADCASTQ(word, z)
	return z
}

func registers(n int) number {
	x := make(number, n)
	for i := range x {
		x[i] = asm.ZMM()
	}
	return x
}

func zeros(n int) number {
	x := registers(n)
	for _, limb := range x {
		asm.VPXORQ(limb, limb, limb)
	}
	return x
}

// broadcast reads five limbs, and gives every lane that number.
func broadcast(from op.Mem) number {
	x := registers(5)
	for i, limb := range x {
		asm.VPBROADCASTQ(from.Offset(8*i), limb)
	}
	return x
}

func load(from op.Mem) number {
	x := registers(5)
	for i, limb := range x {
		asm.VMOVDQU64(from.Offset(limbBytes*i), limb)
	}
	return x
}

func store(x number, to op.Mem) {
	for i, limb := range x {
		asm.VMOVDQU64(limb, to.Offset(limbBytes*i))
	}
}
