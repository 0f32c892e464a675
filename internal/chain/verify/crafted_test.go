package verify

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"

	"quorate/internal/base/bitcoin"
)

var craftedKeys = flag.Int("crafted", 10, "how many keys TestCraftedSignatures tries, with 96 signatures each")

// awkward returns a scalar near zero, a power of two or half the order, perhaps negated, or a random one.
func awkward(rng *rand.Rand) (k scalar) {
	k.SetInt64(rng.Int64N(7) - 3)
	switch rng.IntN(4) {
	case 0:
		k.Add(&k, new(scalar).SetBigInt(new(big.Int).Lsh(big.NewInt(1), rng.UintN(257))))
	case 1:
		k.Halve()
	case 2:
		k = scalar{rng.Uint64(), rng.Uint64(), rng.Uint64(), rng.Uint64() >> 1}
	}
	if rng.IntN(2) == 0 {
		k.Neg(&k)
	}
	return k
}

// timesG uses btcec, which shares nothing with the tables or with libsecp256k1.
func timesG(k *scalar) *btcec.PublicKey {
	_, public := btcec.PrivKeyFromBytes(k.Marshal())
	return public
}

// Keys that are small multiples of G, and chosen u1 and u2, make partial sums meet and digits reach their ends.
func TestCraftedSignatures(t *testing.T) {
	withEachMatcher(t, func(t *testing.T, b *batch) {
		rng, valid, proven := rand.New(rand.NewPCG(1, 1)), 0, 0
		for range *craftedKeys {
			d := awkward(rng)
			if d.IsZero() {
				continue
			}
			w := &Wallet{threshold: 1, keys: []bitcoin.PublicKey{bitcoin.PublicKey(timesG(&d).SerializeCompressed())}}
			inputs := make([]Input, 96)
			for i := range inputs {
				inputs[i] = craft(rng, &d)
			}
			b.accept(w.buildTables([]int{narrowWidth, 5, 8}[rng.IntN(3)]), 1, inputs)
			for _, in := range inputs {
				library := w.checkMultisig(&in)
				if in.Valid && !library {
					t.Fatalf("the key %x, the hash %x: accepted %x", w.keys[0], in.Hash, in.Signatures)
				}
				if library {
					valid++
				}
				if in.Valid {
					proven++
				}
			}
		}
		if t.Logf("the fast path proved %d of %d valid signatures", proven, valid); proven < valid/2 || valid == 0 {
			t.Error("too few to show anything")
		}
	})
}

// craft returns a signature whose sum is u1 G + u2 Q. In half of them r is another point's x.
func craft(rng *rand.Rand, d *scalar) Input {
	u1, u2 := awkward(rng), awkward(rng)
	var k, r, s, z scalar
	k.Mul(&u2, d)
	switch rng.IntN(8) {
	case 0:
		u1 = k // the halves are equal
	case 1:
		u1.Neg(&k) // they cancel
	}
	switch rng.IntN(8) {
	case 0: // the key's half alone
	case 1:
		k = u1
	case 2:
		k.Sub(&k, &u1)
	case 3:
		k = awkward(rng)
	default:
		k.Add(&k, &u1)
	}
	r.SetBigInt(timesG(&k).X())
	z.Mul(&u1, s.Div(&r, &u2))
	if s.LexicographicallyLargest() {
		s.Neg(&s)
	}
	return Input{Hash: z.Bytes(), Signatures: []bitcoin.Signature{bitcoin.Signature(append(r.Marshal(), s.Marshal()...))}}
}
