package charter

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
)

// A Committee is who holds a group's seats, from one era until the next change of members: the name and the keys of
// each, and the wallets that those keys have made. It never changes. It also has the proof of how it came from the founders': see [Transition].
//
// Whatever checks a member's signature, or asks whether a key is a member's, takes a Committee. A [Charter] can do
// neither, so code that has only the charter can't go on trusting a key that has been replaced.
type Committee struct {
	// Charter has what every era shares, such as the group's fingerprint, size and threshold.
	Charter *Charter
	members []Member
	seating receipt.Seating
	wallet  *bitcoin.Wallet
	oldest  []int // by member: see holders.go
	open    int   // see close_wallet.go

	// These are zero for the founders.
	previous *Committee
	began    Transition
}

// Founding returns the committee with which the group began. It is right only until a seat changes: take any other
// from the caller. Package test/layout lists the calls.
func (c *Charter) Founding() *Committee {
	return &Committee{Charter: c, members: c.Members, wallet: c.wallet, oldest: make([]int, c.Size())}
}

// Era returns the era with which the committee took its seats, which is 0 for the founders. The group may have begun
// later eras with the same members.
func (c *Committee) Era() uint64 { return c.seating.Era }

// Seating identifies the committee within its group. Compare that, and not pointers.
func (c *Committee) Seating() receipt.Seating { return c.seating }

// Previous returns the committee before, or nil for the founders.
func (c *Committee) Previous() *Committee { return c.previous }

// At returns the committee that held the seats in an era, as far as c knows.
func (c *Committee) At(era uint64) *Committee {
	for c.Era() > era {
		c = c.previous
	}
	return c
}

// Descends reports whether c is the committee with that seating, or has come from it.
func (c *Committee) Descends(from receipt.Seating) bool { return c.At(from.Era).seating == from }

// Members returns the members' cards, by their index.
func (c *Committee) Members() []Member { return slices.Clone(c.members) }

// Card returns one member's.
func (c *Committee) Card(member int) Member { return c.members[member] }

// Member returns the index of the member with this identity.
func (c *Committee) Member(identity ed25519.PublicKey) (int, bool) {
	i := slices.IndexFunc(c.members, func(m Member) bool { return m.Identity.Equal(identity) })
	return i, i >= 0
}

// Retired reports whether an identity has held a seat, and holds none now.
func (c *Committee) Retired(identity ed25519.PublicKey) bool {
	for ; c.previous != nil; c = c.previous { // an identity takes a seat only once
		if seat := c.began.Seat; seat != NoSeat && bytes.Equal(c.previous.members[seat].Identity, identity) {
			return true
		}
	}
	return false
}

// Identities returns the members' identity keys.
func (c *Committee) Identities() []ed25519.PublicKey {
	keys := make([]ed25519.PublicKey, len(c.members))
	for i, m := range c.members {
		keys[i] = m.Identity
	}
	return keys
}

// NewVerifier returns a checker of the members' statements, and of the receipts that are made of them.
func (c *Committee) NewVerifier() *receipt.Verifier {
	group := c.Charter
	return &receipt.Verifier{
		Treasury: group.address, Charter: group.fingerprint, Seating: c.seating,
		Keys: c.Identities(), WeakQuorum: group.WeakQuorum(), Quorum: group.Quorum(),
	}
}
