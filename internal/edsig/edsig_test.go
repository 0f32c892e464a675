package edsig

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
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

func BenchmarkVerify(b *testing.B) {
	private := ed25519.NewKeyFromSeed(make([]byte, 32))
	key, signature := private.Public().(ed25519.PublicKey), ed25519.Sign(private, nil)
	b.Run("here", func(b *testing.B) {
		for b.Loop() {
			Verify(key, nil, signature)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(key, nil, signature)
		}
	})
}
