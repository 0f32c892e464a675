package client

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"time"
)

var askBalance = message{path: "balance"}

// Balance returns the treasury's money, as of an epoch that is no older than the call.
func (c *Client) Balance(ctx context.Context) (Balance, error) {
	if c.treasury == All {
		return c.progress(ctx)
	}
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
		b, err = agreed[Balance](recent, c, message{path: "balance", query: url.Values{"epoch": {strconv.FormatUint(epoch[0], 10)}}})
		stale := err != nil && recent.Err() != nil
		cancel()
		if !stale {
			return b, err
		}
	}
}

// progress is the balance of all treasuries. Signers keep none for past epochs, and it needs none: its figures only rise.
func (c *Client) progress(ctx context.Context) (Balance, error) {
	at, _, err := present(ctx, c, askBalance, func(b Balance) uint64 { return b.Epoch }, func(b Balance) uint64 { return b.Position },
		func(b Balance) uint64 { return b.Height }, func(b Balance) uint64 { return b.Cursor })
	return Balance{Epoch: at[0], Position: at[1], Height: at[2], Cursor: at[3]}, err
}

// position returns the ledger position that the group has reached.
func (c *Client) position(ctx context.Context) (uint64, error) {
	position, _, err := present(ctx, c, askBalance, func(b Balance) uint64 { return b.Position })
	return position[0], err
}

// present returns a value for each of some figures that only rise, and each signer's latest answer.
// During the call, one honest signer showed no more than that value, and one no less.
func present[T any](ctx context.Context, c *Client, m message, figures ...func(T) uint64) ([]uint64, map[int]T, error) {
	values, seen := make([]uint64, len(figures)), make([]spans[uint64], len(figures))
	n, said, found := c.counts(), map[int]T{}, false
	q := asking[T](m)
	q.heard = func(signer int, b T) {
		said[signer], found = b, true
		for i, figure := range figures {
			seen[i].add(signer, figure(b))
			value, ok := seen[i].middle(n.weakQuorum)
			values[i], found = value, found && ok
		}
	}
	q.forget = func() { clear(seen); clear(said) }
	q.need = func() int {
		if found {
			return 0
		}
		return max(1, n.panel-len(said))
	}
	err := consult(ctx, c, q)
	if err != nil {
		clear(values)
	}
	return values, said, err
}

// spans keeps the least and the most that each signer has said of one figure.
type spans[T cmp.Ordered] map[int]struct{ least, most T }

func (s *spans[T]) add(signer int, value T) {
	if *s == nil {
		*s = spans[T]{}
	}
	span, again := (*s)[signer]
	if !again {
		span.least, span.most = value, value
	}
	span.least, span.most = min(span.least, value), max(span.most, value)
	(*s)[signer] = span
}

// middle returns a value that a weak quorum has been at or below, and one at or above.
func (s spans[T]) middle(weakQuorum int) (none T, _ bool) {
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
	return none, false
}
