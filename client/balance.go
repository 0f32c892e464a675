package client

import (
	"context"
	"net/url"
	"strconv"
	"time"
)

var askBalance = message{path: "balance"}

// Balance returns the treasury's money, as of an epoch that is no older than the call.
func (c *Client) Balance(ctx context.Context) (Balance, error) {
	for {
		epoch, said, err := present(ctx, c, askBalance, func(b Balance) uint64 { return b.Epoch })
		if err != nil {
			return Balance{}, err
		}
		b, n := tally[Balance](said).most()
		if n >= c.charter.WeakQuorum() {
			return b, nil
		}
		// Signers soon forget an epoch's figures, so after a while it takes a later one.
		recent, cancel := context.WithTimeout(ctx, time.Second+4*c.router.patience())
		b, err = agreed[Balance](recent, c, message{path: "balance", query: url.Values{"epoch": {strconv.FormatUint(epoch, 10)}}})
		stale := err != nil && recent.Err() != nil
		cancel()
		if !stale {
			return b, err
		}
	}
}

// position returns the ledger position that the group has reached.
func (c *Client) position(ctx context.Context) (uint64, error) {
	position, _, err := present(ctx, c, askBalance, func(b Balance) uint64 { return b.Position })
	return position, err
}

// present returns a value of a figure that only rises, and each signer's latest answer.
// During the call, one honest signer showed no more than that, and one no less.
func present[T any](ctx context.Context, c *Client, m message, figure func(T) uint64) (value uint64, said map[int]T, err error) {
	said = map[int]T{}
	weakQuorum := c.charter.WeakQuorum()
	seen, found := spans{}, false
	q := asking[T](m)
	q.heard = func(signer int, b T) {
		said[signer] = b
		seen.add(signer, figure(b))
		value, found = seen.middle(weakQuorum)
	}
	q.need = func() int {
		if found {
			return 0
		}
		return max(1, 2*weakQuorum-1-len(seen)) // the middle one of so many always does
	}
	err = consult(ctx, c, q)
	return value, said, err
}

// spans keeps the least and the most that each signer has said of one figure.
type spans map[int]struct{ least, most uint64 }

func (s spans) add(signer int, value uint64) {
	span, again := s[signer]
	if !again {
		span.least = value
	}
	span.least, span.most = min(span.least, value), max(span.most, value)
	s[signer] = span
}

// middle returns a value that a weak quorum has been at or below, and one at or above.
func (s spans) middle(weakQuorum int) (uint64, bool) {
	for _, candidate := range s {
		below, above := 0, 0
		for _, other := range s {
			if other.least <= candidate.least {
				below++
			}
			if other.most >= candidate.least {
				above++
			}
		}
		if min(below, above) >= weakQuorum {
			return candidate.least, true
		}
	}
	return 0, false
}
