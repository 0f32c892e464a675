package ecdsa

import (
	"math/rand/v2"
	"slices"

	"quorate/internal/base/bitcoin"
)

// Wallet gives the signature hashes of templates in two ways, as [bitcoin.Wallet] does.
type Wallet interface {
	// SigHashes uses crypto/sha256.
	SigHashes(dst [][32]byte, t *bitcoin.Template) [][32]byte
	// SigHashesOfAll may use this project's own SHA-256.
	SigHashesOfAll(templates []*bitcoin.Template) [][32]byte
}

// SignTemplates returns the signature of each input of each template.
func (s *Signer) SignTemplates(wallet Wallet, templates []*bitcoin.Template) []bitcoin.Signature {
	return s.Sign(checkedHashes(s.alarm, wallet, templates))
}

// checkedHashes returns the signature hash of each input of each template.
//
// All signers and the simulated ledger hash with one kernel, so they would agree on a wrong hash.
// One template of every call is therefore hashed by crypto/sha256 too, and all are after an alarm.
func checkedHashes(alarm *Alarm, wallet Wallet, templates []*bitcoin.Template) [][32]byte {
	if len(templates) > 1 && alarm.Cause() == nil {
		hashes := wallet.SigHashesOfAll(templates)
		sample, first := rand.IntN(len(templates)), 0
		for _, t := range templates[:sample] {
			first += len(t.Inputs)
		}
		if want := wallet.SigHashes(nil, templates[sample]); slices.Equal(hashes[first:][:len(want)], want) {
			return hashes
		}
		alarm.Raise(errHashes)
	}
	var hashes [][32]byte
	for _, t := range templates {
		hashes = wallet.SigHashes(hashes, t)
	}
	return hashes
}
