package main

import (
	"fmt"
	"slices"

	"quorate/client"
	"quorate/internal/ops/members"
	"quorate/internal/server/api/wire"
)

// walletReport is who can sign for one of the group's wallets, and what lies in it.
type walletReport struct {
	Wallet  int           `json:"wallet"`
	Address string        `json:"address,omitempty"` // the home of treasury 0, unless it is closed
	Closed  bool          `json:"closed"`
	Holders int           `json:"holders"`
	Exposed int           `json:"exposed"`
	Funds   *wire.Holding `json:"funds"` // nil if too few signers have said

	told bool // some signer has given a figure, as it does only to an operator
}

func walletsOf(c *client.Committee, reports []healthReport) (wallets []walletReport) {
	for n, w := range c.Wallets() {
		report := walletReport{Wallet: n, Closed: n < c.Open(), Holders: countHolders(c, reports, n), Exposed: c.Exposed(n)}
		if !report.Closed {
			report.Address = w.Address()
		}
		report.Funds = middleOf(c, reports, func(r healthReport) *wire.Holding {
			if n >= len(r.Wallets) {
				return nil
			}
			report.told = true
			return &r.Wallets[n]
		})
		wallets = append(wallets, report)
	}
	return wallets
}

// countHolders leaves out the members whose signers say that they lack the wallet's key.
func countHolders(c *client.Committee, reports []healthReport, wallet int) int {
	return len(slices.DeleteFunc(c.Holders(wallet), func(seat int) bool { return slices.Contains(reports[seat].MissingWallets, wallet) }))
}

func writtenOffIn(r healthReport) *wire.Holding { return &r.WrittenOff }
func uncreditedIn(r healthReport) *wire.Holding { return &r.Uncredited }

// middleOf takes the middle one of the signers' figures, which differ while the group works. Honest ones lie on both sides of it.
// With too few answers for that, as in any 6-of-7 group, it takes one that more signers give than can be liars, or else nil.
func middleOf(c *client.Committee, reports []healthReport, figure func(healthReport) *wire.Holding) *wire.Holding {
	var said []wire.Holding
	for _, r := range reports {
		if h := figure(r); r.Ready && h != nil {
			said = append(said, *h)
		}
	}
	if len(said) > 2*c.Charter.Liars() {
		return new(middleHolding(said, func(h wire.Holding) wire.Holding { return h }))
	}
	votes := map[wire.Holding]int{}
	for _, h := range said {
		votes[h]++
		if votes[h] > c.Charter.Liars() {
			return &h
		}
	}
	return nil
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
		if w.Closed {
			fmt.Fprintf(stdout, "wallet %d, closed: deposits to it are not credited, and spends of it are ignored\n", w.Wallet)
			continue
		}
		line := fmt.Sprintf("wallet %d, old: %d members can sign", w.Wallet, w.Holders)
		if w.Wallet == len(wallets)-1 {
			line = fmt.Sprintf("wallet %d, present: %d members can sign", w.Wallet, w.Holders)
		}
		if w.Exposed > 0 {
			line += fmt.Sprintf("; former operators have had %d of its keys", w.Exposed)
		}
		if w.Funds != nil {
			line += fmt.Sprintf("; %d satoshis in %d coins", w.Funds.Amount, w.Funds.Coins)
		} else if w.told {
			line += "; too few signers agree on what lies there"
		}
		fmt.Fprintln(stdout, line)
	}
	fmt.Fprintf(stdout, "Any %d keys of a wallet can spend what lies in it, whoever has them.\n", needs)
}

// closureAwaits returns what more signers say than can be liars, or "".
func closureAwaits(c *client.Committee, reports []healthReport) string {
	said := map[string]int{}
	for _, r := range reports {
		said[r.ClosureAwaits]++
		if r.ClosureAwaits != "" && said[r.ClosureAwaits] > c.Charter.Liars() {
			return r.ClosureAwaits
		}
	}
	return ""
}

func printClosed(c *client.Committee, reports []healthReport) {
	if c.Open() > 0 && (middleOf(c, reports, writtenOffIn) == nil || middleOf(c, reports, uncreditedIn) == nil) {
		fmt.Fprintln(stdout, "Too few signers agree on what was written off, or paid to closed wallets.")
	}
	if h := middleOf(c, reports, writtenOffIn); h != nil && h.Coins > 0 {
		fmt.Fprintf(stdout, "%d satoshis in %d coins have been written off.\n", h.Amount, h.Coins)
	}
	if h := middleOf(c, reports, uncreditedIn); h != nil && h.Coins > 0 {
		fmt.Fprintf(stdout, "%d satoshis in %d coins were paid to closed wallets, and not credited; 'quorate uncredited' lists them.\n", h.Amount, h.Coins)
	}
	if awaits := closureAwaits(c, reports); awaits != "" {
		fmt.Fprintf(stdout, "The wallet that is voted closed is still open: %s.\n", members.Awaited(awaits))
	}
}
