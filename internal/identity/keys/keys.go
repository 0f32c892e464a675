// Package keys makes, stores and unlocks secret keys.
//
// A key file is PEM inside an age envelope, so the age tool can open it without Quorate. A [Lock]
// says where the secret of the envelope comes from. Files without an envelope are read too: the
// throwaway clusters of dev and bench write them, and so does openssl.
package keys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
)

const (
	signerKind    = "QUORATE SIGNER KEYS"
	signerType    = signerKind + " V1" // the identity's seed, then the wallet key
	newcomerType  = signerKind + " V2" // the same, then the fingerprint of a charter, and any older wallet keys
	requesterType = "PRIVATE KEY"      // PKCS #8
	redacted      = "(secret keys)"
)

// Signer is one operator's secrets. Printing, logging or marshalling it reveals none of them.
type Signer struct {
	Identity ed25519.PrivateKey
	Wallet   bitcoin.PrivateKey // the one on its card
	// Older are its other wallet keys, such as those of the group's earlier wallets.
	Older []bitcoin.PrivateKey
	// For is the fingerprint of the running group that the keys were made to join, and zero in a founder's. It tells a
	// newcomer that waits for its seat from an operator who has named the wrong file.
	For [32]byte
}

// NewSigner makes fresh keys from the system's randomness.
func NewSigner() (*Signer, error) {
	wallet, err := bitcoin.NewPrivateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	_, identity, err := ed25519.GenerateKey(nil)
	return &Signer{Identity: identity, Wallet: wallet}, err
}

// Member returns the public half of the keys, under a name.
func (s *Signer) Member(name string) charter.Member {
	return charter.Member{Name: name, Identity: s.Identity.Public().(ed25519.PublicKey), Wallet: s.Wallet.Public()}
}

// WalletKeys returns the one on its card, and then the older ones.
func (s *Signer) WalletKeys() []bitcoin.PrivateKey {
	return append([]bitcoin.PrivateKey{s.Wallet}, s.Older...)
}

// FirstKey returns its key in the charter's own wallet, which names the group. If it has none, it returns the one on its card.
func (s *Signer) FirstKey(c *charter.Charter) (_ bitcoin.PrivateKey, ok bool) {
	for _, k := range s.WalletKeys() {
		if c.InWallet(k.Public()) {
			return k, true
		}
	}
	return s.Wallet, false
}

// LaterKeys returns those of its wallet keys that are in a committee's wallets after the charter's.
func (s *Signer) LaterKeys(c *charter.Committee) (later []bitcoin.PrivateKey) {
	for _, k := range s.WalletKeys() {
		public := k.Public()
		seat, known := c.SeatOf(public)
		if known && slices.ContainsFunc(c.Wallets()[1:], func(w *bitcoin.Wallet) bool { return w.Key(seat) == public }) {
			later = append(later, k)
		}
	}
	return later
}

// Consent returns the card that all the keys have signed for a running group.
func (s *Signer) Consent(c *charter.Charter, name string, at charter.Hints) charter.Card {
	return c.Consent(name, at, s.Identity, s.Wallet, s.Older...)
}

// Place returns the member of the committee that has this identity. A wallet key that has been on its card counts too:
// an assembler who swapped only those would own the treasury.
func (s *Signer) Place(c *charter.Committee) (member int, ok bool) {
	identity, ring := s.Identity.Public().(ed25519.PublicKey), bitcoin.NewKeyring(s.WalletKeys()...)
	member, ok = c.Member(identity)
	for ; ok && c != nil && c.Card(member).Identity.Equal(identity); c = c.Previous() {
		if _, has := ring[c.Card(member).Wallet]; has {
			return member, true
		}
	}
	return member, false
}

// LastSeat returns the latest committee, up to c, in which the keys have had a place. It is nil if there is none.
func (s *Signer) LastSeat(c *charter.Committee) (_ *charter.Committee, member int) {
	for ; c != nil; c = c.Previous() {
		if member, ok := s.Place(c); ok {
			return c, member
		}
	}
	return nil, 0
}

