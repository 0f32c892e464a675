package lanes

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
)

// times returns k * G by btcec, which made none of the tables.
func times(k *btcec.ModNScalar) Affine {
	var p btcec.JacobianPoint
	btcec.ScalarBaseMultNonConst(k, &p)
	p.ToAffine()
	return Affine{*p.X.Bytes(), *p.Y.Bytes()}
}

func scalarOf(b [32]byte) *btcec.ModNScalar {
	k := new(btcec.ModNScalar)
	k.SetBytes(&b)
	return k
}

// everyDigit returns scalars that between them use every term of every row, in changing company.
func everyDigit() (scalars [][32]byte) {
	for v := range 1 << combWidth {
		for _, stride := range []int{0, 37} {
			k := new(big.Int)
			for row := range Rows(combWidth) {
				k.Lsh(k, combWidth).Or(k, big.NewInt(int64(v+stride*row)%(1<<combWidth)))
			}
			scalars = append(scalars, [32]byte(k.FillBytes(make([]byte, 33))[1:]))
		}
	}
	return scalars
}

func TestCombMatchesScalarMultiplication(t *testing.T) {
	needLanes(t)
	stream := rand.NewChaCha8([32]byte{1})
	scalars := append(everyDigit(), [32]byte{31: 1}, [32]byte{0: 0x80}, [32]byte(bytes.Repeat([]byte{0xff}, 32)), CombBias())
	c := new(Comb)
	for _, size := range []int{7, 8, 9, MaxBatch} {
		for part := range slices.Chunk(scalars, size) {
			var a [32]byte
			_, _ = stream.Read(a[:])
			start, got := times(scalarOf(a)), make([]Affine, len(part))
			c.Multiply(got, &start, part, stream)
			for i, k := range part {
				if got[i] != times(scalarOf(CombBias()).Negate().Add(scalarOf(a)).Add(scalarOf(k))) {
					t.Fatalf("the scalar %x, at %d of %d, gives %x", k, i, len(part), got[i])
				}
			}
			if *c != (Comb{}) {
				t.Fatal("something was left in the comb")
			}
		}
	}
}

func TestASumOfInfinityComesOutOffTheCurve(t *testing.T) {
	needLanes(t)
	a := [32]byte{5: 1}
	start, got := times(scalarOf(a)), make([]Affine, 2)
	cancels := scalarOf(a).Negate().Add(scalarOf(CombBias())).Bytes()
	new(Comb).Multiply(got, &start, [][32]byte{cancels, CombBias()}, rand.NewChaCha8([32]byte{}))
	if got[0] != (Affine{}) || got[1] != start {
		t.Errorf("got %x", got)
	}
}

func BenchmarkComb(b *testing.B) {
	needLanes(b)
	for _, n := range []int{8, 16, MaxBatch} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			c, stream := new(Comb), rand.NewChaCha8([32]byte{})
			start, scalars, points := times(scalarOf([32]byte{5: 1})), everyDigit()[:n], make([]Affine, n)
			for b.Loop() {
				c.Multiply(points, &start, scalars, stream)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*n), "µs/point")
		})
	}
}
