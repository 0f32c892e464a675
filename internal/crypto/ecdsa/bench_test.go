package ecdsa

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
)

// undisturbed returns the microseconds for each of n signatures, at the first percentile of the batches.
// Unlike the mean, that says much the same on a busy machine as on an idle one. It leaves out what
// only some batches pay for: the sample, and new blinds.
func undisturbed(took []time.Duration, n int) float64 {
	slices.Sort(took)
	return took[len(took)/100].Seconds() * 1e6 / float64(n)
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
		for _, n := range []int{1, 8, 16, 32, 64, 128, 256} {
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
				var took []time.Duration
				for b.Loop() {
					began := time.Now()
					for _, t := range templates {
						if t.Inputs[0].Index++; path == "single" {
							wallet.Sign(key, t)
						}
					}
					if path != "single" {
						s.SignTemplates(wallet, templates)
					}
					took = append(took, time.Since(began))
				}
				if path != "alarm" && alarm.Cause() != nil {
					b.Fatal(alarm.Cause())
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*n), "µs/signature")
				b.ReportMetric(undisturbed(took, n), "µs/undisturbed")
			})
		}
	}
}

// BenchmarkStages divides the undisturbed cost of a signature in a vector batch of 128.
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
		{"nonce", func() bool { w.load(&s.key, hashes); w.deriveInLanes(n); return w.nonceAgrees(n) }},
		{"point", func() bool { return w.multiplyNonces(n) }},
		{"s", func() bool { return w.finishSignatures(w.sigs[:n]) }},
		{"check", func() bool { return s.verifies(w, w.sigs[:n], hashes) }},
	}
	took := make([][]time.Duration, len(stages))
	for b.Loop() {
		for i, stage := range stages {
			began := time.Now()
			if !stage.run() {
				b.Fatal(stage.name, " failed")
			}
			took[i] = append(took[i], time.Since(began))
		}
	}
	for i, stage := range stages {
		b.ReportMetric(undisturbed(took[i], n), "µs/"+stage.name)
	}
}
