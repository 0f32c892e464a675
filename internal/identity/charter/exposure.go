package charter

import (
	"errors"
	"fmt"
)

// Nobody can prove that it has destroyed a key, nor that a seat's new identity belongs to the same operator as the last. So
// each change of an identity *exposes* the wallet keys that the seat has had until then, even if the name stays.

// ErrExposed is wrapped by the objection to a [Replacement] that lacks only Exposed.
var ErrExposed = errors.New("the vote must accept that, with --exposed")

// A departure reports whether a committee began with a change that exposes a seat's keys.
type departure func(*Committee) bool

func changedIdentity(c *Committee) bool { return c.previous != nil && c.began.Seat != NoSeat }

// changedOperator is plan 7's departure. It believes that whoever keeps a seat's name and its key is the same operator.
func changedOperator(c *Committee) bool {
	if !changedIdentity(c) {
		return false
	}
	seat, latest := c.began.Seat, c.previous.wallet.Number()
	return c.previous.members[seat].Name != c.began.Member.Name || c.previous.Holds(seat, latest) && !c.Holds(seat, latest)
}

// Exposed returns how many keys of a wallet the holders of retired identities have had.
func (c *Committee) Exposed(wallet int) int { return c.exposedBy(changedIdentity, wallet) }

func (c *Committee) exposedBy(departed departure, wallet int) int {
	keys, seats := c.wallet.At(wallet), map[int]bool{}
	for ; c.previous != nil; c = c.previous {
		if seat := c.began.Seat; departed(c) {
			if _, known := c.previous.SeatOf(keys.Key(seat)); known {
				seats[seat] = true
			}
		}
	}
	return len(seats)
}

// checkExposure fails if the committee began with a departure, and the exposed keys and the liars' could spend from a wallet.
func (c *Committee) checkExposure(departed departure) error {
	group, exposed := c.Charter, c.exposedBy(departed, c.open) // no later wallet has more
	if !departed(c) || exposed+group.Liars() < group.Threshold {
		return nil
	}
	return fmt.Errorf("former operators would have had %d of the keys of %s, if each new identity counts as another operator, so with %d dishonest members they could spend from it%s: %w",
		exposed, c.walletName(c.open), max(0, group.Threshold-exposed), c.previous.orClose(), ErrExposed)
}
