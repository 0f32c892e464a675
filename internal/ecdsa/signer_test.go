package ecdsa

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto/secp256k1"

	"quorate/internal/bitcoin"
	"quorate/internal/lanes"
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

// benchWallet returns a 5-of-7 wallet, and templates with one input, a payment and change.
func benchWallet(t testing.TB, n int) (*bitcoin.Wallet, []*bitcoin.Template) {
	random, keys := stream(0), make([]bitcoin.PublicKey, 7)
	for i := range keys {
		keys[i] = randomKey(t, random).Public()
	}
	wallet, err := bitcoin.NewWallet(bitcoin.Regtest, 5, keys)
	if err != nil {
		t.Fatal(err)
	}
	var templates []*bitcoin.Template
	for _, id := range randomHashes(random, n) {
		coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: id}}
		templates = append(templates, &bitcoin.Template{Inputs: []bitcoin.Coin{coin}, Outputs: []bitcoin.Output{{Script: id[:22]}, {Script: wallet.Script()}}})
	}
	return wallet, templates
}

// BenchmarkSign reports a signer's whole cost for one signature, from its template on, by path and
// size of batch. "single" is one call of go-ethereum's binding for each.
func BenchmarkSign(b *testing.B) {
	key := randomKey(b, stream(0))
	for _, path := range []string{"single", "alarm", "default", "vector"} {
		for _, n := range []int{1, 4, 8, 16, 32, 64, 128, 256} {
			if path != "vector" && n != 1 && n != 128 {
				continue
			}
			b.Run(fmt.Sprintf("%s/%d", path, n), func(b *testing.B) {
				var alarm Alarm
				switch path {
				case "alarm":
					alarm.Raise(errInvalid)
				case "vector":
					needLanes(b)
				}
				s := NewSigner(key, path == "vector", &alarm)
				wallet, templates := benchWallet(b, n)
				for b.Loop() {
					for _, t := range templates {
						if t.Inputs[0].Index++; path == "single" {
							wallet.Sign(key, t)
						}
					}
					if path != "single" {
						s.Sign(wallet.SigHashesOfAll(templates))
					}
				}
				if path != "alarm" && alarm.Cause() != nil {
					b.Fatal(alarm.Cause())
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*n), "µs/signature")
			})
		}
	}
}

// BenchmarkStages divides the cost of a signature in a vector batch of 128.
func BenchmarkStages(b *testing.B) {
	needLanes(b)
	const n = 128
	w, s := newWorkspace([32]byte{}), NewSigner(randomKey(b, stream(0)), true, new(Alarm))
	wallet, templates := benchWallet(b, n)
	hashes := wallet.SigHashesOfAll(templates)
	stages := []struct {
		name string
		run  func() bool
	}{
		{"hash", func() bool { hashes = wallet.SigHashesOfAll(templates); return true }},
		{"nonce", func() bool { w.load(&s.key, hashes); return true }},
		{"point", func() bool { return w.multiplyNonces(n) }},
		{"s", func() bool { return w.finishSignatures(w.sigs[:n]) }},
		{"check", func() bool { return s.verifies(w, w.sigs[:n], hashes) }},
	}
	took := make([]time.Duration, len(stages))
	for b.Loop() {
		for i, stage := range stages {
			began := time.Now()
			if !stage.run() {
				b.Fatal(stage.name, " failed")
			}
			took[i] += time.Since(began)
		}
	}
	for i, stage := range stages {
		b.ReportMetric(took[i].Seconds()*1e6/float64(b.N*n), "µs/"+stage.name)
	}
}
