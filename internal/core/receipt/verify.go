package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"

	"quorate/internal/crypto/edsig"
)

// maxRemembered bounds the statements that a Verifier needn't check again.
const maxRemembered = 256

// ErrUnbound is the error for a receipt that holds in all else, but has the format [Unbound].
var ErrUnbound = errors.New("receipt: the members' keys signed it, but its format doesn't say under which charter")

// Verifier checks one group's receipts. It is safe for concurrent use.
type Verifier struct {
	Treasury   string              // its address
	Charter    Hash                // its fingerprint
	Seating    Seating             // which of its committees has the keys
	Keys       []ed25519.PublicKey // the members' identities, in the charter's order
	WeakQuorum int                 // the fewest members that include an honest one
	Quorum     int

	mu    sync.Mutex
	sound map[Statement]bool
}

// Needs returns how many members must have signed a receipt of the chain.
//
// One honest signature makes either kind of fact true. But a signer attests a payment as soon as it
// has seen the ledger's entry, and only once a quorum has done so is every later read sure to show it.
func (v *Verifier) Needs(c Chain) int {
	if c == Confirmations {
		return v.Quorum
	}
	return v.WeakQuorum
}

// Check returns nil if r proves the facts, which are in the order of its indexes, under v's charter.
// For a receipt of another committee it returns a [*SeatingError].
func (v *Verifier) Check(r *Receipt, facts []Fact) error {
	root, err := r.rebuild(facts, nil)
	if err != nil {
		return err
	}
	if err := v.checkSeating(&r.Certificate); err != nil {
		return err
	}
	needs := v.Needs(r.Chain)
	// An honest signer signs on demand only what the order holds, and then every later read shows it.
	if r.Height == OnDemand {
		needs = v.WeakQuorum
	}
	if err := v.checkCertificate(r.Chain, r.Head(root), &r.Certificate, needs); err != nil {
		return err
	}
	if r.Format != Bound {
		return ErrUnbound
	}
	return v.checkCharter(r.Statements)
}

func (v *Verifier) checkCharter(statements []Statement) error {
	for i := range statements {
		switch s := &statements[i]; {
		case sha256.Sum256([]byte(s.Preimage)) != s.Block:
			return fmt.Errorf("receipt: member %d signed another block", s.Member)
		case !strings.HasPrefix(s.Preimage, string(v.Charter[:])):
			return fmt.Errorf("receipt: member %d signed it under another charter, with the fingerprint %.32x", s.Member, s.Preimage)
		}
	}
	return nil
}

// CheckCertificate returns nil if c shows that enough members had head in their chain.
func (v *Verifier) CheckCertificate(chain Chain, head Head, c *Certificate) error {
	return v.checkCertificate(chain, head, c, v.Needs(chain))
}

func (v *Verifier) checkCertificate(chain Chain, head Head, c *Certificate, needs int) error {
	if len(c.Statements) < needs {
		return fmt.Errorf("receipt: it has %d signatures, and needs %d", len(c.Statements), needs)
	}
	heads := append(make([]Head, 0, 1+len(c.Links)), head)
	for i, digest := range c.Links {
		heads = append(heads, heads[i].Next(digest))
	}
	signed := make([]bool, len(v.Keys))
	for i := range c.Statements {
		s := &c.Statements[i]
		if ahead := s.Heads[chain].Height - head.Height; ahead >= uint64(len(heads)) || heads[ahead] != s.Heads[chain] {
			return fmt.Errorf("receipt: member %d signed something else", s.Member)
		}
		if err := v.CheckStatement(s); err != nil {
			return err
		}
		if signed[s.Member] {
			return fmt.Errorf("receipt: member %d is listed twice", s.Member)
		}
		signed[s.Member] = true
	}
	return nil
}

// CheckStatement checks a statement's signature. Receipts of one round share their statements, so
// it remembers the last few.
func (v *Verifier) CheckStatement(s *Statement) error {
	v.mu.Lock()
	known := v.sound[*s]
	v.mu.Unlock()
	if known {
		return nil
	}
	if s.Member >= len(v.Keys) || !edsig.VerifyMember(v.Keys[s.Member], s.Message(v.Treasury), s.Signature[:]) {
		return fmt.Errorf("receipt: the signature of member %d is false", s.Member)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.sound == nil || len(v.sound) == maxRemembered {
		v.sound = map[Statement]bool{}
	}
	v.sound[*s] = true
	return nil
}
