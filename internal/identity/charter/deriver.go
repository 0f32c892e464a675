package charter

import "quorate/internal/base/bitcoin"

// ChainCode returns that of the marker in the group's further addresses.
func (c *Charter) ChainCode() [32]byte { return bitcoin.MarkerChainCode(c.Fingerprint()) }

// Deriver returns the deriver of the group's addresses, or nil if it has too many members to have more than one.
func (c *Charter) Deriver() *bitcoin.Deriver { return c.wallet.Deriver() }
