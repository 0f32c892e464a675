// Package verify checks multisig witnesses for the simulated ledger, whose main cost they are.
//
// [Wallet.Verify] has two paths. The plain one is CHECKMULTISIG on libsecp256k1. The fast one
// (batch.go) uses that a wallet's keys never change: with tables of their multiples (table.go), a
// signature takes about 40 point additions. Those run eight at a time where the processor can
// (lanes.go). Elsewhere a batch of them shares its inversions (sum.go).
// The fast path can only accept. Whatever it doesn't, for any reason, the plain path judges.
//
// This is hand-made cryptography on public data, and not constant time. Signers never use it.
package verify

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/bitcoin"
)

const (
	// batchInputs is how many inputs share their inversions. Their points fit the L2 cache.
	batchInputs = 16
	// minWorkerInputs is the least work for which another core is worth waking. Each must also
	// learn for itself who signed.
	minWorkerInputs = 32
)

// Input is one input's witness.
type Input struct {
	Hash       [32]byte
	Signatures []bitcoin.Signature // in script order
	Valid      bool                // set by Verify
}

// Wallet checks the witnesses of one multisig script. It is safe for concurrent use.
type Wallet struct {
	script    []byte
	threshold int
	keys      []bitcoin.PublicKey // in script order

	owner  *Tables
	tables atomic.Pointer[keyTables] // nil until the wallet has earned them
	usage
}

// NewWallet returns the wallet of a witness script. Its tables will count against t's budget.
func (t *Tables) NewWallet(script []byte) (*Wallet, error) {
	m, keys, ok := bitcoin.ParseMultisig(script)
	if !ok {
		return nil, errors.New("the witness script is not a multisig")
	}
	return &Wallet{script: slices.Clone(script), threshold: m, keys: keys, owner: t}, nil
}

// Script returns the witness script.
func (w *Wallet) Script() []byte { return w.script }

// Verify sets Valid in each input as CHECKMULTISIG would, on as many cores as it is worth.
func (w *Wallet) Verify(inputs []Input) {
	w.owner.record(w, len(inputs))
	workers := max(min(len(inputs)/minWorkerInputs, runtime.GOMAXPROCS(0)), 1)
	var wg sync.WaitGroup
	for ; workers > 1; workers-- {
		n := len(inputs) / workers
		part := inputs[:n]
		wg.Go(func() { w.verify(part) })
		inputs = inputs[n:]
	}
	w.verify(inputs)
	wg.Wait()
}

var batches = sync.Pool{New: func() any { return newBatch() }}

// verify takes the first input alone, to learn who signed: its neighbours usually have the same signers.
func (w *Wallet) verify(inputs []Input) {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	for size := 1; len(inputs) > 0; size = batchInputs {
		part := inputs[:min(size, len(inputs))]
		inputs = inputs[len(part):]
		for i := range part {
			part[i].Valid = false
		}
		if tables := w.tables.Load(); tables != nil {
			b.accept(tables, w.threshold, part)
		}
		for i := range part {
			part[i].Valid = part[i].Valid || w.checkMultisig(&part[i])
		}
		if size > 1 {
			runtime.Gosched() // on a busy core, a block that is ready need not wait for the whole call
		}
	}
}

// checkMultisig is the plain path: each signature must fit a later key than the one before it.
func (w *Wallet) checkMultisig(in *Input) bool {
	sigs := in.Signatures
	if len(sigs) != w.threshold {
		return false
	}
	for k := 0; len(sigs) > 0 && len(sigs) <= len(w.keys)-k; k++ {
		if w.keys[k].Verify(&in.Hash, &sigs[0]) {
			sigs = sigs[1:]
		}
	}
	return len(sigs) == 0
}
