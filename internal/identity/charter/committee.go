package charter

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
)

// A Committee is who holds a group's seats in one era: the name and the keys of each member. It never changes.
//
// Whatever checks a member's signature, or asks whether a key is a member's, takes a Committee. A [Charter] can do
// neither, so code that has only the charter can't go on trusting a key that has been replaced.
type Committee struct {
	// Charter has what every era shares, such as the group's fingerprint, size and threshold.
	Charter *Charter
	members []Member
}

// Founding returns the committee with which the group began. It is right only for the first era: take any other
// from the caller. Package test/layout lists the calls.
func (c *Charter) Founding() *Committee { return &Committee{c, c.Members} }

// WithIdentity returns a committee in which one seat has another name and identity. Its wallet key stays.
func (c *Committee) WithIdentity(member int, name string, identity ed25519.PublicKey) (*Committee, error) {
	if member < 0 || member >= len(c.members) {
		return nil, fmt.Errorf("the charter has no member %d", member)
	}
	members := c.Members()
	members[member].Name, members[member].Identity = name, identity
	if err := checkMembers(members); err != nil {
		return nil, err
	}
	return &Committee{c.Charter, members}, nil
}

// Members returns the members' cards, by their index.
func (c *Committee) Members() []Member { return slices.Clone(c.members) }

// Card returns one member's.
func (c *Committee) Card(member int) Member { return c.members[member] }

// Member returns the index of the member with this identity.
func (c *Committee) Member(identity ed25519.PublicKey) (int, bool) {
	i := slices.IndexFunc(c.members, func(m Member) bool { return m.Identity.Equal(identity) })
	return i, i >= 0
}

// Identities returns the members' identity keys.
func (c *Committee) Identities() []ed25519.PublicKey {
	keys := make([]ed25519.PublicKey, len(c.members))
	for i, m := range c.members {
		keys[i] = m.Identity
	}
	return keys
}

// Wallet returns the multisig wallet of the members' wallet keys. Every committee of a group has the founders'.
func (c *Committee) Wallet() *bitcoin.Wallet { return c.Charter.wallet }

// NewVerifier returns a checker of the members' statements, and of the receipts that are made of them.
func (c *Committee) NewVerifier() *receipt.Verifier {
	group := c.Charter
	return &receipt.Verifier{
		Treasury: group.address, Charter: group.fingerprint, Keys: c.Identities(), WeakQuorum: group.WeakQuorum(), Quorum: group.Quorum(),
	}
}
