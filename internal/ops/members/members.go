// Package members helps operators to change who holds a group's seats.
//
// Start with [Propose], which makes the vote from a newcomer's card, and [CheckStaying], which comes before each approval.
// keys.go makes that card.
package members

import (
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

// Propose returns the replacement that gives a leaver's seat to the holder of a card. It is the same for every operator
// that has the card. One that has taken effect is returned too.
func Propose(c *charter.Committee, leaver string, card charter.Card) (*charter.Replacement, error) {
	if card.Member == nil || card.Consent == nil {
		return nil, errors.New("that card is not for joining a running group; the newcomer makes one with 'quorate keygen signer --for'")
	}
	p := &charter.Replacement{Newcomer: &charter.SeatCard{Member: *card.Member, Consent: *card.Consent}}
	if t, ok := c.Began(); ok && t.Member.Identity.Equal(p.Newcomer.Member.Identity) && c.Previous().Card(t.Seat).Name == leaver {
		p.Newcomer.Seat = t.Seat
		return p, nil
	}
	var err error
	if p.Newcomer.Seat, err = Seat(c, leaver); err != nil {
		return nil, err
	}
	p.Exposed = errors.Is(c.Check(p), charter.ErrExposed)
	return p, nil
}

// Seated reports whether a replacement is the last that has taken effect.
func Seated(c *charter.Committee, p *charter.Replacement) bool {
	return c.CameBy(p)
}

// Needs returns how many of the members that stay must be at work, and how many of those must have a key of the wallet.
// If too few stay for payments, all must work, and payments wait for the newcomer as well.
func Needs(c *charter.Committee, p *charter.Replacement) (signers, holders int, newcomer bool) {
	group := c.Charter
	signers, holders = group.Size()-1, len(slices.DeleteFunc(c.Holders(0), func(seat int) bool { return seat == p.Newcomer.Seat }))
	return min(signers, group.Quorum()), min(holders, group.Threshold), signers < group.Quorum() || holders < group.Threshold
}

// CheckStaying fails unless the members that work, apart from the leaver, are enough to carry on.
func CheckStaying(c *charter.Committee, p *charter.Replacement, working []bool) error {
	var signers, holders int
	var down []string
	for seat, m := range c.Members() {
		switch {
		case seat == p.Newcomer.Seat:
		case !working[seat]:
			down = append(down, m.Name)
		case c.Holds(seat, 0):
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
	return fmt.Errorf("this change would stop payments: %d of the members that stay are ready, %d of them with a key of the wallet, and it takes %d and %d. Not ready: %s",
		signers, holders, needed, neededHolders, strings.Join(down, ", "))
}

// CheckWaiting fails unless a signer waits with the newcomer's identity, where the group will look for it. It only
// guards against mistakes: the answer is not signed.
func CheckWaiting(ctx context.Context, t *directory.Treasury, newcomer charter.Member) error {
	at := t.Locate(newcomer).API
	if at == "" {
		return fmt.Errorf("neither the card nor the directory has an address for %s", newcomer.Name)
	}
	eras, err := wire.FetchEras(ctx, host.NewErasClient(), at, t.Charter.Address(), t.Committee().Era())
	if err != nil {
		return fmt.Errorf("the signer of %s doesn't answer for this group: %w", newcomer.Name, err)
	}
	if !slices.Contains(eras.Newcomers, hex.EncodeToString(newcomer.Identity)) {
		return fmt.Errorf("the signer at %s doesn't have the identity on the card of %s; its operator must name that in keys or next_keys, and send SIGHUP", at, newcomer.Name)
	}
	return nil
}

// Describe returns what a replacement does, a line for each fact. The committee may be a later one than it was made for.
func Describe(c *charter.Committee, p *charter.Replacement) []string {
	next := p.Newcomer.Member
	for later := c; later.Previous() != nil; later = later.Previous() {
		if Seated(later, p) {
			c = later.Previous()
		}
	}
	if p.Newcomer.Seat >= c.Charter.Size() {
		return []string{fmt.Sprintf("give seat %d to %s", p.Newcomer.Seat+1, next.Name)}
	}
	leaver := c.Card(p.Newcomer.Seat)
	lines := []string{fmt.Sprintf("give the seat of %s to %s", leaver.Name, next.Name), fmt.Sprintf("new identity %x", []byte(next.Identity))}
	if leaver.Name == next.Name && leaver.Wallet == next.Wallet {
		lines[0] = "rotate the identity of " + next.Name
	}
	if next.Hints != (charter.Hints{}) {
		lines = append(lines, fmt.Sprintf("at %s and %s", next.Peer, next.API))
	}
	if next.Wallet == c.At(0).Card(p.Newcomer.Seat).Wallet {
		lines = append(lines, next.Name+" has the seat's key of the wallet")
	} else {
		lines = append(lines, next.Name+" has no key of the wallet, and will sign no payment")
	}
	if p.Exposed {
		lines = append(lines, "accept that former operators, with as many dishonest members as the group tolerates, could spend all funds")
	}
	return lines
}
