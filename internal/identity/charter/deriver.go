package charter

import "quorate/internal/base/bitcoin"

// ChainCode returns that of the marker in the group's further addresses.
func (c *Charter) ChainCode() [32]byte { return bitcoin.MarkerChainCode(c.Fingerprint()) }

// Deriver returns the deriver of the group's addresses, or nil if it has too many members to have more than one.
func (c *Charter) Deriver() *bitcoin.Deriver { return c.wallet.Deriver() }

// StandIn returns c with the further addresses of another charter on the same keys, of which only the fingerprint is known.
// It is only for searching the chain.
func (c *Charter) StandIn(fingerprint [32]byte) *Charter {
	other := *c
	other.fingerprint = fingerprint
	other.wallet = c.wallet.WithChainCode(other.ChainCode())
	return &other
}
