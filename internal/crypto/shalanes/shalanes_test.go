package shalanes

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

func check(t *testing.T, messages [][]byte) {
	t.Helper()
	once, twice := make([]Hash, len(messages)), make([]Hash, len(messages))
	message := func(dst []byte, i int) []byte { return append(dst, messages[i]...) }
	Sum(once, message)
	SumTwice(twice, message)
	uneven := SumUneven(len(messages), func(i int) int { return len(messages[i]) }, message)
	for i, m := range messages {
		if want := sha256.Sum256(m); once[i] != want || uneven[i] != want || twice[i] != sha256.Sum256(want[:]) {
			t.Fatalf("message %d of %d, with %d bytes, has a wrong hash", i, len(messages), len(m))
		}
	}
}

func randomMessages(source *rand.ChaCha8, n int, size func() int) [][]byte {
	messages := make([][]byte, n)
	for i := range messages {
		messages[i] = make([]byte, size())
		_, _ = source.Read(messages[i])
	}
	return messages
}

func TestEveryLengthAndCount(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	for size := range 4*sha256.BlockSize + 1 {
		for n := range 2*lanes + 2 {
			check(t, randomMessages(source, n, func() int { return size }))
		}
	}
}

// These cover the preimage of a signature hash, for a script of any number of keys.
func TestEveryLongerLength(t *testing.T) {
	source := rand.NewChaCha8([32]byte{3})
	for size := 4 * sha256.BlockSize; size <= 2048; size++ {
		check(t, randomMessages(source, lanes, func() int { return size }))
	}
}

// Lanes end at different blocks, and their buffers hold what longer messages left there.
func TestMixedLengths(t *testing.T) {
	source := rand.NewChaCha8([32]byte{2})
	rng := rand.New(source)
	for range 500 {
		longest := 1 << rng.IntN(17)
		check(t, randomMessages(source, rng.IntN(3*lanes), func() int { return rng.IntN(longest + 1) }))
	}
}

func TestAMessageMayReadItsOwnHash(t *testing.T) {
	hashes := make([]Hash, 3*lanes+2)
	for i := range hashes {
		hashes[i][0] = byte(i)
	}
	Sum(hashes, func(dst []byte, i int) []byte { return append(dst, hashes[i][:]...) })
	for i, got := range hashes {
		if before := (Hash{byte(i)}); got != sha256.Sum256(before[:]) {
			t.Errorf("hash %d is wrong", i)
		}
	}
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{32, 65, 137, 400, 4096} {
		message, hashes := make([]byte, size), make([]Hash, 128)
		perHash := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(hashes)), "ns/hash") }
		b.Run(fmt.Sprintf("library/%d", size), func(b *testing.B) {
			for b.Loop() {
				for i := range hashes {
					hashes[i] = sha256.Sum256(message)
				}
			}
			perHash(b)
		})
		b.Run(fmt.Sprintf("lanes/%d", size), func(b *testing.B) {
			for b.Loop() {
				Sum(hashes, func(dst []byte, _ int) []byte { return append(dst, message...) })
			}
			perHash(b)
		})
	}
}
