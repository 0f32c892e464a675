package charter

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// Hints say where a newcomer can be reached, for those whose directory doesn't list it yet. Either may be empty.
// Nothing rests on them, since whoever answers there must show the member's identity.
type Hints struct {
	Peer string // host:port
	API  string // a URL
}

// MaxHint is the longest hint, in bytes.
const MaxHint = 127

func (h Hints) checkHints() error {
	unprintable := func(r rune) bool { return r <= ' ' || r > '~' }
	if max(len(h.Peer), len(h.API)) > MaxHint || strings.ContainsFunc(h.Peer+h.API, unprintable) {
		return fmt.Errorf("an address on a card has up to %d characters of printable ASCII, and no space", MaxHint)
	}
	return nil
}

// Consent is a newcomer's signature on its card for one group, by both of its keys. It shows that the newcomer has
// them, so a card that was mistyped, or made for another group, can't take a seat.
type Consent struct {
	Identity [ed25519.SignatureSize]byte
	Wallet   bitcoin.Signature
}

// Consent returns the signed card with which the holder of two keys may take a seat in the group.
func (c *Charter) Consent(name string, at Hints, identity ed25519.PrivateKey, wallet bitcoin.PrivateKey) Card {
	m := Member{name, identity.Public().(ed25519.PublicKey), wallet.Public(), at}
	text := c.consentText(m)
	return Card{Member: &m, Consent: &Consent{[ed25519.SignatureSize]byte(ed25519.Sign(identity, text)), wallet.SignNote(text)}}
}

func (c *Charter) consentText(m Member) []byte {
	return m.append(append(codec.AppendBytes(nil, "quorate card 1"), c.fingerprint[:]...))
}

// append gives each length one byte.
func (m Member) append(dst []byte) []byte {
	dst = append(append(codec.AppendBytes(dst, m.Name), m.Identity...), m.Wallet[:]...)
	return codec.AppendBytes(codec.AppendBytes(dst, m.Peer), m.API)
}

func readMember(r *codec.Reader) Member {
	m := Member{Name: string(r.Bytes(MaxName)), Identity: make(ed25519.PublicKey, ed25519.PublicKeySize)}
	r.Fill(m.Identity)
	r.Fill(m.Wallet[:])
	m.Hints = Hints{string(r.Bytes(MaxHint)), string(r.Bytes(MaxHint))}
	return m
}

// A Replacement gives one seat to a new identity. It is the content of an [Amend].
//
// The newcomer holds the seat's key of the wallet if its card has that key, as after a willing leaver has handed it
// over. An operator who only rotates its identity keeps its name and its wallet key.
type Replacement struct {
	Seat    int
	Member  Member
	Consent Consent
	// Exposed says that the voters know that former operators, with as many liars as the group tolerates, could
	// then spend from the wallet.
	Exposed bool
}

// replacementFormat is the first byte of an encoded [Replacement]. One that changes wallets needs the next.
const replacementFormat = 1

// Append appends the binary form.
func (p *Replacement) Append(dst []byte) []byte {
	dst = p.Member.append(append(dst, replacementFormat, byte(p.Seat)))
	return codec.AppendBool(append(append(dst, p.Consent.Identity[:]...), p.Consent.Wallet[:]...), p.Exposed)
}

// ReadReplacement reads what [Replacement.Append] wrote. [Committee.Check] judges the content.
func ReadReplacement(r *codec.Reader) *Replacement {
	if format := r.Byte(); format != replacementFormat {
		r.Fail("a replacement in format %d, which this program doesn't know", format)
	}
	p := &Replacement{Seat: r.Int(MaxSize - 1), Member: readMember(r)}
	r.Fill(p.Consent.Identity[:])
	r.Fill(p.Consent.Wallet[:])
	p.Exposed = r.Bool()
	return p
}

// ErrExposed is wrapped by the objection to a [Replacement] that lacks only Exposed.
var ErrExposed = errors.New("the vote must accept that, with --exposed")

// Check says why the committee can't make a replacement. The plan asks before it counts a vote.
func (c *Committee) Check(p *Replacement) error {
	next, err := c.unsigned(Transition{Era: c.Era() + 1, Seat: p.Seat, Member: p.Member})
	if err != nil {
		return err
	}
	group, m := c.Charter, p.Member
	if text := group.consentText(m); !ed25519.Verify(m.Identity, text, p.Consent.Identity[:]) || !m.Wallet.VerifyNote(text, p.Consent.Wallet) {
		return fmt.Errorf("the card of %s is not signed by both of its keys for this charter; it was made for another group, or changed since", m.Name)
	}
	if holders := len(next.Holders()); holders < group.Threshold {
		return fmt.Errorf("only %d members would hold a key of the wallet, and a payment needs %d; %s must get the wallet key of this seat", holders, group.Threshold, m.Name)
	}
	if c.chainSize()+next.began.size(group) > chainRoom {
		return errors.New("the group has changed its members as often as its chain of eras has room for; go on by a succession")
	}
	if exposed := next.Exposed(); !p.Exposed && c.departs(p.Seat, m) && exposed+group.Liars() >= group.Threshold {
		return fmt.Errorf("former operators would have had %d of the wallet's keys, so with %d dishonest members they could spend from it: %w",
			exposed, max(0, group.Threshold-exposed), ErrExposed)
	}
	return nil
}

// checkNewcomer says why a card can't take a seat, whoever has signed it.
func (c *Committee) checkNewcomer(seat int, m Member) error {
	if seat < 0 || seat >= len(c.members) {
		return fmt.Errorf("the charter has no member %d", seat)
	}
	if err := cmp.Or(CheckName(m.Name), checkKey(m.Identity), m.checkHints()); err != nil {
		return err
	}
	if !m.Wallet.Valid() {
		return fmt.Errorf("key %s is not a usable wallet key", m.Wallet)
	}
	for other, present := range c.members {
		if other != seat && present.Name == m.Name {
			return fmt.Errorf("another member is named %q", m.Name)
		}
	}
	for earlier := c; earlier != nil; earlier = earlier.previous {
		for other, used := range earlier.members {
			switch {
			case used.Identity.Equal(m.Identity):
				return fmt.Errorf("the card reuses the identity of %s; an identity takes a seat only once, so make a new one", used.Name)
			case used.Wallet == m.Wallet && other != seat:
				return fmt.Errorf("the card reuses the wallet key of %s, which belongs to another seat", used.Name)
			}
		}
	}
	return nil
}
