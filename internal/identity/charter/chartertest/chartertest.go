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
	return &keys.Signer{Identity: Key(label), Wallet: g.Keys[member].Wallet, Older: g.Keys[member].Older}
}

// Stranger returns the keys of a newcomer that has a wallet key of its own.
func Stranger(label string) *keys.Signer {
	s, _ := signer(label)
	return s
}

// Replacement returns the content of the vote that gives a seat to the holder of some keys.
func (g *Group) Replacement(member int, name string, s *keys.Signer) *charter.Replacement {
	return &charter.Replacement{Newcomer: new(g.Card(member, name, s))}
}

// Card returns the signed card of some keys, for a seat.
func (g *Group) Card(member int, name string, s *keys.Signer) charter.SeatCard {
	card := s.Consent(g.Charter, name, charter.Hints{})
	return charter.SeatCard{Seat: member, Member: *card.Member, Consent: *card.Consent}
}

// Rekeyed returns a member's keys with a further wallet key, for the group's next wallet.
func (g *Group) Rekeyed(member int) *keys.Signer {
	s := g.Keys[member]
	label := fmt.Sprintf("wallet %d of seat %d", g.Committee.Wallet().Number()+1, member)
	return &keys.Signer{Identity: s.Identity, Wallet: sha256.Sum256([]byte(label)), Older: s.WalletKeys()}
}

// NewWallet returns the content of the vote for a wallet in which some members, in ascending order, have new keys.
func (g *Group) NewWallet(members ...int) *charter.Replacement {
	p := &charter.Replacement{NewWallet: true}
	for _, member := range members {
		p.Staying = append(p.Staying, g.Card(member, g.Committee.Card(member).Name, g.Rekeyed(member)))
	}
	return p
}

// WithNewWallet returns the same group in its committee's next era, after the vote of [Group.NewWallet].
func (g *Group) WithNewWallet(members ...int) *Group {
	t := g.Committee.Link(g.NewWallet(members...))
	t.Era = g.Committee.Era() + 1
	next := g.After(t)
	for _, member := range members {
		next.Keys[member] = g.Rekeyed(member)
	}
	return next
}

// Seating returns the same group after a transition to the holder of some keys. The first members sign it.
func (g *Group) Seating(t charter.Transition, name string, s *keys.Signer) *Group {
	t.Member, t.Oldest = s.Member(name), g.Committee.Link(g.Replacement(t.Seat, name, s)).Oldest
	next := g.After(t)
	next.Keys[t.Seat] = s
	return next
}

// After returns the same group after a transition, which the first members sign. The caller puts any new keys in.
func (g *Group) After(t charter.Transition) *Group {
	next := *g
	next.Keys = slices.Clone(g.Keys)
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
