package treasury

import (
	"bytes"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/wallet"
	"quorate/internal/identity/charter"
)

// Cards are public, so a request can pay its treasury's home in a wallet that has yet to begin. The plan counts that as gone, and
// needs it back as a deposit. But if the template has no change, a ledger that knows the wallet by then takes the output for change:
// see [ledger.Change]. So no such template is in flight when a wallet begins. The era waits for any that is, and its last epoch plans none.

// comingWallet returns the wallet that a replacement would begin, or nil. On Bitcoin it is always nil, since every payment has change.
func (g *group) comingWallet(p *charter.Replacement) *bitcoin.Wallet {
	if p == nil || !p.NewWallet || g.flights.onBitcoin() {
		return nil
	}
	return g.committeeAfter(p).Wallet()
}

func isHomeIn(w *bitcoin.Wallet, treasury uint32, script []byte) bool {
	return w != nil && len(script) == len(w.Script()) && bytes.Equal(script, wallet.Of(w, treasury, false).Script())
}

// endsAtHomeIn reports whether the last output of some template in flight pays a request at its treasury's home in a wallet.
func (g *group) endsAtHomeIn(w *bitcoin.Wallet) bool {
	if w == nil {
		return false
	}
	for _, f := range g.flights.unmined(Span{0, g.flights.next}) {
		if len(f.payees) == len(f.Outputs) && isHomeIn(w, f.Treasury, f.Outputs[len(f.Outputs)-1].Script) {
			return true
		}
	}
	return false
}
