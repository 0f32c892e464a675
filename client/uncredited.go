package client

import (
	"context"

	"quorate/internal/server/api/wire"
)

type (
	// UncreditedPayment is one to an address of a closed wallet. It is no [Deposit]: the treasury never gets it.
	UncreditedPayment = wire.UncreditedPayment
	// Uncredited is a page of those.
	Uncredited = wire.Uncredited
)

// Uncredited returns a page of the payments to closed wallets, oldest first. For [All] it covers each treasury that the key may read.
// after is the Next of the page before, or 0. The limit is at most 1,000, and 0 means 100. A page may be shorter, or empty, while it has More.
func (c *Client) Uncredited(ctx context.Context, after uint64, limit int) (Uncredited, error) {
	return agreed[Uncredited](ctx, c, message{path: "uncredited", query: pageQuery("after", after, limit)})
}

// SetAside is [Client.Uncredited] for the payments that have reached a wallet while it closes. Repay none of these: each
// is credited after all if the operators cancel the closing, and is otherwise listed as uncredited, under another number.
func (c *Client) SetAside(ctx context.Context, after uint64, limit int) (Uncredited, error) {
	query := pageQuery("after", after, limit)
	query.Set("set_aside", "true")
	return agreed[Uncredited](ctx, c, message{path: "uncredited", query: query})
}
