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
		block.Bytes = appendWallets(block.Bytes, s.WalletKeys())
	}
	return lock.write(path, block)
}

// LoadWallets reads what [SaveWallets] wrote. From a signer's file it returns the wallet keys.
func LoadWallets(path string, lock *Lock) ([]bitcoin.PrivateKey, error) {
	block, err := lock.read(path)
	if err != nil {
		return nil, err
	}
	if block.Type != walletsType {
		s, err := decodeSigner(path, block)
		if err != nil {
			return nil, err
		}
		return s.WalletKeys(), nil
	}
	wallets, whole := cutWallets(block.Bytes)
	if !whole {
		return nil, fmt.Errorf("%s: the keys are damaged", path)
	}
	return wallets, nil
}

func appendWallets(dst []byte, wallets []bitcoin.PrivateKey) []byte {
	for _, k := range wallets {
		dst = append(dst, k[:]...)
	}
	return dst
}

func cutWallets(data []byte) (wallets []bitcoin.PrivateKey, whole bool) {
	for key := range slices.Chunk(data, len(bitcoin.PrivateKey{})) {
		if len(key) != len(bitcoin.PrivateKey{}) || !bitcoin.PrivateKey(key).Valid() {
			return nil, false
		}
		wallets = append(wallets, bitcoin.PrivateKey(key))
	}
	return wallets, true
}
