package bitcoin

import (
	"fmt"
	"slices"
)

// A group that changes wallet keys gets a further wallet, with the same treasuries, indexes and markers. The wallets are
// numbered from 0. Each can spend from those before it, and one transaction may mix their coins.

// MaxWallets is how many wallets a group can have.
const MaxWallets = 16

// A [Place.Index], and so a [Coin.Address], has the wallet's number above the index within that wallet. [ChildZero] has all those
// bits set, so in later wallets it has a stand-in, which no policy reaches.
const (
	indexBits      = 27
	laterChildZero = 1<<indexBits - 2
)

// MaxIndex is the highest index, other than [ChildZero], that a [Place] has room for.
const MaxIndex = laterChildZero - 1

// Wallet returns the number of the wallet that the place is in.
func (p Place) Wallet() int {
	if p.Index == ChildZero {
		return 0
	}
	return int(p.Index >> indexBits)
}

// In returns the same place in another wallet.
func (p Place) In(wallet int) Place {
	index := p.Index % (1 << indexBits)
	if index >= laterChildZero {
		if wallet == 0 {
			return Place{p.Treasury, ChildZero}
		}
		index = laterChildZero
	}
	return Place{p.Treasury, uint32(wallet)<<indexBits | index}
}

// IsHome reports whether the place is its treasury's home, in any wallet.
func (p Place) IsHome() bool { return p.Index%(1<<indexBits) == 0 }

// Wallet returns the number of the wallet that the coin lies in.
func (c *Coin) Wallet() int { return Place{Index: c.Address}.Wallet() }

// Wallets returns the numbers of the oldest and the newest wallet that the template spends from.
func (t *Template) Wallets() (oldest, newest int) {
	oldest = MaxWallets - 1
	for i := range t.Inputs {
		wallet := t.Inputs[i].Wallet()
		oldest, newest = min(oldest, wallet), max(newest, wallet)
	}
	return min(oldest, newest), newest
}

// Next returns the group's wallet after w, which has these keys, by member. w must have a [Wallet.Deriver], and not be
// one treasury's: see [Wallet.Of].
func (w *Wallet) Next(keys []PublicKey) (*Wallet, error) {
	if w.Number() == MaxWallets-1 {
		return nil, fmt.Errorf("a group can have only %d wallets", MaxWallets)
	}
	next, err := NewWallet(w.network, w.threshold, keys)
	if err != nil {
		return nil, err
	}
	next.deriver = w.deriver.with(next.threshold, next.sortedKeys())
	next.earlier = append(slices.Clip(w.earlier), w)
	return next, nil
}

// Number returns the wallet's number in its group.
func (w *Wallet) Number() int { return len(w.earlier) }

// At returns the group's wallet with a number up to w's.
func (w *Wallet) At(number int) *Wallet {
	if number == w.Number() {
		return w
	}
	return w.earlier[number]
}

// Key returns a member's key in the wallet.
func (w *Wallet) Key(member int) PublicKey { return w.keys[member] }

// A Keyring is some secret wallet keys, by their public halves.
type Keyring map[PublicKey]PrivateKey

// NewKeyring returns the one with these keys.
func NewKeyring(keys ...PrivateKey) Keyring {
	ring := Keyring{}
	for _, k := range keys {
		ring[k.Public()] = k
	}
	return ring
}

// SignAs is [Wallet.Sign] for a template that may spend from several wallets. It returns nil unless the ring has the
// member's key in each.
func (w *Wallet) SignAs(member int, ring Keyring, t *Template) []Signature {
	hashes := w.SigHashes(nil, t)
	sigs := make([]Signature, len(hashes))
	for i := range hashes {
		k, ok := ring[w.At(t.Inputs[i].Wallet()).keys[member]]
		if !ok {
			return nil
		}
		sigs[i] = k.sign(&hashes[i])
	}
	return sigs
}
