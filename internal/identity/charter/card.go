package charter

import (
	"crypto/ed25519"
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

// Consent is a member's signature on its card for one group, by each of its keys. It shows that the member has
// them, so a card that was mistyped, or made for another group, can't take a seat.
type Consent struct {
	Identity [ed25519.SignatureSize]byte
	Wallet   bitcoin.Signature
	Older    []OlderKey
}

// NotAFounder is the name of a member whose keys were made for a running group. Each later wallet has such a key, so a
// charter with none can't share its address. On Bitcoin nothing else would show that.
type NotAFounder string

func (name NotAFounder) Error() string {
	return fmt.Sprintf("the keys of %s were made for a running group, and can't found another; have each operator make new ones with 'quorate keygen signer'", string(name))
}

// OlderKey is a seat's key in one of the group's wallets, which a member has besides the key on its card.
type OlderKey struct {
	Key       bitcoin.PublicKey
	Signature bitcoin.Signature
}

// Consent returns the signed card with which the holder of some keys may take a seat in the group, or keep its seat
// with other wallet keys. The next wallet that the group makes gets the first of those.
func (c *Charter) Consent(name string, at Hints, identity ed25519.PrivateKey, wallet bitcoin.PrivateKey, older ...bitcoin.PrivateKey) Card {
	m, consent := Member{name, identity.Public().(ed25519.PublicKey), wallet.Public(), at}, Consent{}
	for _, k := range older {
		consent.Older = append(consent.Older, OlderKey{Key: k.Public()})
	}
	text := c.consentText(m, &consent)
	consent.Identity, consent.Wallet = [ed25519.SignatureSize]byte(ed25519.Sign(identity, text)), wallet.SignNote(text)
	for i, k := range older {
		consent.Older[i].Signature = k.SignNote(text)
	}
	return Card{Member: &m, Consent: &consent}
}

func (c *Charter) consentText(m Member, consent *Consent) []byte {
	text := m.append(append(codec.AppendBytes(nil, "quorate card 1"), c.fingerprint[:]...))
	for _, older := range consent.Older {
		text = append(text, older.Key[:]...)
	}
	return text
}

// A SeatCard is a signed card, and the seat that it is for.
type SeatCard struct {
	Seat    int
	Member  Member
	Consent Consent
}

// walletKeys returns all that the card shows.
func (s *SeatCard) walletKeys() []bitcoin.PublicKey {
	keys := []bitcoin.PublicKey{s.Member.Wallet}
	for _, older := range s.Consent.Older {
		keys = append(keys, older.Key)
	}
	return keys
}

// checkConsent needs an identity of the right length.
func (c *Charter) checkConsent(s *SeatCard) error {
	m := s.Member
	text := c.consentText(m, &s.Consent)
	signed := ed25519.Verify(m.Identity, text, s.Consent.Identity[:]) && m.Wallet.VerifyNote(text, s.Consent.Wallet)
	for _, older := range s.Consent.Older {
		signed = signed && older.Key.VerifyNote(text, older.Signature)
	}
	if !signed {
		return fmt.Errorf("the card of %s is not signed by all of its keys for this charter; it was made for another group, or changed since", m.Name)
	}
	return nil
}

func (s *SeatCard) append(dst []byte) []byte {
	dst = s.Member.append(append(dst, byte(s.Seat)))
	dst = codec.AppendInt(append(append(dst, s.Consent.Identity[:]...), s.Consent.Wallet[:]...), len(s.Consent.Older))
	for _, older := range s.Consent.Older {
		dst = append(append(dst, older.Key[:]...), older.Signature[:]...)
	}
	return dst
}

func readSeatCard(r *codec.Reader) SeatCard {
	s := SeatCard{Seat: r.Int(MaxSize - 1), Member: readMember(r)}
	r.Fill(s.Consent.Identity[:])
	r.Fill(s.Consent.Wallet[:])
	for range r.Count(bitcoin.MaxWallets, 1) {
		var older OlderKey
		r.Fill(older.Key[:])
		r.Fill(older.Signature[:])
		s.Consent.Older = append(s.Consent.Older, older)
	}
	return s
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
