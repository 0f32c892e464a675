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

// Replacing returns the same group after a newcomer has taken one seat, and its wallet key.
func (g *Group) Replacing(member int, name string) *Group {
	next := *g
	next.Keys = slices.Clone(g.Keys)
	next.Keys[member] = &keys.Signer{Identity: Key(name), Wallet: g.Keys[member].Wallet}
	var err error
	if next.Committee, err = g.Committee.WithIdentity(member, name, next.Keys[member].Member(name).Identity); err != nil {
		panic(err)
	}
	return &next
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
