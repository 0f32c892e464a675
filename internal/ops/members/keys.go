package members

import (
	"cmp"
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

// NewKeys returns a fresh identity for joining a group, with whichever of some wallet keys is that group's. If none is
// given, the newcomer gets one of its own, which signs no payment.
func NewKeys(c *charter.Charter, wallets []bitcoin.PrivateKey) (*keys.Signer, error) {
	k, err := keys.NewSigner()
	if err != nil {
		return nil, err
	}
	k.For = c.Fingerprint()
	for _, wallet := range wallets {
		if c.InWallet(wallet.Public()) {
			k.Wallet = wallet
			return k, nil
		}
	}
	if len(wallets) > 0 {
		return nil, fmt.Errorf("it has no key of the wallet %s", c.Address())
	}
	return k, nil
}

// CheckHints refuses the addresses that no signer or client would follow.
func CheckHints(at charter.Hints) error {
	switch {
	case at == charter.Hints{}:
		return nil
	case max(len(at.Peer), len(at.API)) > charter.MaxHint:
		return fmt.Errorf("an address on a card has at most %d characters; list a longer one in the directory", charter.MaxHint)
	case at.Peer == "" || at.API == "":
		return errors.New("a card has both addresses, or neither")
	}
	return cmp.Or(directory.CheckAddress(at.Peer), directory.CheckURL(at.API))
}
