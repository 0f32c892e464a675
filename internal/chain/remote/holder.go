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

// NoteHolder implements [ledger.Claiming].
func (c *Client) NoteHolder(ctx context.Context, witness []byte, charter [32]byte) (holder [32]byte, turn uint64, _ error) {
	answer, err := c.call(ctx, bitcoin.P2WSH(witness), protocol.Found, (&protocol.Founding{Charter: charter, Witness: witness}).Append(nil))
	if err != nil {
		return holder, 0, err
	}
	r := codec.NewReader(answer)
	r.Fill(holder[:])
	turn = r.Uvarint()
	return holder, turn, c.wrap(r.Close())
}

// ClaimHolder implements [ledger.Claiming].
func (c *Client) ClaimHolder(ctx context.Context, member ledger.Member, charter [32]byte) ([32]byte, error) {
	voucher := protocol.Vouch(member.Witness, member.Key, protocol.Holding(charter).Note())
	return c.callHolder(ctx, bitcoin.P2WSH(member.Witness), protocol.Hold, voucher.Append(charter[:]))
}

// Feeds implements [ledger.Claiming].
func (c *Client) Feeds() uint64 { return c.feeds.Load() }

func (c *Client) callHolder(ctx context.Context, script []byte, path string, body []byte) (holder [32]byte, err error) {
	answer, err := c.call(ctx, script, path, body)
	if err != nil {
		return holder, err
	}
	r := codec.NewReader(answer)
	r.Fill(holder[:])
	return holder, c.wrap(r.Close())
}
