package ecdsa

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/bitcoin"
	"quorate/internal/field"
)

// hint says which of the two points with a signature's r as x it was made from.
type hint struct {
	y       [32]byte
	negated bool // s was, so the point is (r, -y)
}

// checkBatch verifies signatures together, from public values alone. key is the uncompressed Q.
//
// A signature is valid if (z/s) G + (r/s) Q is a point R whose x is r. The hints spare a square
// root for each R, and a wrong one can only make the check fail. The equations are added up, and
// libsecp256k1 judges their sum. Nothing here shares code, tables, limbs or formulas with package
// lanes, and a mistake in the adding gives a sum that the library refuses.
//
// So one invalid signature never passes. Several pass only if their errors cancel. In a plain sum
// they would whenever two lanes were swapped, so each equation gets a weight: its own power of two,
// in an order and with a sign that are drawn after the signatures were made.
func checkBatch(key []byte, hashes []scalar, sigs []bitcoin.Signature, hints []hint, random *rand.Rand) bool {
	var order [maxBatch]uint16
	for i := range hashes {
		j := random.IntN(i + 1)
		order[i], order[j] = order[j], uint16(i)
	}
	sum := trivial
	for _, i := range order[:len(hashes)] {
		r, s := (*scalar)(sigs[i][:32]), (*scalar)(sigs[i][32:])
		p, onCurve := pointOf(r, &hints[i].y)
		if !onCurve || !inRange(r, &highestScalar) || !inRange(s, &highestLowS) {
			return false
		}
		z := reduced(&hashes[i])
		next, subtract := fractions{scaled(&z), scaled(r), scaled(s)}, random.Uint64()&1 == 1
		if subtract {
			next.s.Neg(&next.s)
		}
		if subtract != hints[i].negated {
			p.y = field.Element{}.Sub(p.y)
		}
		sum.left.doubleAndAdd(p)
		sum.right.doubleAndAdd(&next)
	}
	return sum.holds(key)
}

// equation claims that left = (z/s) G + (r/s) Q.
type equation struct {
	left  jacobian
	right fractions
}

// trivial is G = G. A sum that starts from it doesn't meet its own next point when a hash is repeated.
var trivial = func() equation {
	_, g := curve.Generators()
	return equation{jacobian{point{field.FromLibrary(&g.X), field.FromLibrary(&g.Y)}, one}, fractions{z: fr.One(), s: fr.One()}}
}()

// holds scales z, r and s so that r is the left side's x. That makes them a hash and a signature.
func (e *equation) holds(key []byte) bool {
	x := e.left.x.Mul(e.left.z.Mul(e.left.z).Inverse()).Bytes()
	var r, scale, z, s fr.Element
	scale.Div(r.SetBytes(x[:]), &e.right.r)
	if s.Mul(&e.right.s, &scale); s.LexicographicallyLargest() {
		s.Neg(&s)
	}
	return secp256k1.VerifySignature(key, z.Mul(&e.right.z, &scale).Marshal(), append(x[:], s.Marshal()...))
}

// fractions is z/s and r/s, modulo the order.
type fractions struct{ z, r, s fr.Element }

// doubleAndAdd uses that 2a/b + c/d = (2ad + cb) / bd.
func (f *fractions) doubleAndAdd(next *fractions) {
	var twice, t fr.Element
	twice.Double(&next.s)
	f.z.Mul(&f.z, &twice).Add(&f.z, t.Mul(&next.z, &f.s))
	f.r.Mul(&f.r, &twice).Add(&f.r, t.Mul(&next.r, &f.s))
	f.s.Mul(&f.s, &next.s)
}

// scaled returns a number below the order, times a constant that cancels in a fraction: it takes
// the number's words for gnark-crypto's Montgomery form, which saves converting them.
func scaled(b *scalar) fr.Element {
	be := binary.BigEndian
	return fr.Element{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b[:])}
}

var highestScalar, highestLowS = func() (scalar, scalar) {
	var k fr.Element
	highest := k.SetInt64(-1).Bytes()
	k.Halve()
	return highest, k.Bytes()
}()

func inRange(k, highest *scalar) bool { return *k != scalar{} && bytes.Compare(k[:], highest[:]) <= 0 }

type point struct{ x, y field.Element }

// jacobian is the point (x/z², y/z³).
type jacobian struct {
	point
	z field.Element
}

var one, seven = field.FromWords(&[4]uint64{1}), field.FromWords(&[4]uint64{7})

func pointOf(xBytes, yBytes *[32]byte) (p point, onCurve bool) {
	x, xOK := field.FromBytes(xBytes)
	y, yOK := field.FromBytes(yBytes)
	return point{x, y}, xOK && yOK && y.Mul(y).Sub(x.Mul(x).Mul(x)) == seven
}

// doubleAndAdd sets a to (a + p) + a. If either addition meets equal x, z becomes zero for good, and
// the equation doesn't hold.
func (a *jacobian) doubleAndAdd(p point) {
	zz := a.z.Mul(a.z)
	sum := a.addSameZ(point{p.x.Mul(zz), p.y.Mul(zz.Mul(a.z))})
	a.point = a.addSameZ(sum)
}

// addSameZ takes a point that has a's z, and returns its sum with a. It rewrites a to have the
// sum's z. This is Meloni's co-Z addition.
func (a *jacobian) addSameZ(p point) (sum point) {
	dx, dy := p.x.Sub(a.x), p.y.Sub(a.y)
	square := dx.Mul(dx)
	ax, px := a.x.Mul(square), p.x.Mul(square)
	a.x, a.y, a.z = ax, a.y.Mul(px.Sub(ax)), a.z.Mul(dx)
	sum.x = dy.Mul(dy).Sub(ax).Sub(px)
	sum.y = dy.Mul(ax.Sub(sum.x)).Sub(a.y)
	return sum
}
