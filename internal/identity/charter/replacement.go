package charter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// A Replacement replaces at most one identity, and any wallet keys, or else closes wallets. It is the content of an [Amend].
//
// Each card says which wallets its member holds from then on: those whose keys have signed it. So a newcomer holds what a
// willing leaver has handed over, and a member that stays must sign with its old keys too.
type Replacement struct {
	// Newcomer has a new identity for a seat, or is nil. An operator who only rotates its identity keeps its name.
	Newcomer *SeatCard
	// Staying are the cards of members that keep their identities, by ascending seat.
	Staying []SeatCard
	// NewWallet says that the wallet keys on all members' cards make the group's next wallet.
	NewWallet bool
	// Exposed says that the voters know that former operators, with as many liars as the group tolerates, could
	// then spend from a wallet.
	Exposed bool
	// Closes is the wallets that close, and WriteOff the most that the voters give up in them.
	Closes   Closure
	WriteOff bitcoin.Amount
	// Cleared says that the voters have found that no earlier group sweeps to the wallets that close. Plan 8 demands that of
	// a successor, and no program before it sets it. It is encoded in the place of Exposed, which no closing has.
	Cleared bool
}

// NoSeat stands for the seat that changes its identity, where none does.
const NoSeat = -1

// Seat returns the newcomer's, or [NoSeat].
func (p *Replacement) Seat() int {
	if p.Newcomer == nil {
		return NoSeat
	}
	return p.Newcomer.Seat
}

// Cards returns the newcomer's, if there is one, and then the others.
func (p *Replacement) Cards() []SeatCard {
	if p.Newcomer == nil {
		return p.Staying
	}
	return append([]SeatCard{*p.Newcomer}, p.Staying...)
}

// replacementFormat is the first byte of an encoded [Replacement].
const replacementFormat = 2

// Append appends the binary form.
func (p *Replacement) Append(dst []byte) []byte {
	dst = codec.AppendBool(append(dst, replacementFormat), p.Newcomer != nil)
	dst = codec.AppendInt(dst, len(p.Staying))
	for _, card := range p.Cards() {
		dst = card.append(dst)
	}
	dst = codec.AppendBool(appendWallets(dst, p.NewWallet, p.Closes), p.Exposed || p.Cleared)
	if p.Closes != (Closure{}) {
		dst = codec.AppendUvarint(dst, uint64(p.WriteOff))
	}
	return dst
}

// ReadReplacement reads what [Replacement.Append] wrote. [Committee.Check] judges the content.
func ReadReplacement(r *codec.Reader) *Replacement {
	if format := r.Byte(); format != replacementFormat {
		r.Fail("a replacement in format %d, which this program doesn't know", format)
	}
	p := new(Replacement)
	newcomer, staying := r.Bool(), r.Count(MaxSize, 1)
	if newcomer {
		p.Newcomer = new(readSeatCard(r))
	}
	for range staying {
		p.Staying = append(p.Staying, readSeatCard(r))
	}
	p.NewWallet, p.Closes = readWallets(r)
	p.Exposed = r.Bool()
	if p.Closes != (Closure{}) {
		p.Exposed, p.Cleared, p.WriteOff = false, p.Exposed, bitcoin.Amount(r.Uvarint())
	}
	return p
}

// Check says why the committee can't make a replacement. The plan asks before it counts a vote.
func (c *Committee) Check(p *Replacement) error { return c.check(p, changedIdentity) }

// CheckUnderPlan7 is [Committee.Check] as plan 7 has it, for which a rotation exposes no key, and no closing is Cleared.
func (c *Committee) CheckUnderPlan7(p *Replacement) error {
	read := *p
	read.Exposed, read.Cleared = p.Exposed || p.Cleared, false
	return c.check(&read, changedOperator)
}

func (c *Committee) check(p *Replacement, departed departure) error {
	next, err := c.After(p)
	if err = cmp.Or(err, p.checkClosure()); err != nil {
		return err
	}
	group, open := c.Charter, next.open
	for _, card := range p.Cards() {
		if err := cmp.Or(group.checkConsent(&card), c.checkOlderKeys(&card)); err != nil {
			return err
		}
	}
	if p.Newcomer == nil && !p.NewWallet && open == c.open && slices.Equal(next.oldest, c.oldest) {
		return errors.New("the cards change nothing")
	}
	if holders := len(next.Holders(open)); holders < group.Threshold { // no later wallet has fewer
		return fmt.Errorf("only %d members would hold a key of %s, and a payment needs %d; %s must get the old wallet keys of that seat, and sign the card with them%s",
			holders, next.walletName(open), group.Threshold, next.members[next.loser()].Name, c.orClose())
	}
	if c.chainSize()+next.began.size(group) > chainRoom {
		return errors.New("the group has changed its members as often as its chain of eras has room for; go on by a succession")
	}
	if p.Exposed {
		return nil
	}
	return next.checkExposure(departed)
}

