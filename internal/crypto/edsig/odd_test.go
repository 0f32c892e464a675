package edsig

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// oddEncodings returns every point of small order, and every encoding whose y is below 19 or not reduced.
func oddEncodings() (list [][]byte) {
	for y := range byte(20) {
		low, high := make([]byte, 32), slices.Repeat([]byte{0xff}, 32)
		low[0], high[0], high[31] = y, 0xec+y, 0x7f // p-1 and up
		list = append(list, low, high)
	}
	for _, p := range curve.EIGHT_TORSION {
		encoded, _ := p.MarshalBinary()
		list = append(list, encoded)
	}
	for _, e := range list {
		list = append(list, append(e[:31:31], e[31]^0x80))
	}
	return list
}

// Each signature is made for its odd R, as if that were the identity. For those of small order it is valid.
func TestATableChangesNoAnswerForAnOddR(t *testing.T) {
	source, f := rand.NewChaCha8([32]byte{4}), newFrequentKeys()
	a := randomScalar(source)
	key := new(edwards25519.Point).ScalarBaseMult(a).Bytes()
	accepted := 0
	for round := range tableAfter {
		for _, r := range oddEncodings() {
			message := []byte{byte(round)}
			hash := sha512.Sum512(slices.Concat(r, key, message))
			k, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
			signature := slices.Concat(r, k.Multiply(k, a).Bytes())
			got := f.verify(key, message, signature)
			if got != requesters.verifier.VerifyWithOptions(key, message, signature, rule) {
				t.Fatalf("with R %x, got %v", r, got)
			}
			if got {
				accepted++
			}
		}
		if accepted > 2*tableAfter {
			break
		}
	}
	if len(f.tables) != 1 {
		t.Errorf("%d signatures were accepted, and %d tables made", accepted, len(f.tables))
	}
}

// With S and R zero, the equation holds for any key of small order.
func TestAnOddKeyNeverGetsATable(t *testing.T) {
	f, signature := newFrequentKeys(), append([]byte{1}, make([]byte, 63)...)
	for _, key := range oddEncodings() {
		for i := range tableAfter + 1 {
			if f.verify(key, []byte{byte(i)}, signature) {
				t.Fatalf("the key %x is accepted", key)
			}
		}
	}
	if len(f.tables) > 0 {
		t.Errorf("%d tables", len(f.tables))
	}
}
