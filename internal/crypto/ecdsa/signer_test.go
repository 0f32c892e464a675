package ecdsa

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

var (
	signatures = flag.Int("signatures", 4000, "how many signatures each of four streams compares with the library's")
	seed       = flag.Uint64("seed", 1, "chooses the keys and the hashes")
)

func stream(n int) *rand.ChaCha8 {
	var s [32]byte
	copy(s[:], fmt.Sprint(*seed, " ", n))
	return rand.NewChaCha8(s)
}

func randomKey(t testing.TB, random *rand.ChaCha8) bitcoin.PrivateKey {
	key, err := bitcoin.NewPrivateKey(random)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func randomHashes(random *rand.ChaCha8, n int) []scalar {
	hashes := make([]scalar, n)
	for i := range hashes {
		_, _ = random.Read(hashes[i][:])
	}
	return hashes
}

// wantLibrarys compares with go-ethereum's binding, which shares no code with this package's.
func wantLibrarys(t *testing.T, key bitcoin.PrivateKey, hashes []scalar, batches ...[]bitcoin.Signature) {
	t.Helper()
	for i := range hashes {
		want, err := secp256k1.Sign(hashes[i][:], key[:])
		if err != nil {
			t.Fatal(err)
		}
		for path, sigs := range batches {
			if len(sigs) != len(hashes) || sigs[i] != bitcoin.Signature(want) {
				t.Fatalf("path %d, signature %d of %d, of the hash %x: not the library's", path, i, len(hashes), hashes[i])
			}
		}
	}
}

// bothPathsAgree also makes sure that the library didn't have to step in.
func bothPathsAgree(t *testing.T, key bitcoin.PrivateKey, hashes []scalar) {
	t.Helper()
	var alarm Alarm
	plain, vector := NewSigner(key, false, &alarm), NewSigner(key, true, &alarm)
	wantLibrarys(t, key, hashes, plain.Sign(hashes), vector.Sign(hashes))
	var want uint64
	if lanes.Available && len(hashes) >= minVectorBatch {
		want = uint64(len(hashes))
	}
	if alarm.Cause() != nil || plain.VectorSignatures() != 0 || vector.VectorSignatures() != want {
		t.Fatalf("%d of %d signatures came from the lanes, and the alarm says %v", vector.VectorSignatures(), len(hashes), alarm.Cause())
	}
}

func TestSignaturesAreTheLibrarys(t *testing.T) {
	for part := range 4 {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			random := stream(part)
			for done := 0; done < *signatures; {
				n := rand.New(random).IntN([]int{20, 140, 300, 700}[part])
				bothPathsAgree(t, randomKey(t, random), randomHashes(random, n))
				done += n
			}
		})
	}
}

func TestKeysAndHashesAtTheEdges(t *testing.T) {
	near := func(x scalar, by byte) scalar { x[31] += by; return x }
	ones := scalar(bytes.Repeat([]byte{0xff}, 32))
	hashes := []scalar{{}, {31: 1}, {0: 0x80}, near(order, 0xff), order, near(order, 1), ones, ones}
	for _, key := range []scalar{{31: 1}, {31: 2}, {0: 0x80}, near(order, 0xff)} {
		bothPathsAgree(t, key, hashes)
	}
}
