package lanes

import (
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
)

func TestAddedMultiplesMatchScalarMultiplication(t *testing.T) {
	needLanes(t)
	_, g := curve.Generators()
	stream, table, s := rand.NewChaCha8([32]byte{2}), NewTable(g, 10, func() {}), new(Sums)
	a := scalarOf([32]byte{5: 1})
	start := times(a)
	for _, size := range []int{1, 7, 8, 9, MaxBatch} {
		digits, got, want := make([]Digits, size), make([]Affine, size), make([]Affine, size)
		for i := range size {
			var k [32]byte
			_, _ = stream.Read(k[i%33:])
			words := WordsOf(&k)
			digits[i], want[i] = table.Digits(&words), times(scalarOf(k).Add(a))
		}
		s.Add(got, &start, table, digits)
		for i := range got {
			if got[i] != want[i] {
				t.Fatalf("sum %d of %d is %x", i, size, got[i])
			}
		}
	}
}
