package field

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

func checkField(t *testing.T, x, y *fp.Element) {
	t.Helper()
	xBytes := x.Bytes()
	a, ok := FromBytes(&xBytes)
	if !ok || a.Bytes() != xBytes {
		t.Fatalf("%x was read as %x", xBytes, a)
	}
	b := FromLibrary(y)
	if got, want := a.Mul(b), FromLibrary(new(fp.Element).Mul(x, y)); got != want {
		t.Fatalf("%x * %x: got %x, want %x", a, b, got, want)
	}
	if got, want := a.Sub(b), FromLibrary(new(fp.Element).Sub(x, y)); got != want {
		t.Fatalf("%x - %x: got %x, want %x", a, b, got, want)
	}
}

// Random numbers almost never reach the last carries, so the limbs are drawn from the extremes,
// and so are the products.
func TestFieldMatchesTheLibrary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func() *fp.Element {
		n := new(big.Int)
		for range 4 {
			limbs := [...]uint64{0, 0, 1, 1<<64 - 1, 1<<64 - 1, 1 << 63, fold, 1<<64 - fold - 1, rng.Uint64(), rng.Uint64()}
			n.Lsh(n, 64).Or(n, new(big.Int).SetUint64(limbs[rng.IntN(len(limbs))]))
		}
		return new(fp.Element).SetBigInt(n)
	}
	for range 50_000 {
		x, y := draw(), draw()
		checkField(t, x, y)
		checkField(t, x, new(fp.Element).Div(y, x))
		if a := FromLibrary(x); !a.IsZero() && a.Mul(a.Inverse()) != (Element{l0: 1}) {
			t.Fatalf("%x times its inverse is not 1", a)
		}
	}
}

func TestThePrimeIsOutOfRange(t *testing.T) {
	if _, ok := FromBytes((*[32]byte)(fp.Modulus().Bytes())); ok {
		t.Error("it was read")
	}
}

func FuzzField(f *testing.F) {
	f.Add([]byte{1}, fp.Modulus().Bytes())
	f.Fuzz(func(t *testing.T, x, y []byte) {
		checkField(t, new(fp.Element).SetBytes(x), new(fp.Element).SetBytes(y))
	})
}