// orClose adds the other way out to an objection about the oldest open wallet, if that can be closed.
func (c *Committee) orClose() string {
	if c.open == c.wallet.Number() {
		return ""
	}
	return fmt.Sprintf(", unless wallet %d is closed first", c.open)
}

// loser returns a seat that held the oldest open wallet in the committee before, and no longer does. There must be one.
func (c *Committee) loser() (seat int) {
	for c.Holds(seat, c.open) || !c.previous.Holds(seat, c.open) {
		seat++
	}
	return seat
}

// After returns who would hold the seats and the wallets after a replacement, whoever has signed its cards. The result has
// no certificate, and its era and seating are made up.
func (c *Committee) After(p *Replacement) (*Committee, error) {
	for _, card := range p.Staying {
		if err := c.checkSeat(card.Seat); err != nil {
			return nil, err
		}
		if m := c.members[card.Seat]; m.Name != card.Member.Name || !m.Identity.Equal(card.Member.Identity) {
			return nil, fmt.Errorf("the card of %.*q lacks the name or the present identity of %s; only one identity can change at a time", MaxName, card.Member.Name, m.Name)
		}
	}
	if p.Newcomer != nil {
		if err := c.checkSeat(p.Newcomer.Seat); err != nil {
			return nil, err
		}
	}
	t := c.Link(p)
	t.Era = c.Era() + 1
	return c.unsigned(t)
}

// Link returns what a [Transition] says of a replacement whose seats exist. The caller adds the era and its state.
func (c *Committee) Link(p *Replacement) Transition {
	t := Transition{Seat: p.Seat(), NewWallet: p.NewWallet, Closes: p.Closes}
	if card := p.Newcomer; card != nil {
		t.Member, t.Oldest = card.Member, oldestWith(c.wallet, card.Seat, card.walletKeys())
	}
	for _, card := range p.Staying {
		t.Keys = append(t.Keys, SeatKey{card.Seat, card.Member.Wallet, oldestWith(c.wallet, card.Seat, card.walletKeys())})
	}
	return t
}

// CameBy reports whether the committee took its seats by a replacement.
func (c *Committee) CameBy(p *Replacement) bool {
	if c.previous == nil {
		return false
	}
	dated := *p
	dated.Closes.From = c.began.Closes.From
	next, err := c.previous.After(&dated)
	return err == nil && slices.Equal(next.began.appendChanges(nil), c.began.appendChanges(nil))
}

func (c *Committee) checkSeat(seat int) error {
	if seat < 0 || seat >= len(c.members) {
		return fmt.Errorf("the charter has no member %d", seat)
	}
	return nil
}

// checkNewcomer says why an identity can't take a seat, whoever has signed its card.
func (c *Committee) checkNewcomer(seat int, m Member) error {
	if err := cmp.Or(c.checkSeat(seat), CheckName(m.Name), checkKey(m.Identity), m.checkHints()); err != nil {
		return err
	}
	for other, present := range c.members {
		if other != seat && present.Name == m.Name {
			return fmt.Errorf("another member is named %q", m.Name)
		}
	}
	for earlier := c; earlier != nil; earlier = earlier.previous {
		if used, ok := earlier.Member(m.Identity); ok {
			return fmt.Errorf("the card reuses the identity of %s; an identity takes a seat only once, so make a new one", earlier.members[used].Name)
		}
	}
	return nil
}

// checkWalletKey says why a key can't be on the card for a seat. It must be new, or the seat's present one: a key that the
// group has once replaced may be in bad hands.
func (c *Committee) checkWalletKey(seat int, key bitcoin.PublicKey) error {
	if !key.Valid() {
		return fmt.Errorf("key %s is not a usable wallet key", key)
	}
	switch other, used := c.SeatOf(key); {
	case !used:
	case other != seat:
		return fmt.Errorf("the card reuses the wallet key of %s, which belongs to another seat", c.members[other].Name)
	case key != c.members[seat].Wallet && key != c.wallet.Key(seat):
		return fmt.Errorf("the card reuses a wallet key that the seat of %s has replaced; make a new one", c.members[seat].Name)
	}
	return nil
}

func (c *Committee) checkOlderKeys(card *SeatCard) error {
	for _, older := range card.Consent.Older {
		if seat, ok := c.SeatOf(older.Key); !ok || seat != card.Seat {
			return fmt.Errorf("the card of %s has the old wallet key %s, which the seat of %s has never had", card.Member.Name, older.Key, c.members[card.Seat].Name)
		}
	}
	return nil
}
