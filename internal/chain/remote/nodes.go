package remote

// This file holds the calls that one node makes of another.

import (
	"context"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/chain/protocol"
)

// noScript stands in the path of a call that is about no address.
var noScript = bitcoin.P2WSH(nil)

// Transfer hands over confirmed payments to script, and returns once they are durable.
func (c *Client) Transfer(ctx context.Context, script []byte, coins []bitcoin.Coin, labels protocol.Labels) error {
	return c.deposit(ctx, script, protocol.Transfer, protocol.Deposit, coins, labels)
}

// Unclaimed returns the next part of the node's log of addresses that it holds coins for, and the number to go on
// after. With wait, it gives no scripts, and returns once there are more, or after a while.
func (c *Client) Unclaimed(ctx context.Context, after uint64, wait bool) (scripts []string, next uint64, more bool, err error) {
	answer, err := c.call(ctx, noScript, fmt.Sprintf("%s?after=%d&wait=%t", protocol.Unclaimed, after, wait), nil)
	if err != nil {
		return nil, after, false, err
	}
	r := codec.NewReader(answer)
	next, more, scripts = r.Uvarint(), r.Bool(), protocol.ReadScripts(r)
	return scripts, next, more, c.wrap(r.Close())
}

// UnclaimedAmong returns the addresses with one of these tags that the node holds coins for.
func (c *Client) UnclaimedAmong(ctx context.Context, tags []protocol.Tag) ([]string, error) {
	answer, err := c.call(ctx, noScript, protocol.Unclaimed, protocol.AppendTags(nil, tags))
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(answer)
	scripts := protocol.ReadScripts(r)
	return scripts, c.wrap(r.Close())
}

// Claim says that scripts are addresses of a group. It returns once that group has all that the node held for them.
func (c *Client) Claim(ctx context.Context, group []byte, scripts []string) error {
	_, err := c.call(ctx, group, protocol.Claim, protocol.AppendScripts(nil, scripts))
	return err
}

// Bookmark returns the one that the node keeps for the node at an address.
func (c *Client) Bookmark(ctx context.Context, sender string) (protocol.Bookmark, error) {
	answer, err := c.call(ctx, bitcoin.P2WSH([]byte(sender)), protocol.Bookmarks, nil)
	if err != nil {
		return protocol.Bookmark{}, err
	}
	r := codec.NewReader(answer)
	mark := protocol.ReadBookmark(r)
	return mark, c.wrap(r.Close())
}

// MoveBookmark replaces that bookmark. It fails if the node has restarted since [Client.Bookmark].
func (c *Client) MoveBookmark(ctx context.Context, sender string, mark protocol.Bookmark) error {
	_, err := c.call(ctx, bitcoin.P2WSH([]byte(sender)), protocol.Bookmarks, mark.Append(nil))
	return err
}
