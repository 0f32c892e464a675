package ecdsa

import (
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// A flipped bit of a blinded nonce moves its point by a power of two times G. If weights were in
// the ratio of such powers, two flipped bits would cancel whenever the order suited them.
func TestTwoFlippedBitsNeverCancel(t *testing.T) {
	const n, draws = minVectorBatch, 100
	source, w := stream(0), newWorkspace([32]byte{})
	s, hashes := NewSigner(randomKey(t, source), true, new(Alarm)), randomHashes(source, n)
	w.random = rand.New(source)
	for apart := range n + 1 {
		loadWithNonces(w, &s.key, hashes)
		pointsByLibrary(t, w, n)
		shift(&w.vector.points[0], 1<<20)
		shift(&w.vector.points[1], 1<<20<<apart)
		sigs := w.sigs[:n]
		if !w.finishSignatures(sigs) {
			t.Fatal(errRefused)
		}
		passed := 0
		if s.verifies(w, sigs, hashes) {
			passed++
		}
		for range draws - 1 {
			if checkBatch(s.public, hashes, sigs, w.vector.hints[:], w.random) {
				passed++
			}
		}
		if passed > 0 {
			t.Errorf("bits %d apart: %d of %d checks passed", apart, passed, draws)
		}
	}
}

// The same for every two bits, and every two places of the largest batch.
func TestNoTwoWeightsAreInTheRatioOfAPowerOfTwo(t *testing.T) {
	powers := map[fr.Element]bool{}
	for up, down, i := fr.One(), fr.One(), 0; i <= 260; i++ {
		powers[up], powers[down] = true, true
		up.Double(&up)
		down.Halve()
	}
	for ratio, apart := base, 1; apart < maxBatch; apart++ {
		if powers[ratio] || powers[*new(fr.Element).Neg(&ratio)] {
			t.Errorf("the weights that are %d apart", apart)
		}
		ratio.Mul(&ratio, &base)
	}
}
