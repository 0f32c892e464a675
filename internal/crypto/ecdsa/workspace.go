package ecdsa

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/base/bitcoin"
)

// workspace is one goroutine's memory for signing a batch. It belongs to no key.
type workspace struct {
	library     library
	libraryUses int           // signatures that it may still make before it is randomised again
	stream      *rand.ChaCha8 // a cryptographic generator, seeded by the system
	random      *rand.Rand    // on stream
	drawn       scalar
	vector      *vectorMemory

	// A batch is signed from these copies, and judged against the originals. So memory that changes
	// between a nonce's derivation and its use can't pair that nonce with another hash or key.
	key    scalar
	hashes [maxBatch]scalar // reduced modulo the order
	nonces [maxBatch]scalar
	sigs   [maxBatch]bitcoin.Signature // they stay here until they have passed

	// The nonces again. A nonce that changed while it waited would give a valid signature.
	derived [maxBatch]scalar
}

var workspaces = sync.Pool{New: func() any {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return newWorkspace(seed)
}}

func newWorkspace(seed [32]byte) *workspace {
	stream := rand.NewChaCha8(seed)
	return &workspace{library: newLibrary(), stream: stream, random: rand.New(stream), vector: new(vectorMemory)}
}

// load copies a batch's inputs.
func (w *workspace) load(key *scalar, hashes []scalar) {
	w.key = *key
	for i := range hashes {
		w.hashes[i] = reduced(&hashes[i])
	}
}

// holds reports whether the copies still equal the originals.
func (w *workspace) holds(key *scalar, hashes []scalar) bool {
	changed := difference(&w.key, key)
	for i := range hashes {
		if w.hashes[i] != reduced(&hashes[i]) {
			return false
		}
		changed |= difference(&w.nonces[i], &w.derived[i])
	}
	return changed == 0
}

// difference is zero if two secrets are equal. It has no branch on them.
func difference(a, b *scalar) (bits uint64) {
	for i := 0; i < len(a); i += 8 {
		bits |= binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:])
	}
	return bits
}

func (w *workspace) wipe(n int) {
	w.key, w.drawn = scalar{}, scalar{}
	clear(w.nonces[:n])
	clear(w.derived[:n])
	clear(w.sigs[:n])
}

// signInLibrary signs with libsecp256k1 alone.
func (w *workspace) signInLibrary(sigs []bitcoin.Signature, key *scalar, hashes []scalar) bool {
	return w.libraryFor(len(hashes)).sign(sigs, key, hashes)
}

// libraryFor returns the library, with a blind that may hide n more nonces.
func (w *workspace) libraryFor(n int) library {
	if w.libraryUses <= 0 {
		w.library.randomize(w.randomScalar())
		w.libraryUses = blindLife
	}
	w.libraryUses -= n
	return w.library
}

// randomScalar returns 256 random bits, which last until the next call. One draw in 2^127 is out of
// range, and the library then refuses it.
func (w *workspace) randomScalar() *scalar {
	_, _ = w.stream.Read(w.drawn[:])
	return &w.drawn
}

var order = scalar(fr.Modulus().Bytes())

// reduced returns a public hash modulo the order.
func reduced(hash *scalar) scalar {
	if bytes.Compare(hash[:], order[:]) < 0 {
		return *hash
	}
	return new(fr.Element).SetBytes(hash[:]).Bytes()
}

// parts cuts n items into the fewest ranges of at most limit, of about equal sizes.
func parts(n, limit int) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		count := (n + limit - 1) / limit
		for i := range count {
			if !yield(n*i/count, n*(i+1)/count) {
				return
			}
		}
	}
}
