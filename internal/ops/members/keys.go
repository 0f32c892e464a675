package members

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/outfile"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/server/config"
)

// LoadWallets returns the wallet keys in a file, and in those that a signer would load beside it.
func LoadWallets(keyFile string, lock *keys.Lock) (all []bitcoin.PrivateKey, _ error) {
	for _, file := range append([]string{keyFile}, config.WalletFiles(keyFile)...) {
		wallets, err := keys.LoadWallets(file, lock)
		if err != nil {
			return nil, err
		}
		all = append(all, wallets...)
	}
	return all, nil
}

// InWallets returns those of some keys that are in any of a group's wallets, once each.
func InWallets(c *charter.Committee, candidates []bitcoin.PrivateKey) (found []bitcoin.PrivateKey) {
	ring := bitcoin.NewKeyring(candidates...)
	for _, w := range c.Wallets() {
		for seat := range c.Charter.Size() {
			if k, has := ring[w.Key(seat)]; has && !slices.Contains(found, k) {
				found = append(found, k)
			}
		}
	}
	return found
}

// NewKeys returns a fresh identity for joining a group, with whichever of some wallet keys are that group's. The key on
// its card is fresh too, so no later wallet has a key that the leaver has seen.
func NewKeys(c *charter.Committee, wallets []bitcoin.PrivateKey) (*keys.Signer, error) {
	k, err := keys.NewSigner()
	if err != nil {
		return nil, err
	}
	k.For, k.Older = c.Charter.Fingerprint(), InWallets(c, wallets)
	carded := func(k bitcoin.PrivateKey) bool {
		_, ok := c.SeatOf(k.Public())
		return ok
	}
	if len(wallets) > 0 && !slices.ContainsFunc(wallets, carded) {
		return nil, fmt.Errorf("it has no key of the wallet %s, or of a later one that the chain of eras has", c.Charter.Address())
	}
	return k, nil
}

// A Rekeying is a member's key for its group's next wallet.
type Rekeying struct {
	Card charter.Card
	File string // for the key, where the member's signer finds it

	key    *keys.Signer
	lock   *keys.Lock
	beside string // the signer's key file
}

// Rekey makes a new wallet key for the member whose keys are in a file, and writes nothing yet. The card is also signed
// by the member's old wallet keys: those in and beside that file, and any among more.
func Rekey(c *charter.Committee, keyFile string, lock *keys.Lock, more []bitcoin.PrivateKey) (*Rekeying, error) {
	own, err := keys.Load(keyFile, lock)
	if err != nil {
		return nil, err
	}
	seat, seated := own.Place(c)
	if !seated {
		return nil, fmt.Errorf("%s has the keys of no present member; see 'quorate members show'", keyFile)
	}
	if c.Wallet().Number() == bitcoin.MaxWallets-1 {
		return nil, fmt.Errorf("the group has had %d wallets, which is the most; new wallet keys need a succession", bitcoin.MaxWallets)
	}
	wallets, err := LoadWallets(keyFile, lock)
	if err != nil {
		return nil, err
	}
	older := slices.DeleteFunc(InWallets(c, append(wallets, more...)), func(k bitcoin.PrivateKey) bool {
		of, _ := c.SeatOf(k.Public())
		return of != seat
	})
	ring, name := bitcoin.NewKeyring(older...), c.Card(seat).Name
	for n, w := range c.Wallets() {
		if _, has := ring[w.Key(seat)]; !has && n >= c.Open() && c.Holds(seat, n) {
			return nil, fmt.Errorf("the key of %s in wallet %d is neither in %s nor beside it, and the card must show it; name its file with --wallet", name, n, keyFile)
		}
	}
	fresh, err := bitcoin.NewPrivateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	card := c.Charter.Consent(name, charter.Hints{}, own.Identity, fresh, older...)
	if text, err := os.ReadFile(keyFile); err == nil && !keys.IsEncrypted(text) { // a throwaway signer has no passphrase
		lock = keys.Plain()
	}
	return &Rekeying{card, config.WalletKeyName(keyFile, fresh.Public()), &keys.Signer{Wallet: fresh, Older: older}, lock, keyFile}, nil
}

// SaveKey writes the key's file. That has the old wallet keys too, so the latest is a whole backup of them.
// It gets the owner and mode of the signer's key, since a signer doesn't start beside a wallet key that it can't read.
func (r *Rekeying) SaveKey() error {
	if err := keys.SaveWallets(r.File, []*keys.Signer{r.key}, r.lock); err != nil {
		return err
	}
	return outfile.ShareWith(r.File, r.beside)
}

// Save writes the key, and only then the card.
func (r *Rekeying) Save(cardFile string) error {
	if err := r.SaveKey(); err != nil {
		return err
	}
	return r.Card.Save(cardFile)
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
	if err := cmp.Or(directory.CheckAddress(at.Peer), directory.CheckURL(at.API)); err != nil {
		return err
	}
	api := directory.HostOf(at.API)
	if api == at.Peer {
		return fmt.Errorf("both are at %s, and each needs a port of its own", api)
	}
	for _, address := range []string{at.Peer, api} {
		if a, err := netip.ParseAddrPort(address); err == nil && a.Addr().IsUnspecified() {
			return fmt.Errorf("nobody can dial %s; give the address at which others reach this host", address)
		}
	}
	return nil
}
