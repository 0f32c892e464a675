package signer

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/notary"
	"quorate/internal/core/replica"
	"quorate/internal/crypto/ecdsa"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/server/peer"
)

// ErasFile is the chain of eras in a data folder. The disk has the chain too, but only up to its own era: a signer
// without a seat has nothing else to remember that by.
const ErasFile = "charter.eras"

// A tenure is the signer's seat in one committee, with all that believes that committee's keys. It may span many lives.
//
// Invariant: a message reaches a replica only through the links and the parser of the replica's own committee. So nothing
// that a leaver has sent is taken for its successor's.
type tenure struct {
	committee *charter.Committee
	self      int
	secrets   *keys.Signer
	backup    Backup
	parser    atomic.Pointer[replica.Parser] // for the folder's era

	// [Signer.connect] sets these, before the tenure's first life runs.
	links      *peer.Group
	notary     *notary.Notary
	stopNotary func()
}

// membership is what the signer knows of the group's members, and what it has to take a seat with.
type membership struct {
	known   atomic.Pointer[charter.Committee] // the latest; it only moves on
	wallets *ecdsa.Ring                       // all the wallet keys in ring
	ended   atomic.Bool                       // see [Signer.EraEnded]

	mu        sync.Mutex // also keeps new endpoints from passing links that are being made
	ring      []*keys.Signer
	endpoints Endpoints
}

// Endpoints returns the peer addresses of a committee's members. One that is not known is empty.
type Endpoints func(*charter.Committee) []string

// Committee returns the latest members that the signer knows of. It may have yet to begin their era, or have no seat in it.
func (s *Signer) Committee() *charter.Committee { return s.members.known.Load() }

// EraEnded reports whether the signer's era has ended. The members may then have changed without its knowing, since others
// can hold the certificate back. It turns false only after [Signer.Committee] has moved on, so ask it first.
func (s *Signer) EraEnded() bool { return s.members.ended.Load() }

// Learn takes a chain of eras from anywhere, and acts on it if it leads to later members. It fails on a false one.
func (s *Signer) Learn(chain []byte) error {
	for {
		known := s.Committee()
		later, err := known.Follow(chain)
		if err != nil || later == known {
			return err
		}
		if s.members.known.CompareAndSwap(known, later) {
			s.inbox.poke()
			return nil
		}
	}
}

// AddKeys gives the signer further wallet keys, or another identity, with which it goes on once the group has given that a seat.
func (s *Signer) AddKeys(k *keys.Signer) {
	s.members.wallets.Add(k.WalletKeys()...)
	s.members.mu.Lock()
	defer s.members.mu.Unlock()
	same := func(had *keys.Signer) bool {
		return had.Identity.Equal(k.Identity) && slices.Equal(had.WalletKeys(), k.WalletKeys())
	}
	if !slices.ContainsFunc(s.members.ring, same) {
		s.members.ring = append(s.members.ring, k)
		s.inbox.poke()
	}
}

// WalletKeys returns the public halves of those that the signer has loaded, in no order.
func (s *Signer) WalletKeys() []bitcoin.PublicKey { return s.members.wallets.Keys() }

// Newcomers returns those of the signer's identities that have yet to get a seat.
func (s *Signer) Newcomers() (identities []ed25519.PublicKey) {
	for _, k := range s.ring() {
		if last, _ := k.LastSeat(s.Committee()); last == nil {
			identities = append(identities, k.Identity.Public().(ed25519.PublicKey))
		}
	}
	return identities
}

func (s *Signer) ring() []*keys.Signer {
	s.members.mu.Lock()
	defer s.members.mu.Unlock()
	return slices.Clip(s.members.ring)
}

// SetEndpoints replaces the members' peer addresses.
func (s *Signer) SetEndpoints(endpoints Endpoints) {
	s.members.mu.Lock()
	defer s.members.mu.Unlock()
	s.members.endpoints = endpoints
	if t := s.present.Load(); t != nil {
		t.links.SetEndpoints(endpoints(t.committee))
	}
}

// Adrift reports whether the members may have changed without the signer's hearing of it: it has no seat, is not ready, or
// hears too few peers for a quorum. Its links may not tell it then, so its owner should look for a chain to [Signer.Learn].
func (s *Signer) Adrift() bool {
	t := s.present.Load()
	return t == nil || s.unready.Load() || s.Charter().Size()-t.unheard().Without(t.self).Len() < s.Charter().Quorum()
}

// seated reports whether any of the signer's keys have a place in a committee.
func (s *Signer) seated(c *charter.Committee) bool {
	_, ok := keys.Latest(c, s.ring()...).Place(c)
	return ok
}

// tenureIn returns the present tenure if it is in that committee, or else a new one. It is nil if the signer has no seat there.
func (s *Signer) tenureIn(c *charter.Committee) *tenure {
	present := s.present.Load()
	if present != nil && present.committee.Seating() == c.Seating() {
		return present
	}
	k := keys.Latest(c, s.ring()...)
	self, ok := k.Place(c)
	if !ok {
		return nil
	}
	t := &tenure{committee: c, self: self, secrets: k}
	t.parser.Store(replica.NewParser(c))
	if s.cfg.Backup != nil {
		t.backup = s.cfg.Backup(c, self)
	}
	return t
}

// connect makes a tenure the present one, and ends the one before. Nil leaves the signer without links.
func (s *Signer) connect(t *tenure) error {
	before := s.present.Load()
	if t == before {
		return nil
	}
	if before != nil {
		before.stopNotary()
	}
	s.members.mu.Lock()
	defer s.members.mu.Unlock()
	s.present.Store(nil)
	if t == nil {
		before.links.Leave()
		return nil
	}
	join := s.cfg.Network.Join
	if before != nil {
		join = before.links.Rejoin
	}
	t.notary = notary.New(t.committee.NewVerifier(), t.self, t.secrets.Identity, notaryHost{s, t})
	links, err := join(t.committee, t.secrets.Identity, s.members.endpoints(t.committee), handler{s, t})
	if err != nil {
		return err
	}
	t.links = links
	t.stopNotary = t.notary.Start()
	s.vouch(t)
	s.present.Store(t)
	return nil
}

// recallEras reads the folder's [ErasFile]. One that is damaged costs only a poll.
func (s *Signer) recallEras() error {
	later, err := s.Committee().FollowFile(filepath.Join(s.cfg.Dir, ErasFile))
	switch {
	case errors.Is(err, charter.ErrFork):
		return err
	case err == nil:
		s.members.known.Store(later)
	case !errors.Is(err, fs.ErrNotExist):
		s.cfg.Log.Warn("passing over the data folder's chain of eras; delete it, and the signer writes it again", "error", err)
	}
	return nil
}

// keepEras writes the folder's [ErasFile].
func (s *Signer) keepEras() {
	known := s.Committee()
	if known.Era() == s.keptEra {
		return
	}
	err := os.MkdirAll(s.cfg.Dir, 0o700)
	if err == nil {
		err = known.SaveChain(filepath.Join(s.cfg.Dir, ErasFile))
	}
	if err != nil {
		s.cfg.Log.Warn("the chain of eras was not stored", "error", err)
		return
	}
	s.keptEra = known.Era()
}
