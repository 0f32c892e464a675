package verify

import (
	"math/big"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

type scalar = fr.Element

// batch is the fast path's working memory.
//
// A signature (r, s) of hash z is key Q's if z/s * G + r/s * Q has x = r. A witness doesn't say
// whose each signature is, so they are tried in rounds, first against the keys that signed the
// last input.
type batch struct {
	matcher
	witnesses []witness
	checks    []check
	tries     []*check // those of this round
	lastKeys  uint32   // a bit for each key that signed the last accepted input
}

// matcher does the curve's arithmetic.
type matcher interface {
	// reset begins a new set of checks.
	reset()
	// match sets matched in each check that it can prove to be its key's.
	match(tables *keyTables, tries []*check)
}

func newBatch() *batch {
	if lanes.IFMA { // with only AVX2 the lanes are no quicker than the adder, which needs fewer products
		return &batch{matcher: new(laneMatcher)}
	}
	return &batch{matcher: new(adder)}
}

// witness is an input whose signatures are all in range.
type witness struct {
	*Input
	first  int // of its checks
	failed bool
}

// check is one signature.
type check struct {
	x          lanes.Words // r
	s, before  scalar      // before is the product of the earlier checks' s
	u1, u2     lanes.Words // z and r; then z/s and r/s
	gSum, qSum int         // their numbers in an adder, or -1
	key        int         // the one being tried; once matched, the signer
	tried      uint32
	matched    bool
}

// accept sets Valid in the inputs that it can prove valid.
func (b *batch) accept(tables *keyTables, m int, inputs []Input) {
	b.load(m, inputs)
	for b.queueTries(tables, m) {
		b.match(tables, b.tries)
	}
	for _, w := range b.witnesses {
		keys, last := uint32(0), -1
		w.Valid = true
		for _, c := range b.checks[w.first:][:m] {
			w.Valid = w.Valid && c.matched && c.key > last
			keys, last = keys|1<<c.key, c.key
		}
		if w.Valid {
			b.lastKeys = keys
		}
	}
	clear(b.witnesses) // a pooled batch must not keep the inputs alive
}

// load makes the checks.
func (b *batch) load(m int, inputs []Input) {
	b.reset()
	b.witnesses, b.checks = b.witnesses[:0], b.checks[:0]
	for i := range inputs {
		in, first := &inputs[i], len(b.checks)
		z := lanes.WordsOf(&in.Hash)
		if !less(&z, &order) {
			z = new(scalar).SetBytes(in.Hash[:]).Bits()
		}
		ok := len(in.Signatures) == m
		for j := 0; ok && j < m; j++ {
			ok = b.addCheck(z, &in.Signatures[j])
		}
		if ok {
			b.witnesses = append(b.witnesses, witness{Input: in, first: first})
		} else {
			b.checks = b.checks[:first]
		}
	}
	b.divide()
}

// addCheck reports false unless r and s are in range, and s is low.
func (b *batch) addCheck(z lanes.Words, sig *bitcoin.Signature) bool {
	r, s := lanes.WordsOf((*[32]byte)(sig[:32])), lanes.WordsOf((*[32]byte)(sig[32:]))
	if r == (lanes.Words{}) || s == (lanes.Words{}) || !less(&r, &order) || less(&halfOrder, &s) {
		return false
	}
	b.checks = append(b.checks, check{x: r, s: s, u1: z, u2: r, gSum: -1, qSum: -1})
	return true
}

// divide divides each check's u1 and u2 by its s, with one inversion (Montgomery's trick).
//
// gnark-crypto takes an element's words w to mean w/R, and converting either way costs a product. Nothing is
// converted here: R cancels in each quotient, and one factor of 1/R in the inverse leaves the results as plain words.
func (b *batch) divide() {
	product := fr.One()
	for i := range b.checks {
		c := &b.checks[i]
		c.before = product
		product.Mul(&product, &c.s)
	}
	inverse := product.Inverse(&product).Mul(&product, &scalar{1})
	for i := len(b.checks) - 1; i >= 0; i-- {
		c := &b.checks[i]
		own, u1, u2 := &c.before, (*scalar)(&c.u1), (*scalar)(&c.u2)
		own.Mul(own, inverse)
		inverse.Mul(inverse, &c.s)
		u1.Mul(u1, own)
		u2.Mul(u2, own)
	}
}

var order, halfOrder = wordsOf(fr.Modulus()), wordsOf(new(big.Int).Rsh(fr.Modulus(), 1))

func wordsOf(n *big.Int) lanes.Words {
	return lanes.WordsOf((*[32]byte)(n.FillBytes(make([]byte, 32))))
}

func less(a, b *lanes.Words) bool {
	var borrow uint64
	for i := range a {
		_, borrow = bits.Sub64(a[i], b[i], borrow)
	}
	return borrow == 1
}

// queueTries picks the next key for each unmatched signature, and reports whether there was any.
func (b *batch) queueTries(tables *keyTables, m int) bool {
	b.tries = b.tries[:0]
	for i := range b.witnesses {
		w := &b.witnesses[i]
		checks, guess := b.checks[w.first:][:m], b.lastKeys
		for j := 0; j < m && !w.failed; j, guess = j+1, guess&(guess-1) {
			c := &checks[j]
			if c.matched {
				continue
			}
			open := possibleKeys(checks, j, len(tables.keys)) &^ c.tried
			if w.failed = open == 0; w.failed {
				break
			}
			if likely := open & guess & -guess; likely != 0 {
				open = likely
			}
			c.key = bits.TrailingZeros32(open)
			c.tried |= 1 << c.key
			b.tries = append(b.tries, c)
		}
	}
	return len(b.tries) > 0
}

// possibleKeys returns a bit for each of n keys that signature j could be from, given that keys
// rise through the witness and that some of the other signatures are matched.
func possibleKeys(checks []check, j, n int) uint32 {
	low, high := j, n-len(checks)+j
	for i := range checks {
		if c := &checks[i]; c.matched && i < j {
			low = max(low, c.key+j-i)
		} else if c.matched {
			high = min(high, c.key+j-i)
		}
	}
	if low > high {
		return 0
	}
	return 1<<(high+1) - 1<<low
}
