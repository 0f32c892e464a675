package ecdsa

import (
	"slices"
	"testing"

	"quorate/internal/base/bitcoin"
)

// wrongKernel is a wallet whose quick hashes are all wrong.
type wrongKernel struct{ *bitcoin.Wallet }

func (w wrongKernel) SigHashesOfAll(templates []*bitcoin.Template) [][32]byte {
	hashes := w.Wallet.SigHashesOfAll(templates)
	for i := range hashes {
		hashes[i][31] ^= 1
	}
	return hashes
}

func TestAWrongSignatureHashIsNotSigned(t *testing.T) {
	key := randomKey(t, stream(0))
	wallet, templates := benchWallet(t, 20)
	for i, template := range templates {
		template.Inputs = slices.Repeat(template.Inputs, 1+i%3)
	}
	var quiet Alarm
	sound, faulty := NewSigner(key, true, &quiet), NewSigner(key, true, raisedOnce(t, errHashes))
	var want []bitcoin.Signature
	for n, template := range templates {
		want = append(want, wallet.Sign(key, template)...)
		if !slices.Equal(sound.SignTemplates(wallet, templates[:n+1]), want) || quiet.Cause() != nil {
			t.Fatalf("%d templates: wrong signatures, or the alarm: %v", n+1, quiet.Cause())
		}
		if !slices.Equal(faulty.SignTemplates(wrongKernel{wallet}, templates[:n+1]), want) {
			t.Fatalf("%d templates: a wrong hash was signed", n+1)
		}
	}
}
