package ecdsa

import (
	"bytes"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

func needLanes(t testing.TB) {
	if !lanes.Available {
		t.Skip("no AVX2")
	}
}

func loadWithNonces(w *workspace, key *scalar, hashes []scalar) {
	w.load(key, hashes)
	w.deriveByDcrd(len(hashes))
}

func flip(random *rand.Rand, b []byte) { b[random.IntN(len(b))] ^= 1 << random.IntN(8) }

// shift adds k * G to a point.
func shift(p *lanes.Affine, k int64) {
	var q curve.G1Affine
	q.X.SetBytes(p.X[:])
	q.Y.SetBytes(p.Y[:])
	q.Add(&q, new(curve.G1Affine).ScalarMultiplicationBase(big.NewInt(k)))
	*p = lanes.Affine{X: q.X.Bytes(), Y: q.Y.Bytes()}
}

// pointsByLibrary stands in for the lanes, so that the rest of the vector path is tested on any processor.
func pointsByLibrary(t *testing.T, w *workspace, n int) {
	v := w.vector
	v.products[0] = *w.randomScalar()
	ok := w.library.blind(v.blinded[:], v.products[:], w.nonces[:n], w.randomScalar())
	for i := range n {
		ok = w.library.multiply(&v.points[i], &w.nonces[i]) && ok
	}
	if !ok {
		t.Fatal(errRefused)
	}
}

func TestTheCheckCatchesFaults(t *testing.T) {
	const n = 12
	random := rand.New(stream(0))
	var i, j int // two different signatures
	for name, fault := range map[string]struct {
		early func(*workspace) // before s is computed
		late  func([]bitcoin.Signature)
	}{
		"none":                {},
		"a bit of a nonce":    {early: func(w *workspace) { flip(random, w.nonces[i][:]) }},
		"a bit of a hash":     {early: func(w *workspace) { flip(random, w.hashes[i][:]) }},
		"a bit of the key":    {early: func(w *workspace) { flip(random, w.key[:]) }},
		"a bit of a product":  {early: func(w *workspace) { flip(random, w.vector.products[i][:]) }},
		"a bit of an x":       {early: func(w *workspace) { flip(random, w.vector.points[i].X[:]) }},
		"a bit of a y":        {early: func(w *workspace) { flip(random, w.vector.points[i].Y[:]) }},
		"a bit of the output": {late: func(sigs []bitcoin.Signature) { flip(random, sigs[i][:]) }},
		"an s of zero":        {late: func(sigs []bitcoin.Signature) { clear(sigs[i][32:]) }},
		"an s of the order":   {late: func(sigs []bitcoin.Signature) { copy(sigs[i][32:], order[:]) }},
		"an r of the order":   {late: func(sigs []bitcoin.Signature) { copy(sigs[i][:32], order[:]) }},
		"another point":       {early: func(w *workspace) { shift(&w.vector.points[i], 1) }},
		"a point twice":       {early: func(w *workspace) { w.vector.points[i] = w.vector.points[j] }},
		// A plain sum would miss the next three.
		"two lanes swapped": {early: func(w *workspace) {
			p := &w.vector.points
			p[i], p[j] = p[j], p[i]
		}},
		"the lanes reversed": {early: func(w *workspace) { slices.Reverse(w.vector.points[:8]) }},
		"opposite errors": {early: func(w *workspace) {
			shift(&w.vector.points[i], 5)
			shift(&w.vector.points[j], -5)
		}},
		"the same error in all": {early: func(w *workspace) {
			for k := range n {
				shift(&w.vector.points[k], 1)
			}
		}},
	} {
		random = rand.New(stream(0))
		w, key := newWorkspace([32]byte{1}), randomKey(t, stream(1))
		s, source := NewSigner(key, true, new(Alarm)), stream(2)
		for range 30 {
			i = random.IntN(n)
			j = (i + 1 + random.IntN(n-1)) % n
			hashes, sigs := randomHashes(source, n), w.sigs[:n]
			loadWithNonces(w, &s.key, hashes)
			if pointsByLibrary(t, w, n); fault.early != nil {
				fault.early(w)
			}
			if name == "a bit of a nonce" && i == 0 {
				continue // the first nonce has had its last use
			}
			if !w.finishSignatures(sigs) {
				t.Fatalf("%s: %v", name, errRefused)
			}
			if fault.late != nil {
				fault.late(sigs)
			}
			if got := s.verifies(w, sigs, hashes); got != (name == "none") {
				t.Fatalf("%s, at %d and %d: the check says %v", name, i, j, got)
			}
			if name == "none" {
				wantLibrarys(t, key, hashes, sigs)
			}
		}
	}
}

func TestLowerAtTheMiddle(t *testing.T) {
	var k fr.Element
	justHigh := k.Add(k.SetBytes(highestLowS[:]), new(fr.One())).Bytes()
	for s, want := range map[scalar]scalar{{31: 1}: {31: 1}, highestLowS: highestLowS, justHigh: highestLowS, highestScalar: {31: 1}} {
		sig := bitcoin.Signature(append(make([]byte, 32), s[:]...))
		if negated := lower(&sig); scalar(sig[32:]) != want || negated != (s != want) {
			t.Errorf("%x became %x", s, sig[32:])
		}
	}
}

// raisedOnce returns an alarm that must have been raised just once by the test's end, for this cause.
func raisedOnce(t *testing.T, want error) *Alarm {
	var causes []error
	t.Cleanup(func() {
		if len(causes) != 1 || !errors.Is(causes[0], want) {
			t.Errorf("the alarm was raised for %v", causes)
		}
	})
	return &Alarm{Raised: func(cause error) { causes = append(causes, cause) }}
}

func TestABadBatchStopsVectorSigningForEveryKey(t *testing.T) {
	needLanes(t)
	random, w, alarm := stream(0), newWorkspace([32]byte{}), raisedOnce(t, errInvalid)
	key, hashes := randomKey(t, random), randomHashes(random, 20)
	s, other := NewSigner(key, true, alarm), NewSigner(randomKey(t, random), true, alarm)
	wantLibrarys(t, key, hashes, s.sign(w, hashes))

	// A batch's second draw begins its check.
	w.random = rand.New(&tripwire{Source: stream(1), at: 2, fault: func() { w.sigs[3][20] ^= 1 }})
	wantLibrarys(t, key, hashes, s.sign(w, hashes))
	wantLibrarys(t, key, hashes, s.Sign(hashes))
	other.Sign(hashes)
	if s.Vector() || other.Vector() || s.VectorSignatures() != 20 || other.VectorSignatures() != 0 {
		t.Error("the lanes are still in use")
	}
}

// Wrong nonces give valid signatures, which verifying can't tell.
func TestTheSampleCatchesWrongNonces(t *testing.T) {
	random, w := stream(0), newWorkspace([32]byte{})
	key, hashes := randomKey(t, random), randomHashes(random, 16)
	s := NewSigner(key, true, new(Alarm))
	right, wrong := NewSigner(key, false, new(Alarm)).Sign(hashes), make([]bitcoin.Signature, len(hashes))
	loadWithNonces(w, &s.key, hashes)
	copy(w.nonces[:], randomHashes(random, len(hashes)))
	pointsByLibrary(t, w, len(hashes))
	if !w.finishSignatures(wrong) || !s.verifies(w, wrong, hashes) {
		t.Fatal("signatures with other nonces are not valid")
	}
	if s.sampleAgrees(w, wrong, hashes) || !s.sampleAgrees(w, right, hashes) {
		t.Fatal("the first batch was misjudged")
	}
	for range 8 * sampleOneIn / len(hashes) {
		if !s.sampleAgrees(w, wrong, hashes) {
			return
		}
	}
	t.Error("no later batch was sampled")
}

// tripwire is a random source that calls fault at one of its draws.
type tripwire struct {
	rand.Source
	draws, at int
	fault     func()
}

func (s *tripwire) Uint64() uint64 {
	if s.draws++; s.draws == s.at {
		s.fault()
	}
	return s.Source.Uint64()
}

// A batch's last draw picks the sample, so a fault that comes with it has passed the other checks.
func TestABatchThatFailsItsSampleIsNotReleased(t *testing.T) {
	random := stream(0)
	key, hashes := randomKey(t, random), randomHashes(random, 16)
	for _, vector := range []bool{false, true} {
		sign := func(alarm *Alarm, faultAt int) (draws int) {
			w := newWorkspace([32]byte{})
			source := &tripwire{Source: stream(1), at: faultAt, fault: func() { slices.Reverse(w.sigs[:len(hashes)]) }}
			w.random = rand.New(source)
			wantLibrarys(t, key, hashes, NewSigner(key, vector, alarm).sign(w, hashes))
			return source.draws
		}
		sign(raisedOnce(t, errMismatch), sign(new(Alarm), 0))
	}
}

// RFC 6979 passes over a candidate that is out of range, so the lanes must leave its batch to the library.
// No known hash has one, so these are handed in.
func TestTheLanesRefuseACandidateOutOfRange(t *testing.T) {
	needLanes(t)
	random, w := stream(0), newWorkspace([32]byte{})
	key, hashes := scalar(randomKey(t, random)), randomHashes(random, minVectorBatch)
	for i := range hashes {
		for _, candidate := range []scalar{{}, order} {
			loadWithNonces(w, &key, hashes)
			if w.nonces[i] = candidate; w.multiplyNonces(len(hashes)) && w.finishSignatures(w.sigs[:len(hashes)]) {
				t.Errorf("%x was used as nonce %d", candidate, i)
			}
		}
	}
}

// A changed nonce gives a valid signature. Beside the right one, 512 guesses then find the key.
func TestANonceThatChangesWhileItWaitsIsNoticed(t *testing.T) {
	random, w := stream(0), newWorkspace([32]byte{})
	key, hashes := scalar(randomKey(t, random)), randomHashes(random, 40)
	loadWithNonces(w, &key, hashes)
	for i := range hashes {
		b := &w.nonces[i][i%32]
		if *b ^= 1; w.holds(&key, hashes) {
			t.Fatalf("a change of nonce %d went unnoticed", i)
		}
		if *b ^= 1; !w.holds(&key, hashes) {
			t.Fatal("nothing has changed")
		}
	}
}

func TestAChangedInputIsNoticed(t *testing.T) {
	random, w := stream(0), newWorkspace([32]byte{})
	key, hashes := scalar(randomKey(t, random)), randomHashes(random, 3)
	loadWithNonces(w, &key, hashes)
	for _, b := range []*byte{&key[7], &w.key[31], &hashes[2][0], &w.hashes[0][9]} {
		*b ^= 1
		if w.holds(&key, hashes) {
			t.Error("a change went unnoticed")
		}
		if *b ^= 1; !w.holds(&key, hashes) {
			t.Error("nothing has changed")
		}
	}
}

func bytesOf[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

func TestNoKeyOrNonceIsLeftInAWorkspace(t *testing.T) {
	random := stream(0)
	key, hashes := randomKey(t, random), randomHashes(random, 40)
	secrets := make([]scalar, len(hashes))
	for i := range hashes {
		library{}.nonce(&secrets[i], (*scalar)(&key), &hashes[i])
	}
	for _, vector := range []bool{false, true} {
		w := newWorkspace([32]byte{})
		NewSigner(key, vector, new(Alarm)).sign(w, hashes)
		if w.vector.generator != (generator{}) || w.vector.blind != (scalar{}) {
			t.Fatal("the generator or the blind was left")
		}
		for _, secret := range append(secrets, key) {
			if bytes.Contains(bytesOf(w), secret[:16]) || bytes.Contains(bytesOf(w.vector), secret[:16]) {
				t.Fatal("a secret was left")
			}
		}
	}
}
