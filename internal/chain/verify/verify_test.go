package verify

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/field"
	"quorate/internal/crypto/lanes"
)

type fixture struct {
	*Wallet
	private []bitcoin.PrivateKey
	rng     *rand.Rand
	random  *rand.ChaCha8
}

// newFixture returns an m-of-n wallet with tables of the given width, or none for 0.
func newFixture(t testing.TB, m, n, width int) *fixture {
	f := &fixture{Wallet: &Wallet{threshold: m, owner: NewTables()}, random: rand.NewChaCha8([32]byte{byte(m), byte(n)})}
	f.rng = rand.New(f.random)
	for range n {
		key, err := bitcoin.NewPrivateKey(f.random)
		if err != nil {
			t.Fatal(err)
		}
		f.private, f.keys = append(f.private, key), append(f.keys, key.Public())
	}
	if width > 0 {
		f.tables.Store(f.buildTables(width))
	}
	return f
}

func (f *fixture) someKeys() []int {
	return slices.Sorted(slices.Values(f.rng.Perm(len(f.keys))[:f.threshold]))
}

func (f *fixture) hash() (h [32]byte) {
	_, _ = f.random.Read(h[:])
	return h
}

func (f *fixture) signed(hash [32]byte, keys []int) Input {
	in := Input{Hash: hash}
	for _, k := range keys {
		sig, err := secp256k1.Sign(hash[:], f.private[k][:])
		if err != nil {
			panic(err)
		}
		in.Signatures = append(in.Signatures, bitcoin.Signature(sig[:64]))
	}
	return in
}

// spoil makes a valid input invalid, in one of many ways.
func (f *fixture) spoil(in *Input) {
	sigs, order := in.Signatures, fr.Modulus()
	i := f.rng.IntN(len(sigs))
	half := sigs[i][32*f.rng.IntN(2):][:32]
	switch way := f.rng.IntN(10); {
	case way == 0:
		in.Hash[f.rng.IntN(32)] ^= 1 << f.rng.IntN(8)
	case way == 1: // the same signature with a high s
		s := new(big.Int).SetBytes(sigs[i][32:])
		s.Sub(order, s).FillBytes(sigs[i][32:])
	case way == 2:
		clear(half)
	case way == 3:
		order.FillBytes(half)
	case way == 4:
		copy(half, bytes.Repeat([]byte{0xff}, 32))
	case way == 5:
		in.Signatures = sigs[1:]
	case way == 6:
		in.Signatures = append(sigs, sigs[i])
	case way == 7 && i > 0:
		sigs[i] = sigs[i-1]
	case way == 8 && i > 0:
		sigs[i], sigs[i-1] = sigs[i-1], sigs[i]
	default:
		half[f.rng.IntN(32)] ^= 1 << f.rng.IntN(8)
	}
}

func pointOf(p *curve.G1Affine) point { return point{field.FromLibrary(&p.X), field.FromLibrary(&p.Y)} }

// withEachMatcher runs a test on the portable matcher, and on the lanes if the processor has them.
func withEachMatcher(t *testing.T, test func(*testing.T, *batch)) {
	t.Run("portable", func(t *testing.T) { test(t, &batch{matcher: new(adder)}) })
	t.Run("lanes", func(t *testing.T) {
		if !lanes.Available {
			t.Skip("no AVX2")
		}
		test(t, &batch{matcher: new(laneMatcher)})
	})
}

func TestFastPathAgreesWithTheLibrary(t *testing.T) { withEachMatcher(t, fastPathAgrees) }

func fastPathAgrees(t *testing.T, b *batch) {
	for _, c := range []struct{ m, n, width, batches int }{{5, 7, narrowWidth, 40}, {5, 7, wideWidth, 40}, {1, 1, 8, 20}, {2, 3, 5, 20}, {11, 20, narrowWidth, 4}} {
		f := newFixture(t, c.m, c.n, c.width)
		for range c.batches {
			inputs, want := make([]Input, 1+f.rng.IntN(20)), []bool{}
			for i := range inputs {
				inputs[i] = f.signed(f.hash(), f.someKeys())
				if want = append(want, f.rng.IntN(2) == 0); !want[i] {
					f.spoil(&inputs[i])
				}
			}
			b.accept(f.tables.Load(), c.m, inputs)
			for i := range inputs {
				if library := f.checkMultisig(&inputs[i]); inputs[i].Valid != want[i] || library != want[i] {
					t.Fatalf("%+v: want %v, the library says %v: %x", c, want[i], library, inputs[i].Signatures)
				}
				inputs[i].Valid = !want[i]
			}
			f.Verify(inputs)
			for i := range inputs {
				if inputs[i].Valid != want[i] {
					t.Fatalf("%+v: Verify says %v of %x", c, !want[i], inputs[i].Signatures)
				}
			}
		}
	}
}

