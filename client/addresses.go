package client

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

// Addresses derives a group's addresses from its charter alone, so that no signer can substitute one.
// It is safe for concurrent use.
type Addresses struct {
	charter *Charter
	deriver *bitcoin.Deriver
}

// NewAddresses returns the addresses of a charter's group.
func NewAddresses(c *Charter) *Addresses { return &Addresses{c, c.Deriver()} }

// Address returns one of a treasury's deposit addresses, which count from 1, or for index 0 its home. The group sees a
// payment to it once the treasury exists, and its policy's addresses is at least the index.
func (a *Addresses) Address(treasury, index uint32) (string, error) {
	switch {
	case treasury >= charter.MaxTreasuries:
		return "", fmt.Errorf("treasury %d is above the limit of %d", treasury, charter.MaxTreasuries-1)
	case index > charter.MaxAddresses:
		return "", fmt.Errorf("index %d is above the limit of %d", index, charter.MaxAddresses)
	case treasury == 0 && index == 0:
		return a.charter.Address(), nil
	case a.deriver == nil:
		return "", fmt.Errorf("a group of more than %d members has only one address", charter.MaxSizeWithAddresses)
	}
	return bitcoin.FormatAddress(a.charter.Network, a.deriver.Script(bitcoin.Place{Treasury: treasury, Index: index})), nil
}
