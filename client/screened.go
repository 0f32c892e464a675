package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/url"
	"slices"
	"strconv"

	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

type (
	// ScreenedDeposit is one that a policy with screen_deposits has frozen. Never credit it: once it is released, it comes as a [Deposit].
	ScreenedDeposit = wire.ScreenedDeposit
	// Screened is a page of those.
	Screened = wire.Screened
)

// Screened returns a page of the deposits that were ever frozen, oldest first, each with a status that it had during
// the call. after is the Next of the page before, or 0. The limit is at most 1,000, and 0 means 100.
// A page may be shorter while it has More.
func (c *Client) Screened(ctx context.Context, after uint64, limit int) (Screened, error) {
	if c.treasury == All {
		return Screened{}, errWhichTreasury
	}
	now, err := c.Balance(ctx) // while deposits arrive, honest pages are the same only up to one number
	if err != nil || now.Screened <= after {
		return Screened{Screened: []ScreenedDeposit{}, Next: after}, err
	}
	query := pageQuery("after", after, limit)
	query.Set("until", strconv.FormatUint(now.Screened, 10))
	type end struct {
		next uint64
		more bool
	}
	at, rows, err := agreedRows(ctx, c, message{path: "screened", query: query}, cmp.Or(limit, wire.DefaultPage),
		func(page Screened) (end, []ScreenedDeposit) { return end{page.Next, page.More}, page.Screened })
	return Screened{Screened: rows, Next: at.next, More: at.more}, err
}

// ScreenedDeposit returns the one with a coin, which is written TXID:INDEX. The error has CodeNotFound if that was never frozen.
func (c *Client) ScreenedDeposit(ctx context.Context, coin string) (ScreenedDeposit, error) {
	if _, bad := request.ParseCoin("coin", coin); bad != nil {
		return ScreenedDeposit{}, bad
	}
	found, err := agreed[Screened](ctx, c, message{path: "screened", query: url.Values{"coin": {coin}}})
	if err != nil {
		return ScreenedDeposit{}, err
	}
	if len(found.Screened) == 0 {
		return ScreenedDeposit{}, request.Errorf(CodeNotFound, "coin", "the treasury has screened no deposit with this coin")
	}
	return found.Screened[0], nil
}

// Release lets a frozen deposit into the treasury's funds. The client's key must be an approver's. With no error, the deposit
// is credited, and has its event. To release it again changes nothing. The error has CodeTooLate if the operators have voted to send it back.
//
// A signed release can't be taken back, so it signs none for a coin that is not frozen, or with a key that the policy doesn't
// list (CodeForbidden). After an error that is not Final, the release may still count.
func (c *Client) Release(ctx context.Context, coin string) (ScreenedDeposit, error) {
	d, err := c.ScreenedDeposit(ctx, coin)
	if err == nil && d.Status == wire.Frozen {
		err = c.sendRelease(ctx, coin)
	}
	for err == nil && (d.Status == wire.Frozen || d.Status == wire.Releasing) { // no receipt covers the answer to it
		if !sleep.For(ctx, pollEvery) {
			return d, interrupted(ctx.Err(), nil)
		}
		d, err = c.ScreenedDeposit(ctx, coin)
	}
	if err == nil && d.Status != wire.Released {
		return d, request.ErrReturned
	}
	return d, err
}

func (c *Client) sendRelease(ctx context.Context, coin string) error {
	rules, err := c.RulesInForce(ctx)
	if err != nil {
		return err
	}
	own := hex.EncodeToString(c.PublicKey())
	if !slices.ContainsFunc(rules.Policy.AllApprovers(), func(a wire.Requester) bool { return a.Key == own }) {
		return request.Errorf(CodeForbidden, "key", "the policy in force lists no approver with this key, so nothing was signed")
	}
	at, _ := request.ParseCoin("coin", coin) // it was looked up
	var text request.Body
	text.AddRelease(at)
	said, err := c.decide(ctx, coin, &text)
	if said.objection != nil && said.objection.Code == request.CodeReleasing {
		return nil
	}
	return err
}
