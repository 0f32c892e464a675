package client

import (
	"context"
	"net/url"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"

	"quorate/internal/server/api/wire"
)

// Repeats reports, for each of up to 1,000 withdrawals, whether another requester of the treasury has sent one with its id,
// address and amount, which was not refused. Ids belong to a requester, so sending it would pay again. It sends nothing.
// Signers of release 0.5.0 answer [CodeNotFound].
func (c *Client) Repeats(ctx context.Context, withdrawals []Withdrawal) ([]bool, error) {
	var asked wire.Drafts
	for _, w := range withdrawals {
		asked.Withdrawals = append(asked.Withdrawals, wire.Draft{ID: w.ID, Outlay: wire.Outlay{Address: w.Address, Amount: w.Amount}})
	}
	body, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	repeats := make([]bool, len(withdrawals))
	for page := (wire.Repeats{More: len(withdrawals) > 0}); page.More; {
		query := url.Values{"after": {strconv.FormatUint(page.Next, 10)}}
		if page, err = agreed[wire.Repeats](ctx, c, message{path: "repeats", query: query, body: body}); err != nil {
			return nil, err
		}
		for i := range repeats {
			_, found := slices.BinarySearch(page.Repeats, i)
			repeats[i] = repeats[i] || found
		}
	}
	return repeats, nil
}
