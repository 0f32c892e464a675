package lanes

import (
	"math/big"
	"unsafe"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// Point is a point of the curve other than infinity, with both coordinates below the prime.
type Point struct{ X, Y Words }

// Table holds multiples of a public point P, such that any multiple is a sum of one term from each row.
//
// To make k * P, cut k + Bias (modulo the order) into digits of Width bits. The digit v of row i
// stands for the term (2v + 1 - 2^Width) * 2^(i*Width) * P/2. The terms add up to k * P, because
// Bias is (2^(rows*Width) - 1) / 2. No term is infinity, so every scalar takes the same additions.
//
// A row holds only its positive terms, smallest first. So a digit whose top bit is set has its
// index in the other bits, and any other stands for the negation of the entry at their complement.
type Table struct {
	Width  int
	Bias   fr.Element
	Points []Point

	biasWords Words
}

// Rows returns how many digits a scalar has.
func Rows(width int) int { return (256 + width - 1) / width }

// TableBytes returns the size of a table.
func TableBytes(width int) int { return Rows(width) << (width - 1) * int(unsafe.Sizeof(Point{})) }

// NewTable makes p's table. It calls pause after every few hundred microseconds of work.
func NewTable(p curve.G1Affine, width int, pause func()) *Table {
	entries, one := 1<<(width-1), fr.One()
	t := &Table{Width: width, Points: make([]Point, 0, Rows(width)*entries)}
	t.Bias.SetBigInt(new(big.Int).Lsh(big.NewInt(1), uint(Rows(width)*width))).Sub(&t.Bias, &one).Halve()
	t.biasWords = t.Bias.Bits()

	half := one
	half.Halve()
	var next curve.G1Jac // the next entry
	next.FromAffine(&p).ScalarMultiplication(&next, half.BigInt(new(big.Int)))
	piece := make([]curve.G1Jac, min(entries, 512))
	for range Rows(width) {
		first := next
		var step curve.G1Affine
		step.FromJacobian(new(curve.G1Jac).Double(&first))
		for range entries / len(piece) {
			for i := range piece {
				piece[i] = next
				next.AddMixed(&step)
			}
			for _, entry := range curve.BatchJacobianToAffineG1(piece) {
				t.Points = append(t.Points, Point{entry.X.Bits(), entry.Y.Bits()})
			}
			pause()
		}
		next.SubAssign(&first) // from 2^width + 1 times the row's first entry
	}
	return t
}

// Digits is a scalar plus a table's bias, lowest word first. The last row may reach into the fifth word.
type Digits [5]uint64

// Digits prepares a public scalar below the order for [Table.Term].
func (t *Table) Digits(k *Words) (d Digits) {
	(*fr.Element)(d[:4]).Add((*fr.Element)(k), (*fr.Element)(&t.biasWords)) // a sum is the same in Montgomery's form
	return d
}

// Row says where a row's digit and entries lie, in any table of one width.
type Row struct {
	word, shift    uint
	first, entries uint64
}

// Row returns row i.
func (t *Table) Row(i int) Row {
	entries := uint64(1) << (t.Width - 1)
	return Row{uint(i * t.Width / 64), uint(i * t.Width % 64), uint64(i) * entries, entries}
}

// Term returns the entry that a row adds to the sum, or subtracts from it. It is not constant-time.
func (t *Table) Term(d *Digits, r Row) (entry *Point, negate bool) {
	digit := d[r.word%4]>>(r.shift%64) | d[r.word%4+1]<<1<<(^r.shift%64)
	flip := (digit&r.entries - 1) >> 63 // 1 if the top bit is clear
	return &t.Points[r.first+(digit^-flip)&(r.entries-1)], flip == 1
}
