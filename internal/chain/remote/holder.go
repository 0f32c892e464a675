package remote

import (
	"context"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
)

// Holder implements [ledger.Node].
func (c *Client) Holder(ctx context.Context, script []byte) ([32]byte, error) {
	return c.callHolder(ctx, script, protocol.Holder, nil)
}

// SignedHolder implements [ledger.Noting].
func (c *Client) SignedHolder(ctx context.Context, script []byte) ([32]byte, error) {
	return c.callHolder(ctx, script, protocol.Holder+"?"+protocol.Signed, nil)
}

// NoteHolder implements [ledger.Noting].
func (c *Client) NoteHolder(ctx context.Context, witness []byte, charter [32]byte, key *bitcoin.PrivateKey) ([32]byte, error) {
	f, call := protocol.Founding{Charter: charter, Witness: witness}, protocol.Found
	if key != nil {
		call += "?" + protocol.Signed + "=" + f.Sign(*key)
	}
	return c.callHolder(ctx, bitcoin.P2WSH(witness), call, f.Append(nil))
}

// Feeds implements [ledger.Noting].
func (c *Client) Feeds() uint64 { return c.feeds.Load() }

// callHolder returns the fingerprint that begins the answer.
func (c *Client) callHolder(ctx context.Context, script []byte, path string, body []byte) (holder [32]byte, err error) {
	answer, err := c.call(ctx, script, path, body)
	if err != nil {
		return holder, err
	}
	r := codec.NewReader(answer)
	r.Fill(holder[:])
	return holder, c.wrap(r.Err())
}
