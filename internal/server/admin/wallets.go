package admin

import (
	"slices"

	"quorate/internal/core/treasury"
)

// walletStatus is who can sign for one of a group's wallets, and what lies in it.
type walletStatus struct {
	Number           int
	Present, Closed  bool
	Stalled          bool // too few of its holders are at work
	Holders, Exposed int
	Keyless          []string          // the members that can't sign for it
	Funds            *treasury.Holding // nil while the signer has no figure
}

// WalletStalled reports whether payments must do without an open wallet's coins.
func (s status) WalletStalled() bool {
	return s.Ready && slices.ContainsFunc(s.Wallets(), func(w walletStatus) bool { return w.Stalled && (w.Funds == nil || w.Funds.Coins > 0) })
}

// Wallets returns all that the group has had, by number.
func (s status) Wallets() []walletStatus {
	c := s.Signer.Committee()
	wallets := make([]walletStatus, c.Wallet().Number()+1)
	for n := range wallets {
		w := &wallets[n]
		w.Number, w.Present, w.Holders, w.Exposed = n, n == c.Wallet().Number(), len(c.Holders(n)), c.Exposed(n)
		w.Closed = n < c.Open()
		w.Stalled = n < s.Overview.Stalled && !w.Closed
		for seat, m := range c.Members() {
			if !c.Holds(seat, n) && !w.Closed {
				w.Keyless = append(w.Keyless, m.Name)
			}
		}
		if n < len(s.Overview.Wallets) && !s.Overview.Counting { // a signer may have the chain of eras before it has the state
			w.Funds = &s.Overview.Wallets[n]
		}
	}
	return wallets
}
