package lanes

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

var rounds = flag.Int("rounds", 40, "how many batches each test of the arithmetic draws")

var bigPrime = fp.Modulus()

func needLanes(t testing.TB) {
	if !Available {
		t.Skip("no AVX2")
	}
}

func (l limbs) big() *big.Int {
	x := new(big.Int)
	for i := len(l) - 1; i >= 0; i-- {
		x.Add(x.Lsh(x, limbBits), new(big.Int).SetUint64(l[i]))
	}
	return x
}

func limbsOf(x *big.Int) (l limbs) {
	for i := range l {
		l[i] = new(big.Int).And(new(big.Int).Rsh(x, uint(limbBits*i)), big.NewInt(low52)).Uint64()
	}
	return l
}

func primes(m int64) *big.Int { return new(big.Int).Mul(bigPrime, big.NewInt(m)) }

func modPrime(x *big.Int) *big.Int { return new(big.Int).Mod(x, bigPrime) }

// extreme draws most limbs from the values at which carries begin and end. The top one is at most top.
func extreme(random *rand.Rand, top uint64) (l limbs) {
	edges := []uint64{0, 1, 2, low52, low52, low52 - 1, 1 << 51, 1<<51 - 1, 1 << 48, 1<<48 - 1, prime[1][0], prime[1][0] - 1, 1<<32 + 977}
	for i := range l {
		if l[i] = edges[random.IntN(len(edges))]; random.IntN(6) == 0 {
			l[i] = random.Uint64() & low52
		}
	}
	l[4] = min(l[4], top)
	return l
}

func extremes(random *rand.Rand, top uint64) *batch {
	b := new(batch)
	for i := range MaxBatch {
		b.set(i, extreme(random, top))
	}
	return b
}

// wantBelow checks a result's limbs, and a bound in hundredths of the prime.
func wantBelow(t *testing.T, name string, l limbs, hundredths int64) {
	t.Helper()
	if max(l[0], l[1], l[2], l[3], l[4]) > low52 || new(big.Int).Mul(l.big(), big.NewInt(100)).Cmp(primes(hundredths)) >= 0 {
		t.Fatalf("%s is out of bounds: %x", name, l)
	}
}

func TestProductsAtTheLimbsExtremes(t *testing.T) {
	needLanes(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range *rounds {
		a, b, product, square := extremes(random, low52), extremes(random, low52), new(batch), new(batch)
		a.set(0, limbs{low52, low52, low52, low52, low52})
		b.set(0, a.get(0))
		mul(&product[0], &a[0], &b[0], vecs)
		sqr(&square[0], &a[0], vecs)
		for i := range MaxBatch {
			for got, other := range map[limbs]limbs{product.get(i): b.get(i), square.get(i): a.get(i)} {
				want := modPrime(new(big.Int).Mul(a.get(i).big(), other.big()))
				if wantBelow(t, "a product", got, 101); got[4] >= 1<<48+32 || got.canonical().big().Cmp(want) != 0 {
					t.Fatalf("%x * %x = %x", a.get(i), other, got)
				}
			}
		}
	}
}

func TestDifferencesAtTheLimbsExtremes(t *testing.T) {
	needLanes(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range *rounds {
		a, b, c := extremes(random, 9<<48), extremes(random, 4<<48-2), extremes(random, 1<<48-2)
		once, twice := new(batch), new(batch)
		sub(&once[0], &a[0], &b[0], &prime[4], vecs)
		subTwice(&twice[0], &a[0], &b[0], &c[0], &prime[6], vecs)
		for i := range MaxBatch {
			d := new(big.Int).Sub(a.get(i).big(), b.get(i).big())
			if once.get(i) != limbsOf(new(big.Int).Add(d, primes(4))) {
				t.Fatalf("%x - %x = %x", a.get(i), b.get(i), once.get(i))
			}
			if twice.get(i) != limbsOf(d.Add(d, primes(6)).Sub(d, new(big.Int).Lsh(c.get(i).big(), 1))) {
				t.Fatalf("%x - %x - 2 * %x = %x", a.get(i), b.get(i), c.get(i), twice.get(i))
			}
		}
	}
}

func TestCanonicalAndBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	numbers := []limbs{{}, prime[1], limbsOf(new(big.Int).Sub(primes(1), big.NewInt(1))), limbsOf(new(big.Int).Sub(primes(2), big.NewInt(1)))}
	for range 100 * *rounds {
		numbers = append(numbers, extreme(random, 2<<48-2))
	}
	for _, l := range numbers {
		var got [32]byte
		l.canonical().put(&got)
		if want := modPrime(l.big()); new(big.Int).SetBytes(got[:]).Cmp(want) != 0 || split(WordsOf(&got)) != limbsOf(want) {
			t.Fatalf("%x comes out as %x", l, got)
		}
	}
	for m := range prime {
		if prime[m] != limbsOf(primes(int64(m))) {
			t.Errorf("%d times the prime is not %x", m, prime[m])
		}
	}
}

func TestInversion(t *testing.T) {
	needLanes(t)
	random := rand.New(rand.NewPCG(1, 4))
	for round := range *rounds {
		n, b := 1+round%vecs, extremes(random, low52)
		before := *b
		b.invert(n, new(batch))
		for i := range lanes * n {
			want := new(big.Int).ModInverse(before.get(i).big(), bigPrime)
			for other := i % lanes; other < lanes*n; other += lanes {
				if modPrime(before.get(other).big()).Sign() == 0 {
					want = new(big.Int)
				}
			}
			if b.get(i).canonical().big().Cmp(want) != 0 {
				t.Fatalf("1 / %x = %x", before.get(i), b.get(i))
			}
		}
	}
}

// The formula is algebra that holds off the curve too, so it can be tried at the very bounds that it states.
func TestAdditionKeepsItsBounds(t *testing.T) {
	needLanes(t)
	random := rand.New(rand.NewPCG(1, 5))
	const unit = 1 << 48 // of the top limb, for each multiple of the prime
	for range *rounds {
		a := &accumulator{
			x: *extremes(random, unit*51/10-1), y: *extremes(random, unit*31/10-1),
			zz: *extremes(random, unit*101/100-1), zzz: *extremes(random, unit*101/100-1),
			termX: *extremes(random, unit-1), termY: *extremes(random, unit-1),
		}
		before := *a
		a.add(vecs)
		for i := range MaxBatch {
			get := func(b *batch) *fp.Element { return new(fp.Element).SetBigInt(b.get(i).big()) }
			times := func(x, y *fp.Element) *fp.Element { return new(fp.Element).Mul(x, y) }
			minus := func(x, y *fp.Element) *fp.Element { return new(fp.Element).Sub(x, y) }
			dx := minus(times(get(&before.termX), get(&before.zz)), get(&before.x))
			dy := minus(times(get(&before.termY), get(&before.zzz)), get(&before.y))
			square, cube := times(dx, dx), times(dx, times(dx, dx))
			q := times(get(&before.x), square)
			x := minus(minus(minus(times(dy, dy), cube), q), q)
			y := minus(times(dy, minus(q, x)), times(get(&before.y), cube))
			if *get(&a.x) != *x || *get(&a.y) != *y || *get(&a.zz) != *times(get(&before.zz), square) || *get(&a.zzz) != *times(get(&before.zzz), cube) {
				t.Fatalf("sum %d is wrong", i)
			}
			wantBelow(t, "x", a.x.get(i), 510)
			wantBelow(t, "y", a.y.get(i), 310)
			wantBelow(t, "zz", a.zz.get(i), 101)
			wantBelow(t, "zzz", a.zzz.get(i), 101)
		}
	}
}
