package remote

import (
	"context"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// Holder implements [ledger.Node].
func (c *Client) Holder(ctx context.Context, script []byte) ([32]byte, error) {
	return c.callHolder(ctx, script, protocol.Holder, nil)
}

// SwapHolder implements [ledger.Node].
func (c *Client) SwapHolder(ctx context.Context, script []byte, from, to [32]byte) ([32]byte, error) {
	return c.callHolder(ctx, script, protocol.Holder, (&protocol.Swap{From: from, To: to}).Append(nil))
}

// ClaimHolder implements [ledger.Claiming].
func (c *Client) ClaimHolder(ctx context.Context, member ledger.Member, from, to [32]byte, known uint64) ([32]byte, error) {
	claim := protocol.Holding{Swap: protocol.Swap{From: from, To: to}, Known: known}
	voucher := protocol.Vouch(member.Witness, member.Key, claim.Note())
	return c.callHolder(ctx, bitcoin.P2WSH(member.Witness), protocol.Hold, voucher.Append(claim.Append(nil)))
}

func (c *Client) callHolder(ctx context.Context, script []byte, path string, body []byte) (holder [32]byte, err error) {
	answer, err := c.call(ctx, script, path, body)
	if err != nil {
		return holder, err
	}
	r := codec.NewReader(answer)
	r.Fill(holder[:])
	return holder, c.wrap(r.Close())
}
