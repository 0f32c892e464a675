// Package chartertest makes groups with fixed keys, for tests and the simulation.
package chartertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// RequesterName is the name of a Group's one requester.
const RequesterName = "exchange"

// Group is a regtest charter with all its secrets.
type Group struct {
	Charter   *charter.Charter
	Committee *charter.Committee // the present one
	Keys      []*keys.Signer     // by member of that
	Requester ed25519.PrivateKey
}

// New returns the same m-of-n group at every call. Each edit may change the charter before it is
// checked. New panics if the result is not valid.
func New(m, n int, edits ...func(*charter.Charter)) *Group {
	g := &Group{Requester: Key(RequesterName)}
	c := charter.Charter{Network: bitcoin.Regtest, Threshold: m}
	c.Policy.Requesters = []charter.Requester{{Name: RequesterName, Key: g.Requester.Public().(ed25519.PublicKey)}}
	for i := range n {
		s, member := signer(fmt.Sprintf("signer%d", i))
		g.Keys, c.Members = append(g.Keys, s), append(c.Members, member)
	}
	for _, edit := range edits {
		edit(&c)
	}
	var err error
	if c.PlanVersion == 0 && c.Policy.MaxFee != 0 {
		c.PlanVersion = 5 // the first that has the setting
	}
	if g.Charter, err = charter.New(c); err != nil {
		panic(err)
	}
	g.Committee = g.Charter.Founding()
	return g
}

// Replacing returns the same group in its committee's next era, after a newcomer has taken one seat, and its wallet key.
func (g *Group) Replacing(member int, name string) *Group {
	return g.Seating(charter.Transition{Era: g.Committee.Era() + 1, Seat: member}, name, g.Heir(member, name))
}

// Heir returns the keys of a newcomer to whom a member has handed its wallet key.
func (g *Group) Heir(member int, label string) *keys.Signer {
	return &keys.Signer{Identity: Key(label), Wallet: g.Keys[member].Wallet}
}

// Stranger returns the keys of a newcomer that has a wallet key of its own.
func Stranger(label string) *keys.Signer {
	s, _ := signer(label)
	return s
}

// Replacement returns the content of the vote that gives a seat to the holder of some keys.
func (g *Group) Replacement(member int, name string, s *keys.Signer) *charter.Replacement {
	card := g.Charter.Consent(name, charter.Hints{}, s.Identity, s.Wallet)
	return &charter.Replacement{Seat: member, Member: *card.Member, Consent: *card.Consent}
}

// Seating returns the same group after a transition to the holder of some keys. The first members sign it.
func (g *Group) Seating(t charter.Transition, name string, s *keys.Signer) *Group {
	t.Member = s.Member(name)
	next := *g
	next.Keys = slices.Clone(g.Keys)
	next.Keys[t.Seat] = s
	var err error
	if next.Committee, err = g.Committee.Next(g.Signed(t)); err != nil {
		panic(err)
	}
	return &next
}

// Signed returns a transition with the signatures of the first members.
func (g *Group) Signed(t charter.Transition) charter.Transition {
	t.Signatures = nil
	for member := range g.Charter.Quorum() {
		signed := ed25519.Sign(g.Keys[member].Identity, g.Committee.Endorsement(member, t).Message(g.Charter.Address()))
		t.Signatures = append(t.Signatures, charter.Signature{Member: member, Bytes: [ed25519.SignatureSize]byte(signed)})
	}
	return t
}

// derived holds each signer by name. Some tests make thousands of groups, and public keys are most of the cost.
var derived sync.Map

// signer returns copies, which the caller may change.
func signer(name string) (*keys.Signer, charter.Member) {
	type pair struct {
		secret keys.Signer
		public charter.Member
	}
	known, ok := derived.Load(name)
	if !ok {
		s := keys.Signer{Identity: Key(name), Wallet: sha256.Sum256([]byte("wallet " + name))}
		known, _ = derived.LoadOrStore(name, pair{s, s.Member(name)})
	}
	p := known.(pair)
	p.secret.Identity, p.public.Identity = slices.Clone(p.secret.Identity), slices.Clone(p.public.Identity)
	return &p.secret, p.public
}

// Key returns the Ed25519 key that belongs to a label.
func Key(label string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(label))
	return ed25519.NewKeyFromSeed(seed[:])
}
