package ecdsa

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"math/rand/v2"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/field"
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
// they would whenever two lanes were swapped, so each equation gets a weight: its own power of base,
// in an order and with a sign that are drawn after the signatures were made. Errors in the ratio of
// two weights still cancel, in about one draw of twice the batch's size.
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
		sum.left.weighAndAdd(p)
		sum.right.weighAndAdd(&next)
	}
	return sum.holds(key)
}

// base is 1 - λ, where λ (x, y) = (βx, y) is the curve's endomorphism. It costs about what 2 would.
// But a flipped bit of a scalar is an error of a power of two, so two of those could then cancel.
var base, beta = func() (fr.Element, field.Element) {
	lambda, _ := new(big.Int).SetString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", 16)
	beta, _ := new(big.Int).SetString("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee", 16)
	return *new(fr.Element).SetBigInt(lambda.Sub(big.NewInt(1), lambda)), field.FromLibrary(new(fp.Element).SetBigInt(beta))
}()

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

// weighAndAdd uses that base a/b + c/d = (base ad + cb) / bd.
func (f *fractions) weighAndAdd(next *fractions) {
	var factor, t fr.Element
	factor.Mul(&base, &next.s)
	f.z.Mul(&f.z, &factor).Add(&f.z, t.Mul(&next.z, &f.s))
	f.r.Mul(&f.r, &factor).Add(&f.r, t.Mul(&next.r, &f.s))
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

// weighAndAdd sets a to base a + p, as (a + p) - λa. If either addition meets equal x, z becomes zero
// for good, and the equation doesn't hold.
func (a *jacobian) weighAndAdd(p point) {
	zz := a.z.Mul(a.z)
	sum := a.addSameZ(point{p.x.Mul(zz), p.y.Mul(zz.Mul(a.z))})
	a.x, a.y = a.x.Mul(beta), field.Element{}.Sub(a.y)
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
