package treasury

import (
	"bytes"
	"slices"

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

// paysHomeIn reports whether some template in flight has no change, and pays its treasury's home in a wallet. In a shared one, any output may.
func (g *group) paysHomeIn(w *bitcoin.Wallet) bool {
	if w == nil {
		return false
	}
	for _, f := range g.flights.unmined(Span{0, g.flights.next}) {
		isHome := func(o bitcoin.Output) bool { return isHomeIn(w, f.Treasury, o.Script) }
		if (f.kind.paysAway() || len(f.payees) == len(f.Outputs)) && slices.ContainsFunc(f.Outputs, isHome) {
			return true
		}
	}
	return false
}
