package charter

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
)

// A seat *holds* a wallet if its member has shown that it has the seat's key in that wallet, and in every later one. So
// whoever holds the oldest wallet that a transaction spends from can sign all its inputs.

// InWallet reports whether a key is one of those in the founders' wallet.
func (c *Charter) InWallet(key bitcoin.PublicKey) bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Wallet == key })
}

// Wallet returns the present wallet, which takes all change and gives new addresses. It can spend from the earlier ones.
func (c *Committee) Wallet() *bitcoin.Wallet { return c.wallet }

// Wallets returns all that the group has had, by number. The first is the charter's, and the last is the present one.
func (c *Committee) Wallets() []*bitcoin.Wallet {
	wallets := make([]*bitcoin.Wallet, c.wallet.Number()+1)
	for n := range wallets {
		wallets[n] = c.wallet.At(n)
	}
	return wallets
}

// Oldest returns the number of the oldest wallet that a member holds. It is above the present wallet's if it holds none.
func (c *Committee) Oldest(member int) int { return c.oldest[member] }

// Holds reports whether a member can sign for a wallet. One that took over from a lost member can't, until a new wallet has the
// key on its card. It orders, votes and attests like any other.
func (c *Committee) Holds(member int, wallet int) bool {
	return c.oldest[member] <= wallet && wallet <= c.wallet.Number()
}

// HoldsAll reports whether a member can sign for every open wallet.
func (c *Committee) HoldsAll(member int) bool { return c.Holds(member, c.open) }

// Missing returns the open wallets that count on a member's key, though has denies that key.
func (c *Committee) Missing(member int, has func(bitcoin.PublicKey) bool) (wallets []*bitcoin.Wallet) {
	for n := max(c.open, c.oldest[member]); n <= c.wallet.Number(); n++ {
		if w := c.wallet.At(n); !has(w.Key(member)) {
			wallets = append(wallets, w)
		}
	}
	return wallets
}

// Holders returns the members for which [Committee.Holds].
func (c *Committee) Holders(wallet int) (members []int) {
	for member := range c.members {
		if c.Holds(member, wallet) {
			members = append(members, member)
		}
	}
	return members
}

// SeatOf returns the seat to which a wallet key belongs, if any card has had it. Every key of a wallet has been on a card.
func (c *Committee) SeatOf(key bitcoin.PublicKey) (seat int, ok bool) {
	for ; c != nil; c = c.previous {
		if seat := slices.IndexFunc(c.members, func(m Member) bool { return m.Wallet == key }); seat >= 0 {
			return seat, true
		}
	}
	return 0, false
}

// oldestWith returns what [Committee.Oldest] is for a seat whose member has these keys.
func oldestWith(present *bitcoin.Wallet, seat int, keys []bitcoin.PublicKey) int {
	n := present.Number() + 1
	for n > 0 && slices.Contains(keys, present.At(n-1).Key(seat)) {
		n--
	}
	return n
}

// Shortfall warns that some seats have no key of an open wallet. It is empty while all have one.
func (c *Committee) Shortfall() string {
	group, holders := c.Charter, len(c.Holders(c.open)) // no later wallet has fewer
	if holders == group.Size() {
		return ""
	}
	return fmt.Sprintf("only %d of the %d members can sign for %s, and a payment needs %d; the loss of %d more of those keys would lose the funds",
		holders, group.Size(), c.walletName(c.open), group.Threshold, holders-group.Threshold+1)
}

// walletName gives a number only once the group has several.
func (c *Committee) walletName(wallet int) string {
	if c.wallet.Number() == 0 {
		return "the wallet"
	}
	return fmt.Sprintf("wallet %d", wallet)
}
