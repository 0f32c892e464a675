package multisha

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHashesAreSHA256(t *testing.T) {
	stream := rand.NewChaCha8([32]byte{})
	random := rand.New(stream)
	bytes := func(n int) []byte {
		b := make([]byte, n)
		_, _ = stream.Read(b)
		return b
	}
	var b Batch
	var saved Saved
	for length := range 400 {
		n, common := 1+random.IntN(Size), bytes(length)
		first, words, got := bytes(random.IntN(200)), make([][32]byte, n), make([][32]byte, n)
		for i := range n {
			words[i] = [32]byte(bytes(32))
		}
		b.Reset(n)
		b.WriteAll(first)
		b.Save(&saved)
		b.Finish(got)
		for i := range n {
			if got[i] != sha256.Sum256(first) {
				t.Fatalf("wrong hash of %d bytes", len(first))
			}
		}
		b.Wipe(n)
		b.Restore(n, &saved)
		b.WriteAll(common)
		b.WriteEach(words)
		b.Finish(got)
		for i := range n {
			if got[i] != sha256.Sum256(slices.Concat(first, common, words[i][:])) {
				t.Fatalf("wrong hash of %d + %d + 32 bytes", len(first), length)
			}
		}
	}
}
