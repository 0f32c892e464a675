package bitcoin

import "github.com/btcsuite/btcd/btcutil/v2/hdkeychain"

// Child returns the key's child number 0 under a chain code (BIP 32).
func (p PublicKey) Child(chainCode [32]byte) (PublicKey, error) {
	child, err := hdkeychain.NewExtendedKey(nil, p[:], chainCode[:], nil, 0, 0, false).Derive(0)
	if err != nil {
		return PublicKey{}, err
	}
	key, err := child.ECPubKey()
	if err != nil {
		return PublicKey{}, err
	}
	return PublicKey(key.SerializeCompressed()), nil
}

// Child returns the secret of [PublicKey.Child].
func (k PrivateKey) Child(chainCode [32]byte) (PrivateKey, error) {
	child, err := hdkeychain.NewExtendedKey(nil, k[:], chainCode[:], nil, 0, 0, true).Derive(0)
	if err != nil {
		return PrivateKey{}, err
	}
	key, err := child.ECPrivKey()
	if err != nil {
		return PrivateKey{}, err
	}
	return PrivateKey(key.Serialize()), nil
}
