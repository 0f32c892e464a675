package charter

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// Two groups with one address spend each other's coins: each halts on the other's first payment, and two
// closed ones sweep the funds to each other until fees have taken them. So a charter never lists the wallet
// key of a card. It lists that key's child under the charter's own chain code, and cards can be used again.

// firstDerivingPlan is the version of the plan that charters have named ever since they derive their keys.
const firstDerivingPlan = 5

// ChainCode returns the BIP 32 chain code that leads from the cards' wallet keys to the charter's. It is a hash of
// the charter without those keys.
//
// It also leaves out what is settled only after money has gone to the address: the opening coins, and the
// handover's length and digest, which a second salvage changes. It does cover the predecessor's address, so
// no successor can have an ancestor's.
func (c *Charter) ChainCode() [32]byte {
	terms := *c
	terms.Opening, terms.Predecessor = Opening{}, Predecessor{Address: c.Predecessor.Address}
	terms.Members = slices.Clone(c.Members)
	for i := range terms.Members {
		terms.Members[i].Wallet = bitcoin.PublicKey{}
	}
	return sha256.Sum256(append(codec.AppendBytes(nil, "quorate chain code 1"), terms.canonical()...))
}

// MayShareAddress reports whether the charter is so old that it lists the cards' own wallet keys.
func (c *Charter) MayShareAddress() bool { return c.PlanVersion < firstDerivingPlan }

// withDerivedKeys replaces the cards' wallet keys by their children.
func (c *Charter) withDerivedKeys() (_ *Charter, err error) {
	derived, code := *c, c.ChainCode()
	derived.Members = slices.Clone(c.Members)
	for i, m := range c.Members {
		if derived.Members[i].Wallet, err = m.Wallet.Child(code); err != nil {
			return nil, fmt.Errorf("the wallet key of %s: %w", m.Name, err)
		}
	}
	return New(derived)
}
