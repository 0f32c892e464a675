package edsig

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
)

func TestConfirmingTogetherAcceptsExactlyTheValidOfKeysWithTables(t *testing.T) {
	rng, f := rand.New(rand.NewPCG(1, 2)), newFrequentKeys()
	keys := []ed25519.PrivateKey{ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(append(make([]byte, 31), 1))}
	for range tableAfter {
		f.count([32]byte(keys[0][32:]))
	}
	for n := range 40 {
		want := make([]bool, n)
		got := f.confirmAll(n, func(i int) (*[32]byte, []byte, *[64]byte) {
			who, message := rng.IntN(5)/4, []byte{byte(n), byte(i)}
			signature := ed25519.Sign(keys[who], message)
			if rng.IntN(3) == 0 {
				signature[rng.IntN(64)] ^= 1 << rng.IntN(8)
			}
			want[i] = who == 0 && ed25519.Verify(ed25519.PublicKey(keys[who][32:]), message, signature)
			return (*[32]byte)(keys[who][32:]), message, (*[64]byte)(signature)
		})
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("signature %d of %d: confirmed is %v", i, n, got[i])
			}
		}
	}
}

func BenchmarkConfirming32(b *testing.B) {
	f, key, message := newFrequentKeys(), ed25519.NewKeyFromSeed(make([]byte, 32)), make([]byte, 300)
	for range tableAfter {
		f.count([32]byte(key[32:]))
	}
	signature := ed25519.Sign(key, message)
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			f.confirmAll(32, func(int) (*[32]byte, []byte, *[64]byte) {
				return (*[32]byte)(key[32:]), message, (*[64]byte)(signature)
			})
		}
	})
	b.Run("apart", func(b *testing.B) {
		for b.Loop() {
			for range 32 {
				f.verify(key[32:], message, signature)
			}
		}
	})
}
