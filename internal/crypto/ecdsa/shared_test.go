package ecdsa

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	btcecdsa "github.com/btcsuite/btcd/btcec/v2/ecdsa"

	"quorate/internal/base/bitcoin"
)

// Goroutines share signers, and signers share workspaces. btcec is the judge, since it shares no code
// with libsecp256k1 either.
func TestSharedSignersAgreeWithBtcec(t *testing.T) {
	var alarm Alarm
	var signers []*Signer
	for i := range 4 {
		signers = append(signers, NewSigner(randomKey(t, stream(i)), i%2 == 0, &alarm))
	}
	var wg sync.WaitGroup
	for part := range 4 {
		wg.Go(func() {
			source := stream(10 + part)
			for random, done := rand.New(source), 0; done < *signatures/8; {
				s, hashes := signers[random.IntN(len(signers))], randomHashes(source, random.IntN(1+2<<random.IntN(8)))
				key, _ := btcec.PrivKeyFromBytes(s.key[:])
				for i, sig := range s.Sign(hashes) {
					if sig != bitcoin.Signature(btcecdsa.SignCompact(key, hashes[i][:], true)[1:]) {
						t.Errorf("signature %d of %d is not btcec's", i, len(hashes))
						return
					}
				}
				done += len(hashes)
			}
		})
	}
	if wg.Wait(); alarm.Cause() != nil {
		t.Error(alarm.Cause())
	}
}
