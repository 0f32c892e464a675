package client

import (
	"cmp"
	"context"
	"net/url"
	"strconv"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// All is the number, for [Client.Treasury], of every treasury that the key may read. Events then brings the events
// of them all, Balance gives only the cursor, and Rules gives the group's own.
const All = request.All

// CodeUnknownTreasury answers a withdrawal from a treasury that the group doesn't have. It is not final,
// since the treasury may yet be created.
const CodeUnknownTreasury = request.CodeUnknownTreasury

type (
	// Treasuries is part of a list of treasuries.
	Treasuries = wire.Treasuries
	// Deposits is part of a list of deposits.
	Deposits = wire.Deposits
)

// Treasury returns a client of another treasury of the same group. It costs nothing to make or to keep: all
// share their connections, batches and stream of confirmations, and closing one closes all.
func (c *Client) Treasury(number uint32) *Client {
	if number != c.home {
		c.span()
	}
	return &Client{group: c.group, treasury: number, retryIfShort: c.retryIfShort}
}

// Number returns the number of the client's treasury in its group.
func (c *Client) Number() uint32 { return c.treasury }

func (g *group) at(treasury uint32) *Client { return &Client{group: g, treasury: treasury} }

// reach returns the treasury whose path serves all that the client is used for. One that keeps to its first
// treasury gets no other's confirmations.
func (g *group) reach() uint32 {
	if g.single.Err() != nil {
		return All
	}
	return g.home
}

// Treasuries returns a page of the treasuries that the key may read, from a number on. The limit is at most
// 1,000, and 0 means 100. Each sum lies between two that honest signers gave during the call.
func (c *Client) Treasuries(ctx context.Context, from uint32, limit int) (Treasuries, error) {
	q := asking[Treasuries](message{path: "treasuries", query: pageQuery("from", uint64(from), limit)})
	var page Treasuries
	var shapes tally[string]
	weakQuorum, seen, found := c.charter.WeakQuorum(), map[string][]readings{}, false
	q.heard = func(signer int, told Treasuries) {
		if len(told.Treasuries) > cmp.Or(limit, wire.DefaultPage) {
			return
		}
		shape := shapeOf(told)
		if seen[shape] == nil {
			seen[shape] = make([]readings, len(told.Treasuries))
		}
		page, found = told, shapes.add(signer, shape) >= weakQuorum
		for i := range told.Treasuries {
			settled := seen[shape][i].merge(signer, &page.Treasuries[i], weakQuorum)
			found = found && settled
		}
	}
	q.forget = func() { clear(shapes); clear(seen) }
	q.need = func() int {
		if found {
			return 0
		}
		if len(shapes) < weakQuorum {
			return weakQuorum - len(shapes)
		}
		return max(1, c.counts().panel-len(shapes))
	}
	if err := consult(ctx, c.Treasury(All), q); err != nil {
		return Treasuries{}, err
	}
	return page, nil
}

func pageQuery(start string, at uint64, limit int) url.Values {
	return url.Values{start: {strconv.FormatUint(at, 10)}, "limit": {strconv.Itoa(cmp.Or(limit, wire.DefaultPage))}}
}
