// Package ecdsa signs batches of hashes with a treasury's key.
//
// Every signature is the very one that libsecp256k1 makes, with RFC 6979's nonce and a low s. There
// are three ways to get it:
//
//   - By default the library signs. It is handed the nonces, since its own SHA-256 is slow: they are derived in
//     lanes (nonces.go), or by dcrd's library if they are few or the processor has no AVX2.
//   - Vector signing also has package lanes compute nonce * G from a blinded nonce (vector.go).
//     The library does all other arithmetic on the nonces and the key (library.c).
//   - Once the [Alarm] is raised, the library does everything.
//
// The checks matter more than usual, because nonces are deterministic and a signer may sign a hash
// twice. A signature with a wrong r, beside the right one, gives the key away. So every batch from
// the lanes is verified (check.go) before any of it leaves this package. A wrong nonce gives a valid signature, so
// the lanes derive each twice, and the library derives one of every batch. On both paths the library signs a
// random sample again by itself. Signature hashes have a sample too (templates.go).
//
// journal/vector-signing.md and journal/cheaper-nonces.md have the reasoning and the figures.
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
	minVectorBatch = 8
	// libraryBatch is the most in one call of the library: half a millisecond, in which the
	// runtime can't preempt the goroutine.
	libraryBatch = 32
	// sampleOneIn is how rarely a signature is made again. It is no less than maxBatch.
	sampleOneIn = 256
	// blindLife is about how many multiplications the library's own blind hides before it is drawn again.
	blindLife = 256
)

var (
	errRefused  = errors.New("libsecp256k1 refused a value")
	errInvalid  = errors.New("a batch from vector signing was not valid")
	errChanged  = errors.New("a hash, a nonce or the key changed in memory while it was in use")
	errNonce    = errors.New("a nonce was not the one that libsecp256k1 derives")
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
	limit, method := libraryBatch, s.byDefault
	vector := s.Vector() && len(hashes) >= minVectorBatch
	if vector {
		limit, method = maxBatch, s.byLanes
	}
	for from, to := range parts(len(hashes), limit) {
		if s.alarm.Cause() == nil {
			err := s.signChecked(w, method, sigs[from:to], hashes[from:to])
			if err == nil {
				if vector {
					s.byVector.Add(uint64(to - from))
				}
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

// method signs a workspace's copies of the hashes into sigs.
type method func(w *workspace, sigs []bitcoin.Signature, hashes []scalar) error

// signChecked writes dst only if the whole batch has passed.
func (s *Signer) signChecked(w *workspace, sign method, dst []bitcoin.Signature, hashes []scalar) error {
	defer w.wipe(len(hashes))
	sigs := w.sigs[:len(hashes)]
	w.load(&s.key, hashes)
	if err := sign(w, sigs, hashes); err != nil {
		return err
	}
	if !w.holds(&s.key, hashes) {
		return errChanged
	}
	if !s.sampleAgrees(w, sigs, hashes) {
		return errMismatch
	}
	copy(dst, sigs)
	return nil
}

func (*Signer) byDefault(w *workspace, sigs []bitcoin.Signature, _ []scalar) error {
	switch {
	case !w.deriveNonces(len(sigs)):
		return errNonce
	case !w.libraryFor(len(sigs)).signWith(sigs, &w.key, w.hashes[:], w.nonces[:]):
		return errRefused
	}
	return nil
}

func (s *Signer) byLanes(w *workspace, sigs []bitcoin.Signature, hashes []scalar) error {
	switch {
	case !w.deriveNonces(len(sigs)):
		return errNonce
	case !w.multiplyNonces(len(sigs)) || !w.finishSignatures(sigs):
		return errRefused
	case !s.verifies(w, sigs, hashes):
		return errInvalid
	}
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
