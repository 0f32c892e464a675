package edsig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

func TestAgreesWithTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	for range 300 {
		public, private, err := ed25519.GenerateKey(source)
		if err != nil {
			t.Fatal(err)
		}
		message := []byte("pay")
		all := slices.Concat(public, ed25519.Sign(private, message), message)
		for _, want := range []bool{true, false} {
			key, signature, message := all[:32], all[32:96], all[96:]
			if got := Verify(key, message, signature); got != want || got != ed25519.Verify(key, message, signature) {
				t.Fatalf("%x: got %v, want %v", all, got, want)
			}
			all[source.Uint64()%uint64(len(all))] ^= 1 << (source.Uint64() % 8)
		}
	}
}

func TestRefusesAKeyThatAnyoneCanSignFor(t *testing.T) {
	identity := append([]byte{1}, make([]byte, 31)...)
	if Verify(identity, []byte("pay"), append(identity, make([]byte, 32)...)) {
		t.Fatal("accepted")
	}
}

// signWith signs with the secret a, and with the given points added to the key and to R.
func signWith(t *testing.T, a, nonce *edwards25519.Scalar, toKey, toR *edwards25519.Point, message []byte) (key, signature []byte) {
	point := new(edwards25519.Point)
	key = point.Add(point.ScalarBaseMult(a), toKey).Bytes()
	r := point.Add(point.ScalarBaseMult(nonce), toR).Bytes()
	hash := sha512.Sum512(slices.Concat(r, key, message))
	k, err := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	if err != nil {
		t.Fatal(err)
	}
	return key, append(r, k.MultiplyAdd(k, a, nonce).Bytes()...)
}

func randomScalar(source *rand.ChaCha8) *edwards25519.Scalar {
	wide := make([]byte, 64)
	_, _ = source.Read(wide)
	s, _ := new(edwards25519.Scalar).SetUniformBytes(wide)
	return s
}

// unreduced adds the group's order to a signature's S.
func unreduced(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := slices.Clone(signature[32:])
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	return slices.Concat(signature[:32], s)
}

func smallOrderPoints(t *testing.T) (small []*edwards25519.Point) {
	for _, p := range curve.EIGHT_TORSION {
		encoded, _ := p.MarshalBinary()
		point, err := new(edwards25519.Point).SetBytes(encoded)
		if err != nil {
			t.Fatal(err)
		}
		small = append(small, point)
	}
	return small
}

// Random points never meet the cases in which a formula breaks down. A sum whose z was zero would confirm a forgery.
func TestEqualOppositeAndSmallPointsAddAsInTheLibrary(t *testing.T) {
	large := new(edwards25519.Point).ScalarBaseMult(randomScalar(rand.NewChaCha8([32]byte{4})))
	var points []edwards25519.Point
	for _, p := range smallOrderPoints(t) {
		points = append(points, *p, *new(edwards25519.Point).Add(p, large), *new(edwards25519.Point).Subtract(p, large))
	}
	terms := make([]term, len(points))
	setTerms(terms, points)
	for i := range points {
		for j := range points {
			plus := newSum()
			plus.add(&terms[i], false)
			minus := plus
			plus.add(&terms[j], false)
			minus.add(&terms[j], true)
			if plus.bytes() != [32]byte(new(edwards25519.Point).Add(&points[i], &points[j]).Bytes()) ||
				minus.bytes() != [32]byte(new(edwards25519.Point).Subtract(&points[i], &points[j]).Bytes()) {
				t.Errorf("wrong sum or difference of %x and %x", points[i].Bytes(), points[j].Bytes())
			}
		}
	}
}

