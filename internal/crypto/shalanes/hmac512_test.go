//go:build amd64 && !purego

package shalanes

import (
	"crypto/hmac"
	"crypto/sha512"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/cpu"
)

func TestHMACsAreTheLibrarys(t *testing.T) {
	if !cpu.X86.HasAVX2 {
		t.Skip("no AVX2")
	}
	random := rand.NewChaCha8([32]byte{})
	for n := range 5 * longLanes {
		keys, messages, sums := make([][32]byte, n), make([][ShortMessage]byte, n), make([][sha512.Size]byte, n)
		for i := range n {
			_, _ = random.Read(keys[i][:])
			_, _ = random.Read(messages[i][:])
		}
		HMAC512(sums, func(i int) (*[32]byte, [ShortMessage]byte) { return &keys[i], messages[i] })
		for i := range n {
			want := hmac.New(sha512.New, keys[i][:])
			if want.Write(messages[i][:]); !hmac.Equal(sums[i][:], want.Sum(nil)) {
				t.Fatalf("sum %d of %d is %x", i, n, sums[i])
			}
		}
	}
}
