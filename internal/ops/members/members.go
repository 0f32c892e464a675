// Package members helps operators to change who holds a group's seats, and the keys of its wallet.
//
// Start with [Propose], which makes the vote from cards, and [CheckStaying], which comes before each approval.
// keys.go makes the cards, and describe.go puts a vote into words.
package members

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/host"
)

// Seat returns the seat of the member with a name.
func Seat(c *charter.Committee, name string) (int, error) {
	seat := slices.IndexFunc(c.Members(), func(m charter.Member) bool { return m.Name == name })
	if seat < 0 {
		return 0, fmt.Errorf("the group has no member named %q now; see 'quorate members show'", name)
	}
	return seat, nil
}

// A Proposal is a change as an operator states it.
type Proposal struct {
	Leaver    string         // the member whose seat gets another identity, if any does
	Cards     []charter.Card // the newcomer's first, if there is a leaver. The others are of members that stay
	NewWallet bool
}

// Propose returns the replacement that a proposal means. It is the same for every operator that has the same cards, in
// any order. If the committee took its seats by that very proposal, it returns the one that has taken effect.
func Propose(c *charter.Committee, asked Proposal) (*charter.Replacement, error) {
	if before := c.Previous(); before != nil && len(asked.Cards) > 0 {
		if p, err := asked.under(before); err == nil && c.CameBy(p) {
			return p, nil
		}
	}
	p, err := asked.under(c)
	if err != nil {
		return nil, err
	}
	for _, card := range p.Cards() {
		if err := checkAge(c, card); err != nil {
			return nil, err
		}
	}
	p.Exposed = errors.Is(c.Check(p), charter.ErrExposed)
	return p, nil
}

func (asked Proposal) under(c *charter.Committee) (_ *charter.Replacement, err error) {
	p := &charter.Replacement{NewWallet: asked.NewWallet}
	for i, card := range asked.Cards {
		if card.Member == nil || card.Consent == nil {
			return nil, errors.New("that card is not for joining a running group, or for a new wallet; make one with 'quorate keygen signer --for' or 'quorate members rekey'")
		}
		seated := charter.SeatCard{Member: *card.Member, Consent: *card.Consent}
		if i == 0 && asked.Leaver != "" {
			if seated.Seat, err = Seat(c, asked.Leaver); err != nil {
				return nil, err
			}
			p.Newcomer = &seated
			continue
		}
		var stays bool
		if seated.Seat, stays = c.Member(card.Member.Identity); !stays {
			return nil, fmt.Errorf("the card of %s has no present member's identity. A newcomer's card comes first, with --replace; a member that has rotated its identity makes its card again", card.Member.Name)
		}
		if slices.ContainsFunc(p.Cards(), func(other charter.SeatCard) bool { return other.Seat == seated.Seat }) {
			return nil, fmt.Errorf("there are two cards for the seat of %s", c.Card(seated.Seat).Name)
		}
		p.Staying = append(p.Staying, seated)
	}
	slices.SortFunc(p.Staying, func(a, b charter.SeatCard) int { return cmp.Compare(a.Seat, b.Seat) })
	return p, nil
}

// checkAge refuses a card that shows old keys of its seat, but not the present one. The seat would hold no wallet.
func checkAge(c *charter.Committee, card charter.SeatCard) error {
	present := c.Wallet().Key(card.Seat)
	ofSeat := func(older charter.OlderKey) bool {
		seat, known := c.SeatOf(older.Key)
		return known && seat == card.Seat
	}
	shown := card.Member.Wallet == present || slices.ContainsFunc(card.Consent.Older, func(older charter.OlderKey) bool { return older.Key == present })
	if shown || !slices.ContainsFunc(card.Consent.Older, ofSeat) {
		return nil
	}
	return fmt.Errorf("the card of %s shows old keys of the seat, and not its key in wallet %d. Its maker must run 'quorate members save', get all the seat's wallet keys, and make it again",
		card.Member.Name, c.Wallet().Number())
}

