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
