package edsig

import (
	"bytes"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

// table holds multiples of a point, so that multiplying it takes an addition for each byte of the
// scalar and no doubling. Row i has 1 to 128 times 256^i. It takes 640 KiB, and half a millisecond to make.
//
// Which entries are read depends on the scalar, so it is only for public values.
type table [32][128]edwards25519.Point

var generator = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint()) })

func newTable(p *edwards25519.Point) *table {
	t, unit := new(table), *p
	for i := range t {
		row := &t[i]
		row[0] = unit
		for j := 1; j < len(row); j++ {
			row[j].Add(&row[j-1], &unit)
		}
		unit.Double(&row[len(row)-1])
	}
	return t
}

// addProduct adds s times the table's point to sum.
func (t *table) addProduct(sum *edwards25519.Point, s *edwards25519.Scalar) {
	// Digits run from -128 to 127. A scalar is below 2^253, so the last leaves no carry. The entries are
	// copied out first, which lets the processor wait for all that are not in its cache at once.
	var terms [len(t)]edwards25519.Point
	var digits [len(t)]int
	carry := 0
	for i, b := range s.Bytes() {
		digit := int(b) + carry
		carry = (digit + 128) >> 8
		digits[i] = digit - carry<<8
		terms[i] = t[i][max(digits[i], -digits[i], 1)-1]
	}
	for i, digit := range digits {
		if digit > 0 {
			sum.Add(sum, &terms[i])
		} else if digit < 0 {
			sum.Subtract(sum, &terms[i])
		}
	}
}

// confirms reports whether the signature is exactly what an honest signer makes: S is reduced, and
// R is the encoding of [S]B - [k]A. The table is that of -A, and key is the encoding of A.
func (t *table) confirms(key, message, signature []byte) bool {
	if len(signature) != 64 {
		return false
	}
	r := signature[:32]
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	h := sha512.New()
	h.Write(r)
	h.Write(key)
	h.Write(message)
	k, _ := new(edwards25519.Scalar).SetUniformBytes(h.Sum(make([]byte, 0, sha512.Size))) // only a wrong length fails
	sum := edwards25519.NewIdentityPoint()
	generator().addProduct(sum, s)
	t.addProduct(sum, k)
	return bytes.Equal(sum.Bytes(), r)
}
