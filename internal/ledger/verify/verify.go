// Package verify checks multisig witnesses for the simulated ledger.
package verify

import (
	"errors"
	"slices"
	"sync"

	"quorate/internal/bitcoin"
)

// Input is one input's witness.
type Input struct {
	Hash       [32]byte
	Signatures []bitcoin.Signature // in script order
	Valid      bool                // set by Verify
}

// Tables makes wallets.
type Tables struct{}

// NewTables returns an empty set.
func NewTables() *Tables { return &Tables{} }

// Wallet checks the witnesses of one multisig script.
type Wallet struct {
	script    []byte
	threshold int
	keys      []bitcoin.PublicKey
}

// NewWallet returns the wallet of a witness script.
func (t *Tables) NewWallet(script []byte) (*Wallet, error) {
	m, keys, ok := bitcoin.ParseMultisig(script)
	if !ok {
		return nil, errors.New("the witness script is not a multisig")
	}
	return &Wallet{script: slices.Clone(script), threshold: m, keys: keys}, nil
}

// Script returns the witness script.
func (w *Wallet) Script() []byte { return w.script }

// Verify sets Valid in each input, as CHECKMULTISIG would.
func (w *Wallet) Verify(inputs []Input) {
	var wg sync.WaitGroup
	for chunk := range slices.Chunk(inputs, 4) {
		wg.Go(func() {
			for i := range chunk {
				in := &chunk[i]
				sigs := in.Signatures
				for k := 0; len(sigs) > 0 && len(sigs) <= len(w.keys)-k; k++ {
					if w.keys[k].Verify(&in.Hash, &sigs[0]) {
						sigs = sigs[1:]
					}
				}
				in.Valid = len(sigs) == 0 && len(in.Signatures) == w.threshold
			}
		})
	}
	wg.Wait()
}
