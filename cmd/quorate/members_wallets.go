package main

import (
	"fmt"

	"quorate/client"
	"quorate/internal/server/api/wire"
)

// walletReport is who can sign for one of the group's wallets, and what lies in it.
type walletReport struct {
	Wallet  int           `json:"wallet"`
	Address string        `json:"address"` // the home of treasury 0
	Holders int           `json:"holders"`
	Exposed int           `json:"exposed"`
	Funds   *wire.Holding `json:"funds"` // nil if too few signers have said
}

func walletsOf(c *client.Committee, reports []healthReport) (wallets []walletReport) {
	for n, w := range c.Wallets() {
		wallets = append(wallets, walletReport{n, w.Address(), len(c.Holders(n)), c.Exposed(n), holdingOf(c, n, reports)})
	}
	return wallets
}

// holdingOf takes the middle one of the signers' figures, which differ while the group works. Honest ones lie on both sides of it.
func holdingOf(c *client.Committee, wallet int, reports []healthReport) *wire.Holding {
	var said []wire.Holding
	for _, r := range reports {
		if r.Ready && wallet < len(r.Wallets) {
			said = append(said, r.Wallets[wallet])
		}
	}
	if len(said) <= 2*c.Charter.Liars() {
		return nil
	}
	return new(middleHolding(said, func(h wire.Holding) wire.Holding { return h }))
}

func printWallets(c *client.Committee, wallets []walletReport) {
	needs := c.Charter.Threshold
	if w := wallets[0]; len(wallets) == 1 {
		fmt.Fprintf(stdout, "%d members can sign for the wallet, and a payment needs %d.\n", w.Holders, needs)
		if w.Exposed > 0 {
			fmt.Fprintf(stdout, "Former operators have had %d of the wallet's keys, and any %d keys can spend the funds.\n", w.Exposed, needs)
		}
		return
	}
	for _, w := range wallets {
		line := fmt.Sprintf("wallet %d, old: %d members can sign", w.Wallet, w.Holders)
		if w.Wallet == len(wallets)-1 {
			line = fmt.Sprintf("wallet %d, present: %d members can sign", w.Wallet, w.Holders)
		}
		if w.Exposed > 0 {
			line += fmt.Sprintf("; former operators have had %d of its keys", w.Exposed)
		}
		if w.Funds != nil {
			line += fmt.Sprintf("; %d satoshis in %d coins", w.Funds.Amount, w.Funds.Coins)
		}
		fmt.Fprintln(stdout, line)
	}
	fmt.Fprintf(stdout, "Any %d keys of a wallet can spend what lies in it, whoever has them.\n", needs)
}
