package group

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
)

// An era can begin with one seat changed, or with a new wallet. Its certificate is then a [charter.Transition], which says all that [Begin]
// needs. Every later era carries the whole chain of those, so a member that has missed any number checks them link by link.
//
// Invariant: a member never moves to an era whose committee doesn't descend from its own.

// FirstEra returns the era with which a committee took its seats.
func FirstEra(c *charter.Committee) Era {
	t, ok := c.Began()
	if !ok {
		return Era{}
	}
	e := Era{Number: t.Era, Previous: t.Previous, Base: t.Base, State: checkpoint.Summary(t.State), Chain: c.Chain()}
	for _, signature := range t.Signatures {
		s := c.Previous().Endorsement(signature.Member, t)
		s.Signature = signature.Bytes
		e.Certificate.Statements = append(e.Certificate.Statements, *s)
	}
	return e
}

// transition returns the link, without signatures, by which e would begin with keys changed.
func (e *Era) transition(before *charter.Committee, p *charter.Replacement) charter.Transition {
	t := before.Link(p)
	t.Era, t.Previous, t.Base, t.State = e.Number, e.Previous, e.Base, charter.State(e.State)
	return t
}

// replacementAtEnd returns the one with which the era of an ended state gives way to the next, or nil.
func replacementAtEnd(pages store.Reader) (p *charter.Replacement, err error) {
	stored, err := pages.Get(keyEnded)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(stored)
	if r.Uvarint(); r.Len() > 0 {
		p = charter.ReadReplacement(r)
	}
	return p, corrupt("the era's end", r.Close())
}

// canWelcome reports whether the member will be an intact peer for any newcomer of the era that it proposes. One whose
// disk was emptied must first recover while the leaver is there, or it and the newcomer might each need the other.
func (m *Member) canWelcome() bool {
	integrity := m.recovery.integrity
	if g := m.recovery.gaps; g != nil { // they end with the era's logs
		integrity = g.integrity
	}
	return m.ending.replaces == nil || m.ending.replaces.Newcomer == nil || integrity == Intact
}

// sign returns the member's endorsement of the era that it proposes.
func (n *ending) sign() *receipt.Statement {
	if n.replaces == nil {
		return n.parser.Verifier.Sign(n.self, n.cfg.Identity, receipt.Heads{receipt.Outcomes: n.parser.firstHead(n.proposed)})
	}
	s := n.parser.Committee.Endorsement(n.self, n.proposed.transition(n.parser.Committee, n.replaces))
	copy(s.Signature[:], ed25519.Sign(n.cfg.Identity, s.Message(n.parser.Group.Treasury)))
	return s
}

// certify returns the proposed era, once a quorum of members has endorsed it.
func (n *ending) certify(members order.Set) Era {
	e := *n.proposed
	for member := range members.All() {
		e.Certificate.Statements = append(e.Certificate.Statements, *n.endorsements[member])
	}
	if n.replaces == nil {
		return e
	}
	t := e.transition(n.parser.Committee, n.replaces)
	for _, s := range e.Certificate.Statements[:n.parser.Group.Quorum] {
		t.Signatures = append(t.Signatures, charter.Signature{Member: s.Member, Bytes: s.Signature})
	}
	next, err := n.parser.Committee.Next(t)
	invariant.Assert(err == nil, "a replacement that the plan has checked, and a quorum has signed, makes a committee")
	return FirstEra(next)
}

// Committee returns who holds the seats in the era. known is any committee of the group, earlier or later. It fails
// if the era's chain is false, or contradicts the known one.
func (e *Era) Committee(known *charter.Committee) (*charter.Committee, error) {
	last, err := known, error(nil)
	if e.Chain != nil {
		last, err = known.Follow(e.Chain)
	}
	if err != nil {
		return nil, err
	}
	c := last.At(e.Number)
	if len(chainOf(c)) != len(e.Chain) { // one begins with the other
		return nil, fmt.Errorf("%w: era %d lacks the members since era %d", charter.ErrFork, e.Number, last.Era())
	}
	return c, nil
}

// Keeps reports whether a checked era has a committee's members, or those of an earlier one.
func (e *Era) Keeps(c *charter.Committee) bool { return len(e.Chain) <= len(chainOf(c)) }

// chainOf returns the [Era.Chain] of a committee's eras.
func chainOf(c *charter.Committee) []byte {
	if c.Era() == 0 {
		return nil
	}
	return c.Chain()
}

// CommitteeOf is [Era.Committee] for the value of a disk's [store.Era].
func CommitteeOf(fact []byte, known *charter.Committee) (*charter.Committee, error) {
	e, err := DecodeEra(fact)
	if err != nil {
		return nil, err
	}
	return e.Committee(known)
}

// checkEra returns the era as its member keeps it, if a quorum of the era before has signed it.
func (p *Parser) checkEra(e Era) (Era, error) {
	c, err := e.Committee(p.Committee)
	if err != nil {
		return e, err
	}
	if e.Number > 0 && e.Number == c.Era() {
		return FirstEra(c), nil
	}
	e.Chain = chainOf(c) // the sender's signatures on the links that the parser knows are unchecked, and the era will be stored
	if signed := len(e.Certificate.Statements); e.Number == 0 || signed < p.Group.Quorum {
		return e, fmt.Errorf("era %d has %d signatures, and needs %d", e.Number, signed, p.Group.Quorum)
	}
	// Most keys serve in several committees. Without this, a liar could pass the era on with the last link cut off.
	v := c.NewVerifier()
	for _, s := range e.Certificate.Statements {
		if s.Block != v.Alone(s.Member, s.Heads).Block {
			return e, fmt.Errorf("member %d signed era %d in another committee", s.Member, e.Number)
		}
	}
	return e, v.CheckCertificate(receipt.Outcomes, p.firstHead(&e), &e.Certificate)
}

// isFirstProof reports whether a proof is the very one that the parser's era began with. The members of the era
// before have signed that, so the era's own keys may not bear it out.
func (p *Parser) isFirstProof(proof []byte) bool {
	return p.Era.Number > 0 && bytes.Equal(proof, p.Era.firstProof().Append(nil))
}

// Learn takes a committee that the owner has from elsewhere than the peers, whose keys may have changed. If it has
// come from the member's own, [Member.NextEra] returns an era that has it.
func (m *Member) Learn(c *charter.Committee) {
	own := m.parser.Committee.Seating()
	if c.Era() <= m.parser.Era.Number || !c.Descends(own) {
		return
	}
	if next := m.ending.certified; next != nil && next.Number >= c.Era() {
		if _, err := next.Committee(c); err == nil {
			return
		}
	}
	m.ending.certified = new(FirstEra(c))
}

// Join is [Begin] for an identity that held no seat in its disk's era, and so has promised nothing there: a newcomer
// with an empty disk, or an operator's new identity on the old one's disk. That era must be earlier than the committee.
func Join(disk store.Disk, c *charter.Committee) error {
	e, err := DecodeEra(disk.Facts.Get(store.Era))
	if err == nil {
		_, err = e.Committee(c)
	}
	if err == nil && e.Number >= c.Era() {
		err = fmt.Errorf("the disk is in era %d already", e.Number)
	}
	if err != nil {
		return err
	}
	return Begin(disk, FirstEra(c), 0)
}
