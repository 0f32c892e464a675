package charter

import "quorate/internal/base/bitcoin"

// Every index that a policy can have leaves room for the number of a wallet.
const _ uint = bitcoin.MaxIndex - MaxAddresses

// ChainCode returns that of the marker in the group's further addresses.
func (c *Charter) ChainCode() [32]byte { return bitcoin.MarkerChainCode(c.Fingerprint()) }

// Deriver returns the deriver of the addresses in the first wallet, or nil if the group has too many members to have more than one.
func (c *Charter) Deriver() *bitcoin.Deriver { return c.wallet.Deriver() }

// Deriver returns the deriver of the addresses in all the group's wallets, or nil: see [Charter.Deriver].
func (c *Committee) Deriver() *bitcoin.Deriver { return c.wallet.Deriver() }
