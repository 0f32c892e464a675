package ecdsa

import (
	"encoding/binary"
	"sync"

	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"

	"quorate/internal/crypto/lanes"
	"quorate/internal/crypto/shalanes"
)

// deriveNonces sets the first n nonces and their copies, in the quickest way. It reports false if the library disagrees.
func (w *workspace) deriveNonces(n int) bool {
	if !lanes.Available || n < minVectorBatch {
		w.deriveByDcrd(n)
		return true
	}
	w.deriveInLanes(n)
	return w.nonceAgrees(n)
}

// deriveByDcrd sets the first n nonces and their copies. dcrd's RFC 6979 runs on crypto/sha256, and so on the
// processor's SHA instructions, which this version of libsecp256k1 can't use.
func (w *workspace) deriveByDcrd(n int) {
	for i := range n {
		nonce := dcrd.NonceRFC6979(w.key[:], w.hashes[i][:], nil, nil, 0)
		nonce.PutBytes(&w.nonces[i])
		nonce.PutBytes(&w.derived[i])
		nonce.Zero()
	}
}

// deriveInLanes sets the first n nonces, and derives each one's copy again in another lane. So a passing
// fault, or one of a lane, makes the two differ. A lasting fault of all lanes is left to [workspace.nonceAgrees].
func (w *workspace) deriveInLanes(n int) {
	g := &w.vector.generator
	for from, to := range parts(n, len(shalanes.Word{})) {
		g.derive(w.nonces[from:to], &w.key, w.hashes[from:to], 0)
		g.derive(w.derived[from:to], &w.key, w.hashes[from:to], len(shalanes.Word{})-1)
	}
	*g = generator{}
}

// nonceAgrees has libsecp256k1 derive one of the first n nonces again.
func (w *workspace) nonceAgrees(n int) bool {
	i := w.random.IntN(n)
	return w.library.nonce(&w.drawn, &w.key, &w.hashes[i]) && difference(&w.drawn, &w.nonces[i]) == 0
}

// generator is the HMAC_DRBG of RFC 6979, section 3.2, with a hash in each lane. No branch or address depends on its data.
type generator struct {
	inner, outer shalanes.State // of the HMAC, after the block of its key K
	k, v         shalanes.State
	seed         [17]shalanes.Word // a byte of zero, the key, the hash, and the padding's first byte
	block        shalanes.Block
}

var initialState = shalanes.State{
	all(0x6a09e667), all(0xbb67ae85), all(0x3c6ef372), all(0xa54ff53a), all(0x510e527f), all(0x9b05688c), all(0x1f83d9ab), all(0x5be0cd19),
}

// Each of the HMAC's messages follows the 64 bytes of its key. These end one of 32 bytes, and one of V and the seed.
var (
	shortEnd   = shalanes.State{0: all(1 << 31), 7: all(8 * (64 + 32))}
	longLength = all(8 * (64 + 32 + 1 + 32 + 32))
)

func all(x uint32) (w shalanes.Word) {
	for lane := range w {
		w[lane] = x
	}
	return w
}

// initialGenerator has the K and V that every derivation starts from.
var initialGenerator = sync.OnceValue(func() *generator {
	ones := all(0x01010101)
	g := &generator{v: shalanes.State{ones, ones, ones, ones, ones, ones, ones, ones}}
	g.useKey()
	return g
})

// derive sets dst[i] to the first candidate for hashes[i], which it works out in lane i ^ mirror.
func (g *generator) derive(dst []scalar, key *scalar, hashes []scalar, mirror int) {
	for i := range hashes {
		g.setSeed(i^mirror, key, &hashes[i])
	}
	start := initialGenerator()
	g.inner, g.outer, g.v = start.inner, start.outer, start.v
	for separator := range uint32(2) {
		g.mixSeed(separator)
		g.useKey()
		g.nextV()
	}
	g.nextV()
	for i := range dst {
		for word := range g.v {
			binary.BigEndian.PutUint32(dst[i][4*word:], g.v[word][i^mirror])
		}
	}
}

func (g *generator) setSeed(lane int, key, hash *scalar) {
	var before uint32
	for i, part := range [...]*scalar{key, hash} {
		for j := range 8 {
			word := binary.BigEndian.Uint32(part[4*j:])
			g.seed[8*i+j][lane], before = before<<24|word>>8, word
		}
	}
	g.seed[16][lane] = before<<24 | 0x80<<16
}

// useKey makes K the HMAC's key.
func (g *generator) useKey() {
	g.hashKey(&g.inner, 0x36363636)
	g.hashKey(&g.outer, 0x5c5c5c5c)
}

func (g *generator) hashKey(state *shalanes.State, pad uint32) {
	padding := all(pad)
	for i := range g.k {
		for lane, word := range &g.k[i] {
			g.block[i][lane] = word ^ pad
		}
		g.block[8+i] = padding
	}
	*state = initialState
	shalanes.Compress(state, &g.block)
}

// mixSeed sets K to the HMAC of V, a byte, the key and the hash.
func (g *generator) mixSeed(separator uint32) {
	g.k = g.inner
	copy(g.block[:8], g.v[:])
	copy(g.block[8:], g.seed[:8])
	for lane := range g.block[8] {
		g.block[8][lane] |= separator << 24
	}
	shalanes.Compress(&g.k, &g.block)
	clear(g.block[copy(g.block[:], g.seed[8:]):])
	g.block[15] = longLength
	shalanes.Compress(&g.k, &g.block)
	g.hashAfter(&g.outer, &g.k)
}

// nextV sets V to its HMAC.
func (g *generator) nextV() {
	g.hashAfter(&g.inner, &g.v)
	g.hashAfter(&g.outer, &g.v)
}

// hashAfter replaces x by the hash of a key's block and x.
func (g *generator) hashAfter(keyed, x *shalanes.State) {
	copy(g.block[:8], x[:])
	copy(g.block[8:], shortEnd[:])
	*x = *keyed
	shalanes.Compress(x, &g.block)
}
