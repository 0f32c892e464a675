package client

import (
	"context"
	"encoding/hex"
	"net/url"

	"quorate/internal/server/api/wire"
)

// RunsCharter reports whether one signer runs the client's charter, and not another with the same address. It takes any key.
func (c *Client) RunsCharter(ctx context.Context, signer int) (bool, error) {
	fingerprint := c.charter.Fingerprint()
	question := message{path: "charter", query: url.Values{"fingerprint": {hex.EncodeToString(fingerprint[:])}}}
	answer, err := readVia(ctx, c, signer, asking[wire.CharterMatch](question).try())
	return answer.Same, err
}

// Barred says whether an address is in a wallet that is closed or closing, if the group knows.
type Barred = wire.Barred

// Bars asks the group that of an address. It takes any key.
func (c *Client) Bars(ctx context.Context, address string) (Barred, error) {
	return agreed[Barred](ctx, c, message{path: "barred", query: url.Values{"proof": {c.charter.Proof(address)}, "address": {address}}})
}
