package edsig

import (
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

// table holds multiples of a point, so that multiplying it takes an addition for each byte of the
// scalar and no doubling. Row i has 1 to 128 times 256^i. It takes 480 KiB, and a millisecond to make.
//
// Which entries are read depends on the scalar, so it is only for public values.
type table [32][128]term

var generator = sync.OnceValue(func() *table { return newTable(edwards25519.NewGeneratorPoint()) })

func newTable(p *edwards25519.Point) *table {
	t, unit := new(table), *p
	row := make([]edwards25519.Point, len(t[0]))
	for i := range t {
		row[0] = unit
		for j := 1; j < len(row); j++ {
			row[j].Add(&row[j-1], &unit)
		}
		unit.Double(&row[len(row)-1])
		setTerms(t[i][:], row)
	}
	return t
}

// addProduct adds s times the table's point to sum.
func (t *table) addProduct(sum *sum, s *edwards25519.Scalar) {
	// Digits run from -128 to 127. A scalar is below 2^253, so the last leaves no carry. The entries are
	// copied out first, which lets the processor wait for all that are not in its cache at once.
	var terms [len(t)]term
	var digits [len(t)]int
	carry := 0
	for i, b := range s.Bytes() {
		digit := int(b) + carry
		carry = (digit + 128) >> 8
		digits[i] = digit - carry<<8
		terms[i] = t[i][max(digits[i], -digits[i], 1)-1]
	}
	for i, digit := range digits {
		if digit != 0 {
			sum.add(&terms[i], digit < 0)
		}
	}
}

// confirms reports whether the signature is exactly what an honest signer makes: S is reduced, and
// R is the encoding of [S]B - [k]A. The table is that of -A, and key is the encoding of A.
func (t *table) confirms(key, message, signature []byte) bool {
	r, ok := t.wantedR(key, message, signature)
	return ok && r.bytes() == [32]byte(signature)
}

// wantedR returns [S]B - [k]A, unless the signature is malformed.
func (t *table) wantedR(key, message, signature []byte) (_ sum, ok bool) {
	if len(signature) != 64 {
		return sum{}, false
	}
	r := signature[:32]
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if err != nil {
		return sum{}, false
	}
	h := sha512.New()
	h.Write(r)
	h.Write(key)
	h.Write(message)
	k, _ := new(edwards25519.Scalar).SetUniformBytes(h.Sum(make([]byte, 0, sha512.Size))) // only a wrong length fails
	sum := newSum()
	generator().addProduct(&sum, s)
	t.addProduct(&sum, k)
	return sum, true
}