// Latest returns those of some keys that have had a place last, up to c. It returns the first if none has had one.
func Latest(c *charter.Committee, candidates ...*Signer) *Signer {
	for ; c != nil; c = c.Previous() {
		for _, s := range candidates {
			if _, ok := s.Place(c); ok {
				return s
			}
		}
	}
	return candidates[0]
}

// Format hides the keys from every verb of package fmt.
func (Signer) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, redacted) }

// MarshalText hides the keys from encoders, and so from structured logs.
func (Signer) MarshalText() ([]byte, error) { return []byte(redacted), nil }

// Save writes the keys to a new file. It never replaces one.
func (s *Signer) Save(path string, lock *Lock) error {
	block := &pem.Block{Type: signerType, Bytes: append(s.Identity.Seed(), s.Wallet[:]...)}
	if s.For != [32]byte{} || len(s.Older) > 0 {
		block.Type, block.Bytes = newcomerType, appendWallets(append(block.Bytes, s.For[:]...), s.Older)
	}
	return lock.write(path, block)
}

// Load reads what Save wrote.
func Load(path string, lock *Lock) (*Signer, error) {
	block, err := lock.read(path)
	if err != nil {
		return nil, err
	}
	return decodeSigner(path, block)
}

func decodeSigner(path string, block *pem.Block) (*Signer, error) {
	var s Signer
	size := ed25519.SeedSize + len(s.Wallet)
	switch {
	case !strings.HasPrefix(block.Type, signerKind):
		return nil, fmt.Errorf("%s: holds a %s, not a signer's keys", path, block.Type)
	case block.Type == newcomerType:
		size += len(s.For)
	case block.Type != signerType:
		return nil, fmt.Errorf("%s: the format %q is unknown to this release", path, block.Type)
	}
	older, whole := cutWallets(block.Bytes[min(size, len(block.Bytes)):])
	if !whole || len(block.Bytes) < size || len(older) > 0 && block.Type == signerType || !bitcoin.PrivateKey(block.Bytes[ed25519.SeedSize:]).Valid() {
		return nil, fmt.Errorf("%s: the keys are damaged", path)
	}
	seed, rest := block.Bytes[:ed25519.SeedSize], block.Bytes[ed25519.SeedSize:]
	s.Identity, s.Wallet, s.Older = ed25519.NewKeyFromSeed(seed), bitcoin.PrivateKey(rest), older
	copy(s.For[:], rest[len(s.Wallet):])
	return &s, nil
}

// SaveKey writes one Ed25519 key, such as a requester's, to a new file as PKCS #8.
func SaveKey(path string, key ed25519.PrivateKey, lock *Lock) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return lock.write(path, &pem.Block{Type: requesterType, Bytes: der})
}

// LoadKey reads what SaveKey or "openssl genpkey -algorithm ed25519" wrote. From a signer's
// file it returns the identity.
func LoadKey(path string, lock *Lock) (ed25519.PrivateKey, error) {
	block, err := lock.read(path)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(block.Type, signerKind) {
		s, err := decodeSigner(path, block)
		if err != nil {
			return nil, err
		}
		return s.Identity, nil
	}
	if block.Type != requesterType {
		return nil, fmt.Errorf("%s: holds %s, not a %s", path, block.Type, requesterType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.Join(fmt.Errorf("%s: not an Ed25519 private key", path), err)
	}
	return key, nil
}

// WIF returns the wallet key, unprotected, in the form that other wallets import.
func (s *Signer) WIF(network bitcoin.Network) string {
	const compressed, mainnet, testnets = 0x01, 0x80, 0xef
	version := byte(testnets)
	if network == bitcoin.Mainnet {
		version = mainnet
	}
	return base58.CheckEncode(append(s.Wallet[:], compressed), version)
}
