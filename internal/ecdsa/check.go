package ecdsa

import (
	"math/rand/v2"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/bitcoin"
	"quorate/internal/lanes"
)

// checkBatch verifies signatures together, from public values alone and with none of the lanes'
// arithmetic. public is the uncompressed key Q.
//
// A signature is valid if (z/s) G + (r/s) Q is a point R whose x is r. points and negated only hint
// at each R's y. The equations are added up on gnark-crypto, and libsecp256k1 judges their sum.
//
// So one invalid signature never passes. Several pass only if their errors cancel. In a plain sum
// they would whenever two lanes were swapped, so each equation gets a weight: its own power of two,
// in an order and with a sign that are drawn after the signatures were made.
func checkBatch(public []byte, hashes []scalar, sigs []bitcoin.Signature, points []lanes.Affine, negated []bool, random *rand.Rand) bool {
	var order [maxBatch]uint16
	for i := range hashes {
		j := random.IntN(i + 1)
		order[i], order[j] = order[j], uint16(i)
	}
	sum := equation{s: fr.One()}
	for _, i := range order[:len(hashes)] {
		if !sum.doubleAndAdd(&hashes[i], &sigs[i], &points[i].Y, negated[i], random.Uint64()&1 == 1) {
			return false
		}
	}
	return sum.holds(public)
}

// equation claims that point = (z/s) G + (r/s) Q.
type equation struct {
	point   curve.G1Jac
	z, r, s fr.Element
}

// doubleAndAdd doubles both sides, and adds or subtracts a signature's equation. It reports false if
// the signature is malformed, or its point is not on the curve.
func (e *equation) doubleAndAdd(hash *scalar, sig *bitcoin.Signature, hint *scalar, negated, subtract bool) bool {
	r, rErr := fr.BigEndian.Element((*scalar)(sig[:32]))
	s, sErr := fr.BigEndian.Element((*scalar)(sig[32:]))
	x, xErr := fp.BigEndian.Element((*scalar)(sig[:32]))
	y, yErr := fp.BigEndian.Element(hint)
	point := curve.G1Affine{X: x, Y: y}
	if rErr != nil || sErr != nil || xErr != nil || yErr != nil || r.IsZero() || s.IsZero() || s.LexicographicallyLargest() || !point.IsOnCurve() {
		return false
	}
	if negated != subtract {
		point.Y.Neg(&y)
	}
	if subtract {
		s.Neg(&s)
	}
	e.point.DoubleAssign().AddMixed(&point)

	var z, twice fr.Element // 2a/b + c/s = (2as + cb) / bs
	z.SetBytes(hash[:])
	twice.Double(&s)
	e.z.Mul(&e.z, &twice).Add(&e.z, z.Mul(&z, &e.s))
	e.r.Mul(&e.r, &twice).Add(&e.r, r.Mul(&r, &e.s))
	e.s.Mul(&e.s, &s)
	return true
}

// holds scales z, r and s so that r is the point's x. That makes them a hash and a signature.
func (e *equation) holds(public []byte) bool {
	x := new(curve.G1Affine).FromJacobian(&e.point).X.Bytes()
	var r, scale, z, s fr.Element
	scale.Div(r.SetBytes(x[:]), &e.r)
	if s.Mul(&e.s, &scale); s.LexicographicallyLargest() {
		s.Neg(&s)
	}
	hash, sBytes := z.Mul(&e.z, &scale).Bytes(), s.Bytes()
	return secp256k1.VerifySignature(public, hash[:], append(x[:], sBytes[:]...))
}
