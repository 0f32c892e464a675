package keys

import (
	"encoding/pem"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
)

// walletsType is a file of wallet keys without an identity, which a leaver hands to its successor.
const walletsType = "QUORATE WALLET KEYS V1"

// SaveWallets writes the wallet keys of some signers to a new file, and leaves their identities out.
func SaveWallets(path string, signers []*Signer, lock *Lock) error {
	block := &pem.Block{Type: walletsType}
	for _, s := range signers {
		block.Bytes = append(block.Bytes, s.Wallet[:]...)
	}
	return lock.write(path, block)
}

// LoadWallets reads what [SaveWallets] wrote. From a signer's file it returns the wallet key.
func LoadWallets(path string, lock *Lock) (wallets []bitcoin.PrivateKey, _ error) {
	block, err := lock.read(path)
	if err != nil {
		return nil, err
	}
	if block.Type != walletsType {
		s, err := decodeSigner(path, block)
		if err != nil {
			return nil, err
		}
		return []bitcoin.PrivateKey{s.Wallet}, nil
	}
	for key := range slices.Chunk(block.Bytes, len(bitcoin.PrivateKey{})) {
		if len(key) != len(bitcoin.PrivateKey{}) || !bitcoin.PrivateKey(key).Valid() {
			return nil, fmt.Errorf("%s: the keys are damaged", path)
		}
		wallets = append(wallets, bitcoin.PrivateKey(key))
	}
	return wallets, nil
}
