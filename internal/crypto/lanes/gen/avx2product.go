package main

import (
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// AVX2 multiplies only the low 32 bits of each lane. So a product cuts each limb into two pieces, and
// adds up their products in 19 columns. A column is at most ten products, so it is below 10 * 2^52.
const (
	pieceBits = limbBits / 2
	pieces    = 10
)

func lowPiece(x reg.VecVirtual) reg.VecVirtual   { return and(four(1<<pieceBits-1), x) }
func abovePiece(x reg.VecVirtual) reg.VecVirtual { return result(asm.VPSRLQ, op.U8(pieceBits), x) }

// plus adds x to a sum, for which nil is zero.
func plus(sum, x reg.VecVirtual) reg.VecVirtual {
	if sum == nil {
		return x
	}
	asm.VPADDQ(x, sum, sum)
	return sum
}

// cut returns a number's pieces. The first few stay in registers, and the rest go to the stack.
func cut(from op.Mem, inRegisters int) (all [pieces]op.Op) {
	for i := 0; i < pieces; i += 2 {
		limb := loadHalf(from.Offset(limbBytes * i / 2))
		for j, piece := range []reg.VecVirtual{lowPiece(limb), abovePiece(limb)} {
			if all[i+j] = piece; i+j >= inRegisters {
				all[i+j] = spill(piece)
			}
		}
	}
	return all
}

func spill(x reg.VecVirtual) op.Mem {
	place := asm.AllocLocal(halfBytes)
	asm.VMOVDQU(x, place)
	return place
}

func mulAVX2() {
	at := declare("mulAVX2", []string{"dst", "a", "b"})
	eachHalf(func() {
		b, a := cut(at[2], 0), cut(at[1], pieces)
		storeHalf(reduceColumns(func(k int) (sum reg.VecVirtual) {
			for i := max(0, k-pieces+1); i <= min(k, pieces-1); i++ {
				sum = plus(sum, result(asm.VPMULUDQ, b[k-i], a[i]))
			}
			return sum
		}), at[0])
	}, at...)
}

// sqrAVX2 has the very columns that mulAVX2 would have.
func sqrAVX2() {
	at := declare("sqrAVX2", []string{"dst", "a"})
	eachHalf(func() {
		a := cut(at[1], pieces)
		storeHalf(reduceColumns(func(k int) (sum reg.VecVirtual) {
			for i := max(0, k-pieces+1); 2*i < k; i++ {
				sum = plus(sum, result(asm.VPMULUDQ, a[k-i], a[i]))
			}
			if sum != nil {
				plus(sum, sum)
			}
			if k%2 == 0 {
				sum = plus(sum, result(asm.VPMULUDQ, a[k/2], a[k/2]))
			}
			return sum
		}), at[0])
	}, at...)
}

// reduceColumns brings a product, which is below 2^520, below 2^256 + 2^213. It asks for each column once.
func reduceColumns(column func(k int) reg.VecVirtual) number {
	// 2^260 is 2^36 + foldLow modulo the prime. So a piece of the product's upper half counts foldLow
	// times in the column ten below its own, and 2^10 times in the next.
	const foldLow, foldShift = 977 << 4, 36 - pieceBits
	var low [5]op.Op              // limbs, with all that they have yet to carry: each is below 12 * 2^52
	var upper, due reg.VecVirtual // what the next upper column and the next lower one gain
	var even reg.VecVirtual
	for k := range pieces {
		piece := upper // the last one, since the upper half is below 2^260
		if k < pieces-1 {
			sum := plus(upper, column(pieces+k))
			piece, upper = lowPiece(sum), abovePiece(sum)
		}
		sum := plus(due, result(asm.VPMULUDQ, four(foldLow), piece))
		due = result(asm.VPSLLQ, op.U8(foldShift), piece)
		if plus(sum, column(k)); k%2 == 0 {
			even = sum
			continue
		}
		plus(due, abovePiece(sum))
		low[k/2] = spill(plus(even, result(asm.VPSLLQ, op.U8(pieceBits), lowPiece(sum))))
	}
	return foldTop(low, due)
}

// foldTop reduces five limbs and a top, which counts 2^260 times and is below 2^37.
func foldTop(low [5]op.Op, top reg.VecVirtual) number {
	x := make(number, 5)
	for i := range x {
		x[i] = asm.YMM()
		asm.VMOVDQU(low[i], x[i])
	}
	// Count top in units of 2^256, with the last limb's bits from there up. That is below 2^42.
	top = plus(result(asm.VPSLLQ, op.U8(4), top), result(asm.VPSRLQ, op.U8(48), x[4]))
	asm.VPAND(four(1<<48-1), x[4], x[4])

	// Add top * (2^32 + 977), with top cut at bit 20 so that its upper part times 2^32 is a whole number of limbs.
	below, above := and(four(1<<20-1), top), result(asm.VPSRLQ, op.U8(20), top)
	plus(x[0], result(asm.VPSLLQ, op.U8(32), below))
	plus(x[1], above)
	plus(x[0], result(asm.VPMULUDQ, four(977), below))
	plus(x[0], result(asm.VPMULUDQ, four(977<<20), above))

	// The last limb is below 2^48, and gains a carry of at most 12.
	return normalizeHalf(x)
}
