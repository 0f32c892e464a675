package main

import (
	asm "github.com/mmcloughlin/avo/build"
	op "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// fold is 2^256 modulo the prime. It is below 2^33.
const fold = 1<<32 + 977

// addProduct multiplies the low 52 bits of a and b, whatever lies above them. It adds the
// product's low 52 bits to low, and its high 52 bits to high.
func addProduct(a, b, low, high reg.VecVirtual) {
	asm.VPMADD52LUQ(a, b, low)
	asm.VPMADD52HUQ(a, b, high)
}

// carry adds what from holds above 52 bits, which may be negative, to the next limb. It doesn't clear those bits.
func carry(from, next reg.VecVirtual) {
	over := asm.ZMM()
	asm.VPSRAQ(op.U8(limbBits), from, over)
	asm.VPADDQ(over, next, next)
}

// normalize brings the four low limbs into 0 to 2^52 - 1, and keeps the value. Limbs may be
// negative on entry. If the value is 0 to 2^260 - 1, the top limb ends in that range too.
func (k kernel) normalize(x number) number {
	for i := range 4 {
		carry(x[i], x[i+1])
		asm.VPANDQ(k.low52, x[i], x[i])
	}
	return x
}

// reducer returns a function that brings a product of ten columns below 2^256 + 2^213.
// The product is below 2^520. Each column is a sum of at most nine halves, so it is below 9 * 2^52.
func (k kernel) reducer() func(t number) number {
	fold260, fold256, low48 := constant(fold<<4), constant(fold), constant(1<<48-1)
	return func(t number) number {
		// Afterwards the low 52 bits of columns 5 to 9 are the digits of their sum, which is below 2^260.
		for i := 5; i < 9; i++ {
			carry(t[i], t[i+1])
		}
		// Column 5+i counts 2^260 times column i. Each low column gains two halves at most, and stays
		// below 11 * 2^52. What reaches 2^260 again is top, below 2^37.
		top := zeros(1)[0]
		for i := range 4 {
			addProduct(t[5+i], fold260, t[i], t[i+1])
		}
		addProduct(t[9], fold260, t[4], top)

		// Count top in units of 2^256, with column 4's bits from there up. That is below 2^42.
		over := asm.ZMM()
		asm.VPSLLQ(op.U8(4), top, top)
		asm.VPSRLQ(op.U8(48), t[4], over)
		asm.VPANDQ(low48, t[4], t[4])
		asm.VPADDQ(over, top, top)
		addProduct(top, fold256, t[0], t[1])

		// Column 4 is below 2^48, and gains a carry of at most 11.
		return k.normalize(t[:5])
	}
}

func mulKernel() {
	k, at := begin("mul", "dst", "a", "b")
	reduce := k.reducer()
	k.loop(func() {
		a, b, t := load(at[1]), load(at[2]), zeros(10)
		for i := 4; i >= 0; i-- { // the reduction needs the high columns first
			for j := 4; j >= 0; j-- {
				addProduct(a[i], b[j], t[i+j], t[i+j+1])
			}
		}
		store(reduce(t), at[0])
	}, at...)
}

// sqrKernel ends with the very columns that mulKernel would have.
func sqrKernel() {
	k, at := begin("sqr", "dst", "a")
	reduce := k.reducer()
	k.loop(func() {
		a, t := load(at[1]), zeros(10)
		for i := 4; i >= 0; i-- {
			for j := i - 1; j >= 0; j-- {
				addProduct(a[i], a[j], t[i+j], t[i+j+1])
			}
		}
		for _, column := range t[1:9] {
			asm.VPADDQ(column, column, column)
		}
		for i := 4; i >= 0; i-- {
			addProduct(a[i], a[i], t[2*i], t[2*i+1])
		}
		store(reduce(t), at[0])
	}, at...)
}

// difference returns offset + a - b, limb by limb. Each is above -2^52 and below 2^53.
func difference(offset number, a, b op.Mem) number {
	x := registers(5)
	for i, limb := range x {
		asm.VPADDQ(a.Offset(limbBytes*i), offset[i], limb)
		asm.VPSUBQ(b.Offset(limbBytes*i), limb, limb)
	}
	return x
}

func subKernel() {
	k, at := begin("sub", "dst", "a", "b", "offset")
	offset := broadcast(at[3])
	k.loop(func() { store(k.normalize(difference(offset, at[1], at[2])), at[0]) }, at[:3]...)
}

func subTwiceKernel() {
	k, at := begin("subTwice", "dst", "a", "b", "c", "offset")
	offset := broadcast(at[4])
	k.loop(func() {
		x := difference(offset, at[1], at[2])
		for i, c := range load(at[3]) {
			asm.VPADDQ(c, c, c)
			asm.VPSUBQ(c, x[i], x[i])
		}
		store(k.normalize(x), at[0])
	}, at[:4]...)
}

// negateWhere replaces y, which is below the prime, by prime - y in the lanes of mask.
func (k kernel) negateWhere(mask reg.OpmaskVirtual, y, prime number) number {
	for i, limb := range y {
		asm.VPSUBQ(limb, prime[i], mask, limb)
	}
	return k.normalize(y)
}
