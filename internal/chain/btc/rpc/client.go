// Package rpc calls a Bitcoin node, over the JSON-RPC that Bitcoin Core and btcd share.
//
// Messages are btcd's btcjson and wire types. The transport is net/http and not btcd's rpcclient, which takes no
// context, sends one call at a time, retries by itself, and keeps a replaced cookie for 30 seconds.
//
// batch.go keeps each post within a size that the node and its proxy take, and post.go gives one up only when it falls silent.
// pool.go bounds the connections.
//
// An error is a *btcjson.RPCError if the node refused the call. Any other wraps [ledger.ErrNoAnswer], or
// [ledger.ErrUnfit] if the operator has to mend something.
package rpc

import (
	"context"
	"encoding/json"
	"fmt"

	"quorate/internal/core/ledger"
)

// Client is a client of one node. It may be called concurrently.
type Client struct {
	endpoint Endpoint
	*line
	turns chan struct{} // holds one for each of its posts that is under way, or waits for the line
	peers recentPeers
}

// New returns a client with connections of its own. It connects at its first call.
func New(e Endpoint) (*Client, error) { return new(Pool).Client(e) }

// Close drops the connections that no call is using. A pool's other clients make new ones.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Unfit returns a [ledger.ErrUnfit] that names the node, and then says what is wrong with it.
func (c *Client) Unfit(format string, args ...any) error {
	return fmt.Errorf("%w: %s %s", ledger.ErrUnfit, c.endpoint.URL, fmt.Sprintf(format, args...))
}

func (c *Client) noAnswer(cause any) error {
	return fmt.Errorf("%w: %s: %v", ledger.ErrNoAnswer, c.endpoint.URL, cause)
}

// Call makes one call, and decodes its result unless that is nil. A result of null is no answer, except for a [json.RawMessage].
func (c *Client) Call(ctx context.Context, result any, method string, params ...any) error {
	answers, err := c.batch(ctx, method, [][]any{params})
	_, raw := result.(*json.RawMessage)
	switch {
	case err != nil:
		return err
	case answers[0].Error != nil:
		return fmt.Errorf("%s: %w", method, answers[0].Error)
	case result == nil:
		return nil
	case string(answers[0].Result) == "null" && !raw: // which would decode as an empty list, or as all zeros
		return c.noAnswer(method + ": it gave neither a result nor an error")
	}
	if err := json.Unmarshal(answers[0].Result, result); err != nil {
		return c.noAnswer(fmt.Errorf("%s: %w", method, err))
	}
	return nil
}
