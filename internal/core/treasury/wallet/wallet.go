// Package wallet is what the plan knows of a set of keys: which scripts are theirs, and what it costs to make
// and spend their coins. A [Wallet] never changes.
package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/pool"
)

const (
	// MaxInputs is the most inputs in a template. About four times as many would fit in a transaction,
	// but signing and checking that one would hold up the payments behind it for too long.
	MaxInputs = 128
	// MergeInputs is how many coins a consolidation merges. Payments queue behind it while it is
	// signed and checked, so it is small.
	MergeInputs = 64
)

// Wallet has the sizes of a transaction's parts, in vbytes. Each is rounded up.
type Wallet struct {
	Input   bitcoin.Amount
	Own     bitcoin.Amount // an output to the wallet
	Frame   bitcoin.Amount // what is left of a transaction without inputs and outputs
	Merging bitcoin.Amount // an input's share of a consolidation's overhead, and of spending its output
	Dust    bitcoin.Amount // not a size: the least amount in an output to the wallet

	DustScale bitcoin.Amount // how many times the default the nodes' dust limit is

	keys    bitcoin.Wallet // a copy, so that it is fetched from memory with the rest
	earlier [][]byte       // the treasury's homes in the wallets before that, by number
}

// Of returns a treasury's part of its group's present wallet: see [bitcoin.Wallet.Of].
func Of(present *bitcoin.Wallet, treasury uint32, addresses bool) *Wallet {
	w := New(present.Of(treasury, addresses))
	for n := range present.Number() {
		w.earlier = append(w.earlier, present.At(n).Of(treasury, addresses).Script())
	}
	return w
}

// New returns the wallet of these keys.
func New(keys *bitcoin.Wallet) *Wallet {
	w := &Wallet{Input: bitcoin.Amount(keys.InputVSize()), Own: OutputSize(len(keys.Script())), Dust: bitcoin.Dust(keys.Script()), DustScale: 1, keys: *keys}
	w.Frame = bitcoin.Amount(keys.VSize(1, nil)) - w.Input
	w.Merging = (w.Frame+w.Own+w.Input)/(MergeInputs-1) + 1
	return w
}

// WithDustScale returns the same wallet under another dust limit.
func (w *Wallet) WithDustScale(scale bitcoin.Amount) *Wallet {
	scaled := *w
	scaled.DustScale = scale
	scaled.Dust = scaled.DustOf(w.Script())
	return &scaled
}

// DustOf returns the least amount in an output to a script.
func (w *Wallet) DustOf(script []byte) bitcoin.Amount { return w.DustScale * bitcoin.Dust(script) }

// Script returns the script that takes change.
func (w *Wallet) Script() []byte { return w.keys.Script() }

// Home returns the script that took change while a wallet was the group's latest.
func (w *Wallet) Home(wallet int) []byte {
	if wallet < len(w.earlier) {
		return w.earlier[wallet]
	}
	return w.Script()
}

// Find returns the number of the wallet in which a script is the home, or -1.
func (w *Wallet) Find(script []byte) int {
	if bytes.Equal(script, w.Script()) {
		return len(w.earlier)
	}
	if len(script) != len(w.Script()) { // as for most payees, which then cost no fetch of the earlier homes
		return -1
	}
	return slices.IndexFunc(w.earlier, func(home []byte) bool { return bytes.Equal(script, home) })
}

// Owns reports whether a script is the home in any wallet, even a closed one.
func (w *Wallet) Owns(script []byte) bool { return w.Find(script) >= 0 }

// OwnedIn is [Wallet.Owns] for the wallets from oldest to latest.
func (w *Wallet) OwnedIn(oldest, latest int, script []byte) bool {
	n := w.Find(script)
	return oldest <= n && n <= latest
}

// Price returns what it costs to spend a coin at a fee rate.
func (w *Wallet) Price(rate bitcoin.Amount) pool.Price {
	return pool.Price{Fee: rate * w.Input, Cost: rate * (w.Input + w.Merging), Dust: w.Dust}
}

// Piece returns what each coin of a fan-out costs: an output now, and an input later.
func (w *Wallet) Piece(rate bitcoin.Amount) bitcoin.Amount { return rate*w.Own + w.Price(rate).Cost }

// Reserve returns the most that paying a request can take from the pool's worth, on top of its amount: the
// fee for all but the inputs, and change that is either given up or has to be spent in its turn.
func (w *Wallet) Reserve(rate bitcoin.Amount) bitcoin.Amount {
	return rate*(w.Frame+OutputSize(bitcoin.MaxScript)+w.Own) + w.Price(rate).MinCoin()
}

// Margin returns what a new request needs on top of its amount: its reserve, and one output's fee for the upkeep
// of coins. So a treasury that has promised all its money can still afford to split coins as it pays.
func (w *Wallet) Margin(rate bitcoin.Amount) bitcoin.Amount { return w.Reserve(rate) + rate*w.Own }

// Check returns why the ledger could reject a template with this fee, which is meant to pay this rate.
func (w *Wallet) Check(t *bitcoin.Template, fee, rate bitcoin.Amount) error {
	var outputs bitcoin.Amount
	for _, o := range t.Outputs {
		if outputs += OutputSize(len(o.Script)); o.Amount < w.DustOf(o.Script) {
			return errors.New("an output is dust")
		}
	}
	switch size := w.keys.VSize(len(t.Inputs), t.Outputs); {
	case TooSmall(len(t.Inputs), outputs) || size > bitcoin.MaxVSize || len(t.Inputs) > MaxInputs:
		return fmt.Errorf("it has %d vbytes and %d inputs", size, len(t.Inputs))
	case fee < rate*bitcoin.Amount(size):
		return fmt.Errorf("its fee is %d for %d vbytes", fee, size)
	}
	return nil
}

// OutputSize is that of an amount, a script's length and the script.
func OutputSize(script int) bitcoin.Amount { return bitcoin.Amount(8 + 1 + script) }

// TooSmall reports whether nodes may not relay a transaction with so many inputs, whose outputs have this size.
func TooSmall(inputs int, outputs bitcoin.Amount) bool {
	const least, frame, input = 65, 4 + 1 + 1 + 4, 32 + 4 + 1 + 4 // bytes, without the witness
	return frame+input*bitcoin.Amount(inputs)+outputs < least
}
