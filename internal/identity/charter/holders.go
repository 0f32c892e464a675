package charter

import (
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
)

// InWallet reports whether a key is one of those that sign the group's payments.
func (c *Charter) InWallet(key bitcoin.PublicKey) bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool { return m.Wallet == key })
}

// Shortfall warns that some seats have no key of the wallet. It is empty while all have one.
func (c *Committee) Shortfall() string {
	group, holders := c.Charter, len(c.Holders())
	if holders == group.Size() {
		return ""
	}
	return fmt.Sprintf("only %d of the %d members can sign for the wallet, and a payment needs %d; the loss of %d more of those keys would lose the funds",
		holders, group.Size(), group.Threshold, holders-group.Threshold+1)
}
