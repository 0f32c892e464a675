package edsig

import (
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519/field"
)

// A wrong guess would only cost time, so no other test would notice one.
func TestEveryGuessOfAnInverseIsRight(t *testing.T) {
	source, one := rand.NewChaCha8([32]byte{5}), new(field.Element).One()
	check := func(z *field.Element) {
		guess := guessInverse([32]byte(z.Bytes()))
		if got, _ := new(field.Element).SetBytes(guess[:]); got.Equal(new(field.Element).Invert(z)) != 1 {
			t.Fatalf("wrong inverse of %x", z.Bytes())
		}
	}
	for z, i := *one, 0; i < 1000; i++ { // powers of two, and their neighbours
		for _, near := range []*field.Element{&z, new(field.Element).Add(&z, one), new(field.Element).Subtract(&z, one)} {
			check(near)
			check(new(field.Element).Negate(near))
			check(new(field.Element).Invert(near))
		}
		z.Add(&z, &z)
	}
	for random := range 20_000 {
		var b [32]byte
		_, _ = source.Read(b[:32-random%64/2*(random%2)])
		z, _ := new(field.Element).SetBytes(b[:])
		check(z)
	}
}

func BenchmarkInvert(b *testing.B) {
	for name, invert := range map[string]func(*field.Element) field.Element{
		"guess":   invert,
		"library": func(z *field.Element) field.Element { return *new(field.Element).Invert(z) },
	} {
		b.Run(name, func(b *testing.B) {
			for z := *twiceD; b.Loop(); z.Add(&z, twiceD) {
				z = invert(&z)
			}
		})
	}
}
