package lanes

import (
	"math/rand/v2"
	"sync"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
)

const (
	combWidth     = 7 // the kernel pick is made for this
	digitsPerWord = 8
)

// row is one row of the generator's table, by limb (five of x, then five of y) and then by entry.
type row [10][1 << (combWidth - 1)]uint64

// combTable has 37 rows, in 185 KiB.
var combTable = sync.OnceValues(func() (rows []row, bias [32]byte) {
	_, g := curve.Generators()
	table := NewTable(g, combWidth, func() {})
	rows = make([]row, Rows(combWidth))
	for i, p := range table.Points {
		r, entry := &rows[i>>(combWidth-1)], i%len(rows[0][0])
		x, y := split(p.X), split(p.Y)
		for limb := range x {
			r[limb][entry], r[5+limb][entry] = x[limb], y[limb]
		}
	}
	return rows, table.Bias.Bytes()
})

// CombBias returns the public constant by which [Comb.Multiply] lessens each scalar, big-endian.
func CombBias() [32]byte {
	_, bias := combTable()
	return bias
}

// Affine is a point's coordinates, big-endian.
type Affine struct{ X, Y [32]byte }

// Comb multiplies the generator G by secret scalars. The zero value is ready, for one goroutine at a time.
type Comb struct {
	accumulator
	digits batch // not limbs: each word holds eight digits
}

// Multiply sets dst[i] to start + (scalars[i] - CombBias) * G, for 1 to MaxBatch big-endian scalars.
// Its branches and addresses depend only on how many there are, and it leaves no secret in c.
//
// start should be random and secret. That blinds the scalars, and it leaves a chance of 2^-249
// that a sum meets the case that the addition leaves out. Such a lane comes out as (0, 0), which
// is not on the curve. random hides the coordinates of the partial sums.
func (c *Comb) Multiply(dst []Affine, start *Affine, scalars [][32]byte, random *rand.ChaCha8) {
	n := vecsFor(len(scalars))
	for i := range scalars { // the spare lanes have digits of zero
		const m = 1<<(digitsPerWord*combWidth) - 1
		w := WordsOf(&scalars[i])
		c.digits.set(i, limbs{w[0] & m, (w[0]>>56 | w[1]<<8) & m, (w[1]>>48 | w[2]<<16) & m, (w[2]>>40 | w[3]<<24) & m, w[3] >> 32})
	}
	c.begin(n, start, random)
	rows, _ := combTable()
	for i := range rows {
		pick(&c.termX[0], &c.termY[0], &c.digits[0][i/digitsPerWord], &rows[i], &prime[1], n)
		c.add(n)
	}
	c.toAffine(dst[:len(scalars)])
	for _, b := range [...]*batch{&c.digits, &c.x, &c.y, &c.zz, &c.zzz, &c.termX, &c.termY, &c.t, &c.u} {
		clear(b[:n])
	}
}

// begin sets every point to start, as (x z², y z³, z², z³) with a random z for each.
func (c *Comb) begin(n int, start *Affine, random *rand.ChaCha8) {
	x, y, zz, zzz, z := &c.x[0], &c.y[0], &c.zz[0], &c.zzz[0], &c.t[0]
	for i := range lanes * n {
		c.t.set(i, split(Words{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}))
	}
	c.x.fill(n, split(WordsOf(&start.X)))
	c.y.fill(n, split(WordsOf(&start.Y)))
	sqr(zz, z, n)
	mul(zzz, zz, z, n)
	mul(x, x, zz, n)
	mul(y, y, zzz, n)
}