func TestSumsMatchScalarMultiplication(t *testing.T) {
	f := newFixture(t, 1, 1, 0)
	p, order := keyPoint(f.keys[0]), fr.Modulus()
	var scalars []*big.Int
	for bit := range 256 {
		power := new(big.Int).Lsh(big.NewInt(1), uint(bit))
		hash := f.hash()
		scalars = append(scalars, power, new(big.Int).Sub(order, power), new(big.Int).Add(power, big.NewInt(1)),
			new(big.Int).Rsh(order, uint(bit)), new(big.Int).Sub(new(big.Int).Lsh(power, 1), big.NewInt(1)), new(big.Int).SetBytes(hash[:]))
	}
	scalars = slices.DeleteFunc(scalars, func(k *big.Int) bool { return k.Cmp(order) == 0 })
	for _, width := range []int{narrowWidth, 8, wideWidth, generatorWidth} {
		var a adder
		table := newTable(p, width)
		for _, k := range scalars {
			a.add(table, new(new(scalar).SetBigInt(k).Bits()))
		}
		zero := a.add(table, new(lanes.Words))
		a.run()
		for i, k := range scalars {
			if got := a.sum(i); got == nil || *got != pointOf(new(curve.G1Affine).ScalarMultiplication(&p, k)) {
				t.Fatalf("width %d: %x * P is %v", width, k, got)
			}
		}
		if a.sum(zero) != nil {
			t.Errorf("width %d: 0 * P is a point", width)
		}
	}
}

func TestEqualPointsSpoilOnlyTheirOwnSum(t *testing.T) {
	times := func(k int64) point { return pointOf(new(curve.G1Affine).ScalarMultiplicationBase(big.NewInt(k))) }
	g, two, minus := times(1), times(2), times(-1)
	a := adder{points: []point{g, g, g, two, g, minus, two, g, two, g}, lists: []list{{0, 2}, {2, 2}, {4, 2}, {6, 4}}}
	a.run()
	if a.sum(0) != nil || a.sum(2) != nil || a.sum(3) != nil || *a.sum(1) != times(3) {
		t.Errorf("lists: %v", a.lists)
	}
}

// These signatures meet the cases that the addition formula leaves out.
func TestEdgeSignatures(t *testing.T) { withEachMatcher(t, edgeSignatures) }

func edgeSignatures(t *testing.T, b *batch) {
	f := newFixture(t, 1, 1, narrowWidth)
	var d, k, r, z, s scalar
	d.SetBytes(f.private[0][:])
	k.SetUint64(12345)
	x := new(curve.G1Affine).ScalarMultiplicationBase(k.BigInt(new(big.Int))).X.Bytes()
	r.SetBytes(x[:])
	crafted := func(z, s scalar) Input {
		if s.LexicographicallyLargest() {
			s.Neg(&s)
		}
		rBytes, sBytes := r.Bytes(), s.Bytes()
		return Input{Hash: z.Bytes(), Signatures: []bitcoin.Signature{bitcoin.Signature(append(rBytes[:], sBytes[:]...))}}
	}
	z.Mul(&r, &d)
	s.Double(&z).Div(&s, &k)

	for name, c := range map[string]struct {
		in   Input
		want bool
	}{
		"the two halves are equal":   {crafted(z, s), true},
		"the two halves cancel":      {crafted(*new(scalar).Neg(&z), s), false},
		"a hash of zero":             {f.signed([32]byte{}, []int{0}), true},
		"a hash equal to the order":  {f.signed([32]byte(fr.Modulus().Bytes()), []int{0}), true},
		"a hash above the order":     {f.signed([32]byte(bytes.Repeat([]byte{0xff}, 32)), []int{0}), true},
		"equal halves and a wrong s": {crafted(z, k), false},
		"a hash of zero and a bad s": {crafted(scalar{}, k), false},
	} {
		inputs := []Input{f.signed(f.hash(), []int{0}), c.in, f.signed(f.hash(), []int{0})}
		if b.accept(f.tables.Load(), 1, inputs); !inputs[0].Valid || inputs[1].Valid && !c.want || !inputs[2].Valid {
			t.Errorf("%s: the fast path says %+v", name, inputs)
		}
		f.Verify(inputs)
		if !inputs[0].Valid || inputs[1].Valid != c.want || !inputs[2].Valid || f.checkMultisig(&c.in) != c.want {
			t.Errorf("%s: got %+v, want %v", name, inputs, c.want)
		}
	}
}

// The owner of a key can choose both scalars of the sum. These pairs make a partial sum equal the next
// term or its negation, at every row of the key's table. The fast path may give up, but must not be fooled.
func TestSumsThatCollideHalfway(t *testing.T) { withEachMatcher(t, sumsThatCollide) }

