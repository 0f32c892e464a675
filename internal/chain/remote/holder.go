package remote

import (
	"context"

	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
)

// Holder implements [ledger.Node].
func (c *Client) Holder(ctx context.Context, script []byte) ([32]byte, error) {
	return c.callHolder(ctx, script, nil)
}

// SwapHolder implements [ledger.Node].
func (c *Client) SwapHolder(ctx context.Context, script []byte, from, to [32]byte) ([32]byte, error) {
	return c.callHolder(ctx, script, append(from[:], to[:]...))
}

func (c *Client) callHolder(ctx context.Context, script, body []byte) (holder [32]byte, err error) {
	answer, err := c.call(ctx, script, protocol.Holder, body)
	if err != nil {
		return holder, err
	}
	r := codec.NewReader(answer)
	r.Fill(holder[:])
	return holder, c.wrap(r.Close())
}