func TestATableChangesNoAnswer(t *testing.T) {
	source, small := rand.NewChaCha8([32]byte{2}), smallOrderPoints(t)
	f, confirmed := newFrequentKeys(), 0
	for _, toKey := range small {
		a := randomScalar(source)
		for i := range 2 * tableAfter {
			nonce, message := randomScalar(source), []byte{byte(i)}
			if i%5 == 0 {
				nonce = edwards25519.NewScalar() // R is then of small order
			}
			key, good := signWith(t, a, nonce, toKey, small[i%len(small)], message)
			flipped := slices.Clone(good)
			flipped[source.Uint64()%64] ^= 1 << (source.Uint64() % 8)
			otherSign := slices.Clone(good)
			otherSign[31] ^= 0x80
			for n, signature := range [][]byte{good, flipped, otherSign, unreduced(good), good[:63], append(good, 0)} {
				got, want := f.verify(key, message, signature), requesters.verifier.VerifyWithOptions(key, message, signature, rule)
				if got != want || want != (n == 0) {
					t.Fatalf("key %x, signature %d, %x: got %v, and the rule says %v", key, n, signature, got, want)
				}
			}
			if table := f.tables[[32]byte(key)]; table != nil && table.confirms(key, message, good) {
				confirmed++
			}
		}
	}
	// The equation holds exactly for one in eight of these.
	if len(f.tables) != len(small) || confirmed < tableAfter/2 {
		t.Errorf("%d tables confirmed %d signatures", len(f.tables), confirmed)
	}
}

func TestATableMultipliesAsTheLibraryDoes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{3})
	point := new(edwards25519.Point).ScalarBaseMult(randomScalar(source))
	table := newTable(point)
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	scalars := []*edwards25519.Scalar{one, new(edwards25519.Scalar).Negate(one)}
	for b := range 256 { // every digit, with and without a carry
		same, _ := new(edwards25519.Scalar).SetCanonicalBytes(append(slices.Repeat([]byte{byte(b)}, 31), byte(b%16)))
		scalars = append(scalars, same, randomScalar(source))
	}
	for _, s := range scalars {
		sum := newSum()
		table.addProduct(&sum, s)
		if sum.bytes() != [32]byte(new(edwards25519.Point).ScalarMult(s, point).Bytes()) {
			t.Fatalf("wrong product for %x", s.Bytes())
		}
	}
}

func TestTablesAreBounded(t *testing.T) {
	f := newFrequentKeys()
	for i := range maxKeys + 10 {
		key := [32]byte(ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i)).Public().(ed25519.PublicKey))
		for range tableAfter {
			f.count(key)
		}
	}
	if len(f.tables) != maxTables || len(f.valid) > maxKeys {
		t.Errorf("%d tables and %d counts", len(f.tables), len(f.valid))
	}
}

func TestRequestersLeaveAMemberItsTable(t *testing.T) {
	use := func(verify func(key, message, signature []byte) bool, name string) [32]byte {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", name))
		signature := ed25519.Sign(key, nil)
		for range tableAfter {
			verify(key[32:], nil, signature)
		}
		return [32]byte(key[32:])
	}
	for i := range maxTables {
		use(Verify, fmt.Sprint("requester", i))
	}
	if key := use(VerifyMember, "member"); members.tables[key] == nil {
		t.Error("the member has no table")
	}
}

// BenchmarkVerify checks new messages from six keys in turn, as a signer does.
func BenchmarkVerify(b *testing.B) {
	var keys, messages, signatures [6 * 1000][]byte
	for i := range keys {
		private := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i%6))
		messages[i] = fmt.Appendf(nil, "%200d", i)
		keys[i], signatures[i] = private.Public().(ed25519.PublicKey), ed25519.Sign(private, messages[i])
	}
	for name, verify := range map[string]func(key, message, signature []byte) bool{
		"tables":   Verify,
		"rule":     func(k, m, s []byte) bool { return requesters.verifier.VerifyWithOptions(k, m, s, rule) },
		"standard": func(k, m, s []byte) bool { return ed25519.Verify(k, m, s) },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(keys) {
				verify(keys[i], messages[i], signatures[i])
			}
		})
	}
}
