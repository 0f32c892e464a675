package main

import (
	"github.com/mmcloughlin/avo/attr"
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// stream is one message's registers. The SHA instructions hold the working variables, from the highest
// word down, as ABEF and CDGH.
type stream struct {
	message    op.Mem
	abef, cdgh reg.VecVirtual
	before     op.Mem // those two at the block's start
	w          [4]reg.VecVirtual
}

// pairKernel hashes two messages with the SHA instructions. Each round waits for the last, so one message
// alone leaves their unit idle for half of the time.
func pairKernel(initial, constants, swap op.Mem) {
	asm.TEXT("sumPair", attr.NOSPLIT, "func(sums, a, b *byte, blocks int, twice bool)")
	blocks, twice := asm.Load(asm.Param("blocks"), asm.GP64()), asm.Load(asm.Param("twice"), asm.GP32())
	pair := [2]*stream{newStream("a"), newStream("b")}
	for _, s := range pair {
		s.start(initial)
	}
	asm.Label("next")
	for _, s := range pair {
		for i, w := range s.w {
			asm.MOVOU(s.message.Offset(16*i), w)
			asm.VPSHUFB(swap, w, w)
		}
		asm.ADDQ(op.U8(64), s.message.Base)
	}
	asm.Label("compress")
	compressPair(pair, constants)
	asm.DECQ(blocks)
	asm.JG(op.LabelRef("next"))

	for _, s := range pair {
		s.stateToWords()
	}
	asm.TESTL(twice, twice)
	asm.JZ(op.LabelRef("done"))
	asm.XORL(twice, twice)
	for _, s := range pair {
		s.padHash()
		s.start(initial)
	}
	asm.JMP(op.LabelRef("compress"))

	asm.Label("done")
	sums := op.Mem{Base: asm.Load(asm.Param("sums"), asm.GP64())}
	for i, w := range []reg.VecVirtual{pair[0].w[0], pair[0].w[1], pair[1].w[0], pair[1].w[1]} {
		asm.VPSHUFB(swap, w, w)
		asm.MOVOU(w, sums.Offset(16*i))
	}
	asm.RET()
}

func newStream(parameter string) *stream {
	return &stream{
		message: op.Mem{Base: asm.Load(asm.Param(parameter), asm.GP64())}, abef: asm.XMM(), cdgh: asm.XMM(),
		before: asm.AllocLocal(32), w: [4]reg.VecVirtual{asm.XMM(), asm.XMM(), asm.XMM(), asm.XMM()},
	}
}

// swapNeighbours has PSHUFD exchange the two words of each half.
const swapNeighbours = op.U8(0b10_11_00_01)

func (s *stream) start(initial op.Mem) {
	for i, x := range []reg.VecVirtual{s.abef, s.cdgh} {
		asm.MOVQ(initial.Offset(16+8*i), x)
		asm.PINSRQ(op.U8(1), initial.Offset(8*i), x)
		asm.PSHUFD(swapNeighbours, x, x)
	}
}

// stateToWords makes the state the first eight words of the block.
func (s *stream) stateToWords() {
	asm.VPUNPCKHQDQ(s.cdgh, s.abef, s.w[0])
	asm.VPUNPCKLQDQ(s.cdgh, s.abef, s.w[1])
	asm.PSHUFD(swapNeighbours, s.w[0], s.w[0])
	asm.PSHUFD(swapNeighbours, s.w[1], s.w[1])
}

// padHash ends a block whose message is those eight words.
func (s *stream) padHash() {
	word := asm.GP32()
	asm.MOVL(op.U32(1<<31), word)
	asm.VMOVD(word, s.w[2])
	asm.MOVL(op.U32(256), word)
	asm.VMOVD(word, s.w[3])
	asm.VPSLLDQ(op.U8(12), s.w[3], s.w[3])
}

func compressPair(pair [2]*stream, constants op.Mem) {
	for _, s := range pair {
		asm.MOVOU(s.abef, s.before)
		asm.MOVOU(s.cdgh, s.before.Offset(16))
	}
	for i := range 16 {
		for _, s := range pair {
			s.fourRounds(i, constants.Offset(16*i))
		}
	}
	for _, s := range pair {
		asm.VPADDD(s.before, s.abef, s.abef)
		asm.VPADDD(s.before.Offset(16), s.cdgh, s.cdgh)
	}
}

// fourRounds runs the i-th four, and replaces their words by those of sixteen rounds later.
func (s *stream) fourRounds(i int, k op.Mem) {
	w := func(ahead int) reg.VecVirtual { return s.w[(i+ahead)%4] }
	asm.VPADDD(k, w(0), reg.X0)
	asm.SHA256RNDS2(reg.X0, s.abef, s.cdgh)
	asm.PUNPCKHQDQ(reg.X0, reg.X0)
	asm.SHA256RNDS2(reg.X0, s.cdgh, s.abef)
	if i < 12 {
		sevenBack := asm.XMM()
		asm.SHA256MSG1(w(1), w(0))
		asm.VPALIGNR(op.U8(4), w(2), w(3), sevenBack)
		asm.PADDD(sevenBack, w(0))
		asm.SHA256MSG2(w(3), w(0))
	}
}

func extendedFeatures() {
	asm.TEXT("extendedFeatures", attr.NOSPLIT, "func() uint32")
	asm.MOVL(op.U32(7), reg.EAX)
	asm.XORL(reg.ECX, reg.ECX)
	asm.CPUID()
	asm.Store(reg.EBX, asm.ReturnIndex(0))
	asm.RET()
}
