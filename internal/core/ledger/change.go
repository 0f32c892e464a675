package ledger

import (
	"slices"

	"quorate/internal/base/bitcoin"
)

// A spend's change is its outputs to its treasury's home, in any wallet up to that of its last output.
//
// A template's own change comes last, so that is the wallet which was the latest when it was planned. The plan knew no
// later one, and took a payment to such a home for one that leaves. It must come back as a deposit, even if that wallet
// has begun by the time that it confirms.

// Change tells a spend's change from its deposits, by their places.
type Change struct {
	treasury uint32
	wallet   int
}

// ChangeOf returns the change of a treasury's spend. last is where its last output lies, if that is watched.
func ChangeOf(treasury uint32, last bitcoin.Place, watched bool) Change {
	c := Change{treasury, bitcoin.MaxWallets}
	if watched && c.Has(last) {
		c.wallet = last.Wallet()
	}
	return c
}

// Has reports whether an output at a place is change.
func (c Change) Has(at bitcoin.Place) bool {
	return at.Treasury == c.treasury && at.IsHome() && at.Wallet() <= c.wallet
}

// Homes is the scripts of one treasury's home, by wallet.
type Homes []string

// Has reports whether a script is one of them.
func (h Homes) Has(script []byte) bool { return h.Wallet(script) >= 0 }

// Wallet returns the number of the wallet in which a script is the home, or -1.
func (h Homes) Wallet(script []byte) int {
	return slices.IndexFunc(h, func(home string) bool { return home == string(script) })
}

// Change is [ChangeOf] by scripts. It returns the homes that take the change of a spend with these outputs.
func (h Homes) Change(outputs []bitcoin.Output) Homes {
	if last := len(outputs) - 1; last >= 0 && h.Has(outputs[last].Script) {
		return h[:h.Wallet(outputs[last].Script)+1]
	}
	return h
}
