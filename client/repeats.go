package client

import (
	"context"
	"net/url"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"quorate/internal/server/api/wire"
)

const repeatsAtOnce = 8

// Repeats finds the withdrawals that another requester of the treasury has sent, with the same id, address and amount, and
// that were not refused. Ids belong to a requester, so sending those would pay again. It sends nothing.
//
// After each read it calls found with some places among the withdrawals, or none, one call at a time.
// Signers of release 0.5.0 answer [CodeNotFound].
//
// Another requester may send the same withdrawals after this call. It reports whether the group knows
// [Sending.StopIfRepeat], which guards against that.
func (c *Client) Repeats(ctx context.Context, withdrawals []Withdrawal, found func(places []int)) (guard bool, _ error) {
	if len(withdrawals) == 0 {
		return false, nil
	}
	opening, err := c.repeats(ctx, withdrawals, 0, 0)
	if err != nil {
		return false, err
	}
	found(opening.Repeats)
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(repeatsAtOnce)
	// A last, shorter part needs no more pages than the first.
	parts := (len(withdrawals) + wire.MaxDrafts - 1) / wire.MaxDrafts
	for i := 1; i < parts*opening.Pages; i++ {
		reads.Go(func() error {
			told, err := c.repeats(ctx, withdrawals, i%parts*wire.MaxDrafts, i/parts)
			mu.Lock()
			defer mu.Unlock()
			found(told.Repeats)
			return err
		})
	}
	return opening.Stops, reads.Wait()
}

// repeats reads one page for the withdrawals from a place on.
func (c *Client) repeats(ctx context.Context, withdrawals []Withdrawal, from, page int) (wire.Repeats, error) {
	if ctx.Err() != nil {
		return wire.Repeats{}, interrupted(ctx.Err(), c.router.lastProblem())
	}
	var asked wire.Drafts
	for _, w := range withdrawals[from:min(from+wire.MaxDrafts, len(withdrawals))] {
		asked.Withdrawals = append(asked.Withdrawals, wire.Draft{ID: w.ID, Outlay: wire.Outlay{Address: w.Address, Amount: w.Amount}})
	}
	body, err := json.Marshal(asked)
	if err != nil {
		return wire.Repeats{}, err
	}
	told, err := agreed[wire.Repeats](ctx, c, message{path: "repeats", query: url.Values{"page": {strconv.Itoa(page)}}, body: body})
	for i := range told.Repeats {
		told.Repeats[i] += from
	}
	return told, err
}
