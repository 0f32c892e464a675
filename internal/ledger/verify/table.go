package verify

import (
	"runtime"
	"sync"
	"unsafe"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/bitcoin"
)

// table holds multiples of one point P, such that any multiple is a sum of one from each row.
// Row i has d * 2^(i*width) * P for d from 1 to 2^(width-1). Negating a point is free, so digits
// are signed and a row is half as long as it would otherwise be.
type table struct {
	width  int
	points []point
}

// rows returns how many digits a scalar has. Scalars are folded below 2^255, and a signed digit
// can carry one bit further.
func rows(width int) int { return (256 + width - 1) / width }

func tableBytes(width int) int { return rows(width) << (width - 1) * int(unsafe.Sizeof(point{})) }

// generatorWidth gives the one table that all wallets share 19 rows, in 10 MB.
const generatorWidth = 14

var generator = sync.OnceValue(func() *table {
	_, g := curve.Generators()
	return newTable(g, generatorWidth)
})

func keyPoint(key bitcoin.PublicKey) (p curve.G1Affine) {
	x, y := secp256k1.DecompressPubkey(key[:])
	p.X.SetBigInt(x)
	p.Y.SetBigInt(y)
	return p
}

func pointOf(p *curve.G1Affine) point { return point{fromLibrary(&p.X), fromLibrary(&p.Y)} }

func newTable(p curve.G1Affine, width int) *table {
	t := &table{width: width, points: make([]point, 0, rows(width)<<(width-1))}
	piece := make([]curve.G1Jac, min(1<<(width-1), 512))
	for range rows(width) {
		var sum curve.G1Jac // infinity
		for range 1 << (width - 1) / len(piece) {
			for i := range piece {
				piece[i] = *sum.AddMixed(&p)
			}
			for _, multiple := range curve.BatchJacobianToAffineG1(piece) {
				t.points = append(t.points, pointOf(&multiple))
			}
			// Only a wide table can wait. Until the others exist, a busy node falls further behind.
			if width == wideWidth {
				runtime.Gosched()
			}
		}
		p.FromJacobian(sum.DoubleAssign())
	}
	return t
}

// term is a point of a table, or its negation.
type term struct {
	point  *point
	negate bool
}

// appendTerms appends terms whose sum is k * P: one for each digit of k that is not zero.
func (t *table) appendTerms(dst []term, k *fr.Element) []term {
	folded, negate := *k, k.LexicographicallyLargest()
	if negate {
		folded.Neg(k)
	}
	var limbs [5]uint64 // little-endian; the last row may reach into the fifth
	*(*[4]uint64)(limbs[:]) = folded.Bits()

	half := 1 << (t.width - 1)
	for row, carry, end := 0, 0, rows(t.width); row < end; row++ {
		limb, shift := row*t.width/64, uint(row*t.width%64)
		digit := carry + int((limbs[limb]>>shift|limbs[limb+1]<<(64-shift))&uint64(2*half-1))
		carry = (digit + half - 1) >> t.width // 1 if digit > half
		digit += carry * (2*half - 2*digit)   // then it stands for -(2*half - digit)
		if digit != 0 {
			dst = append(dst, term{&t.points[row*half+digit-1], negate != (carry == 1)})
		}
	}
	return dst
}