// stayingHolders returns the members that keep their identities, and can sign for every wallet after a replacement.
func stayingHolders(c *charter.Committee, p *charter.Replacement) []int {
	if next, err := c.After(p); err == nil {
		c = next
	}
	return slices.DeleteFunc(c.Holders(c.Open()), func(seat int) bool { return seat == p.Seat() })
}

// Needs returns how many of the members that stay must be at work, and how many of those must have a key of every wallet.
// If too few stay for payments, all must work, and payments wait for the newcomer as well.
func Needs(c *charter.Committee, p *charter.Replacement) (signers, holders int, newcomer bool) {
	group := c.Charter
	signers, holders = group.Size(), len(stayingHolders(c, p))
	if p.Newcomer != nil {
		signers--
	}
	return min(signers, group.Quorum()), min(holders, group.Threshold), signers < group.Quorum() || holders < group.Threshold
}

// CheckStaying fails unless the members that work, apart from any leaver, are enough to carry on.
func CheckStaying(c *charter.Committee, p *charter.Replacement, working []bool) error {
	var signers, holders int
	var down []string
	holding := stayingHolders(c, p)
	for seat, m := range c.Members() {
		switch {
		case seat == p.Seat():
		case !working[seat]:
			down = append(down, m.Name)
		case slices.Contains(holding, seat):
			holders++
			fallthrough
		default:
			signers++
		}
	}
	needed, neededHolders, _ := Needs(c, p)
	if signers >= needed && holders >= neededHolders {
		return nil
	}
	return fmt.Errorf("this change would stop payments: %d of the members that stay are ready, %d of them with a key of every wallet, and it takes %d and %d. Not ready: %s",
		signers, holders, needed, neededHolders, strings.Join(down, ", "))
}

// Rekeyed returns the seats whose key in the wallet a replacement changes.
func Rekeyed(before, after *charter.Committee) (seats []int) {
	for seat := range before.Charter.Size() {
		if before.Wallet().Key(seat) != after.Wallet().Key(seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// CheckWaiting fails unless a signer waits with the newcomer's identity, where the group will look for it, and reads
// its ledger. It only guards against mistakes: the answer is not signed.
func CheckWaiting(ctx context.Context, t *directory.Treasury, newcomer charter.Member) error {
	at, eras, err := askSigner(ctx, t, newcomer)
	switch {
	case err != nil:
		return err
	case !slices.Contains(eras.Newcomers, hex.EncodeToString(newcomer.Identity)):
		return fmt.Errorf("the signer at %s doesn't have the identity on the card of %s; its operator must name that in keys or next_keys, and send SIGHUP", at, newcomer.Name)
	case eras.NoLedger:
		return fmt.Errorf("the signer of %s can't read its ledger; its log says why", newcomer.Name)
	}
	return nil
}

// CheckLoaded is like [CheckWaiting], for the wallet key on the card of a member that stays.
func CheckLoaded(ctx context.Context, t *directory.Treasury, m charter.Member) error {
	_, eras, err := askSigner(ctx, t, m)
	if err == nil && !slices.Contains(eras.WalletKeys, hex.EncodeToString(m.Wallet[:])) {
		return fmt.Errorf("the signer of %s has not loaded its new wallet key; its operator must put the key's file beside the signer's keys, and send SIGHUP", m.Name)
	}
	return err
}

func askSigner(ctx context.Context, t *directory.Treasury, m charter.Member) (url string, eras wire.Eras, err error) {
	if url = t.Locate(m).API; url == "" {
		return "", eras, fmt.Errorf("neither the card nor the directory has an address for %s", m.Name)
	}
	if eras, err = wire.FetchEras(ctx, host.NewErasClient(), url, t.Charter.Address(), t.Committee().Era()); err != nil {
		err = fmt.Errorf("the signer of %s doesn't answer for this group: %w", m.Name, err)
	}
	return url, eras, err
}