func sumsThatCollide(t *testing.T, b *batch) {
	f := newFixture(t, 1, 1, narrowWidth)
	table, gaveUp := f.tables.Load().keys[0], 0
	var d scalar
	d.SetBytes(f.private[0][:])
	for row := range lanes.Rows(narrowWidth) {
		for _, sign := range []int64{1, -1} {
			var u1, u2, term, partial, k, r, s, z scalar
			hash := f.hash()
			u2.SetBytes(hash[:])
			digits := new(big.Int).SetBytes(new(scalar).Add(&u2, &table.Bias).Marshal())
			for i := 0; i <= row; i++ {
				partial.Add(&partial, &term)
				digit := new(big.Int).Rsh(digits, uint(i*narrowWidth)).Uint64() % (1 << narrowWidth)
				term.SetBigInt(new(big.Int).Lsh(big.NewInt(int64(2*digit+1)-1<<narrowWidth), uint(i*narrowWidth))).Halve()
			}
			u1.SetInt64(sign).Mul(&u1, &term).Sub(&u1, &partial).Mul(&u1, &d)
			k.Mul(&u2, &d).Add(&k, &u1)
			x := new(curve.G1Affine).ScalarMultiplicationBase(k.BigInt(new(big.Int))).X.Bytes()
			for _, x := range [][32]byte{x, f.hash()} { // the sum's, and a wrong one
				r.SetBytes(x[:])
				z.Mul(&u1, s.Div(&r, &u2))
				if s.LexicographicallyLargest() { // the other scalars that this gives don't collide
					s.Neg(&s)
				}
				in := []Input{{Hash: z.Bytes(), Signatures: []bitcoin.Signature{bitcoin.Signature(append(r.Marshal(), s.Marshal()...))}}}
				want := f.checkMultisig(&in[0])
				if b.accept(f.tables.Load(), 1, in); in[0].Valid && !want {
					t.Fatalf("row %d: the fast path accepts %x", row, in[0].Signatures)
				} else if want && !in[0].Valid {
					gaveUp++
				}
				if f.Verify(in); in[0].Valid != want {
					t.Fatalf("row %d: Verify says %v of %x", row, !want, in[0].Signatures)
				}
			}
		}
	}
	if _, inOrder := b.matcher.(*laneMatcher); inOrder && gaveUp < 20 {
		t.Errorf("only %d sums collided", gaveUp)
	}
}

func TestTablesAreEarnedAndBounded(t *testing.T) {
	f := newFixture(t, 5, 7, 0)
	use := func(inputs int) (width int) {
		f.owner.record(f.Wallet, inputs)
		f.owner.building.Lock()
		defer f.owner.building.Unlock()
		if tables := f.tables.Load(); tables != nil {
			return tables.width
		}
		return 0
	}
	if use(narrowInputs-1) != 0 || use(1) != narrowWidth || use(wideInputs-1) != narrowWidth {
		t.Fatal("narrow tables did not come when they were earned")
	}

	var others []*Wallet
	for range wideBudgetBytes / (7 * lanes.TableBytes(wideWidth)) {
		other := &Wallet{keys: f.keys}
		other.tables.Store(&keyTables{width: wideWidth})
		other.lastUsed.Store(time.Now().UnixNano())
		f.owner.holders[other], others = true, append(others, other)
	}
	if use(1) != narrowWidth {
		t.Fatal("wide tables went over the budget")
	}
	others[0].lastUsed.Store(0)
	if use(wideInputs) != wideWidth || others[0].tables.Load() != nil || others[1].tables.Load() == nil {
		t.Fatal("the idle wallet, and only it, should have made room")
	}
	if room := budgetBytes - wideBudgetBytes; room < 200*7*lanes.TableBytes(narrowWidth) {
		t.Errorf("%d bytes do not hold 200 narrow wallets", room)
	}
}

// BenchmarkVerify reports the time for one 5-of-7 input, by table width, inputs in a call, and
// how many inputs in a row have the same signers.
func BenchmarkVerify(b *testing.B) {
	for _, c := range []struct{ width, call, run int }{
		{0, 64, 64}, {narrowWidth, 64, 64}, {wideWidth, 64, 64}, {wideWidth, 64, 1}, {wideWidth, 16, 16}, {wideWidth, 1, 64},
	} {
		f := newFixture(b, 5, 7, c.width)
		var inputs []Input
		for len(inputs) < 4096 {
			keys := f.someKeys()
			for range c.run {
				inputs = append(inputs, f.signed(f.hash(), keys))
			}
		}
		b.Run(fmt.Sprintf("width=%d/call=%d/run=%d", c.width, c.call, c.run), func(b *testing.B) {
			for i := 0; i < b.N; i += c.call {
				f.verify(inputs[i%len(inputs):][:c.call])
			}
		})
	}
}
