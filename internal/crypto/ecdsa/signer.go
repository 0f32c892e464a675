// Package ecdsa signs batches of hashes with a treasury's key.
//
// Every signature is the very one that libsecp256k1 makes, with RFC 6979's nonce and a low s. There
// are two ways to get it:
//
//   - By default, and once the [Alarm] is raised, the library does everything.
//   - Vector signing (vector.go) has package lanes compute nonce * G, from a blinded nonce. The
//     library still derives the nonces, and does all arithmetic on them and the key (library.c).
//
// The checks matter more than usual, because nonces are deterministic and a signer may sign a hash
// twice. A signature with a wrong r, beside the right one, gives the key away. So every batch from
// the lanes is verified (check.go) before any of it leaves this package, and the library signs a
// random sample again by itself. Signature hashes have a sample too (templates.go).
//
// journal/vector-signing.md has the reasoning and the figures.
package ecdsa

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

const (
	// maxBatch is the most signatures that share an inversion and a check.
	maxBatch = 2 * lanes.MaxBatch
	// minVectorBatch is the least for which the lanes are quicker, despite those.
	minVectorBatch = 4
	// libraryBatch is the most in one call of the library: half a millisecond, in which the
	// runtime can't preempt the goroutine.
	libraryBatch = 32
	// sampleOneIn is how rarely a signature is made again. It is no less than maxBatch.
	sampleOneIn = 256
	// blindLife is about how many multiplications a blind hides before it is drawn again.
	blindLife = 256
)

var (
	errRefused  = errors.New("libsecp256k1 refused a value")
	errInvalid  = errors.New("a batch from vector signing was not valid")
	errChanged  = errors.New("a hash, a nonce or the key changed in memory while it was in use")
	errHashes   = errors.New("a signature hash was not the one that crypto/sha256 gives")
	errMismatch = errors.New("a signature was not the one that libsecp256k1 makes")
)

// Signer signs with one key. It is safe for concurrent use.
type Signer struct {
	key    scalar
	public []byte // uncompressed
	vector bool
	alarm  *Alarm

	sampled  atomic.Bool // some batch has been sampled, and passed
	byVector atomic.Uint64
}

// NewSigner returns the signer of a valid key. It uses vector signing if that is asked for, the
// processor has the instructions, and the alarm is not raised.
func NewSigner(key bitcoin.PrivateKey, vector bool, alarm *Alarm) *Signer {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	s := &Signer{key: key, vector: vector && lanes.Available, alarm: alarm}
	var public lanes.Affine
	w.library.randomize(w.randomScalar())
	if !w.library.multiply(&public, &s.key) {
		panic("ecdsa: an invalid key")
	}
	s.public = slices.Concat([]byte{4}, public.X[:], public.Y[:])
	return s
}

// Format keeps the key out of logs and error messages.
func (*Signer) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "(signer)") }

// Vector reports whether vector signing is in use.
func (s *Signer) Vector() bool { return s.vector && s.alarm.Cause() == nil }

// VectorSignatures returns how many signatures have come from vector signing.
func (s *Signer) VectorSignatures() uint64 { return s.byVector.Load() }

// Sign returns the signature of each hash.
func (s *Signer) Sign(hashes [][32]byte) []bitcoin.Signature {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	return s.sign(w, hashes)
}

func (s *Signer) sign(w *workspace, hashes []scalar) []bitcoin.Signature {
	sigs := make([]bitcoin.Signature, len(hashes))
	vector, limit := s.Vector() && len(hashes) >= minVectorBatch, libraryBatch
	if vector {
		limit = maxBatch
	}
	for from, to := range parts(len(hashes), limit) {
		if vector && s.alarm.Cause() == nil {
			err := s.signByVector(w, sigs[from:to], hashes[from:to])
			if err == nil {
				continue
			}
			s.alarm.Raise(err)
		}
		if !w.signInLibrary(sigs[from:to], &s.key, hashes[from:to]) {
			panic("ecdsa: libsecp256k1 refused the key")
		}
	}
	return sigs
}

// signByVector writes dst only if the whole batch has passed.
func (s *Signer) signByVector(w *workspace, dst []bitcoin.Signature, hashes []scalar) error {
	n := len(hashes)
	defer w.wipe(n)
	sigs := w.sigs[:n]
	if !w.load(&s.key, hashes) || !w.multiplyNonces(n) || !w.finishSignatures(sigs) {
		return errRefused
	}
	if !s.verifies(w, sigs, hashes) {
		return errInvalid
	}
	if !w.holds(&s.key, hashes) {
		return errChanged
	}
	if !s.sampleAgrees(w, sigs, hashes) {
		return errMismatch
	}
	copy(dst, sigs)
	s.byVector.Add(uint64(n))
	return nil
}

// verifies gives the signatures their final form, and checks that.
func (s *Signer) verifies(w *workspace, sigs []bitcoin.Signature, hashes []scalar) bool {
	v := w.vector
	for i := range sigs {
		v.hints[i] = hint{v.points[i].Y, lower(&sigs[i])}
	}
	return checkBatch(s.public, hashes, sigs, v.hints[:], w.random)
}

// sampleAgrees has the library make at most one of the signatures again. It always takes one of a
// signer's first batch, so that a fault that spoils all of a key's nonces releases none.
func (s *Signer) sampleAgrees(w *workspace, sigs []bitcoin.Signature, hashes []scalar) bool {
	among := sampleOneIn
	if !s.sampled.Load() {
		among = len(sigs)
	}
	i := w.random.IntN(among)
	if i >= len(sigs) {
		return true
	}
	again := make([]bitcoin.Signature, 1)
	if !w.signInLibrary(again, &s.key, hashes[i:i+1]) || again[0] != sigs[i] {
		return false
	}
	s.sampled.Store(true)
	return true
}
