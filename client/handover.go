package client

import (
	"context"
	"net/url"
	"strconv"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// CodeClosed answers a new id at a treasury that has closed for good. Nothing is recorded. If the whole group has a
// successor, the same id goes there. A retired treasury has none: any other would pay its ids again.
const CodeClosed = request.CodeClosed

// Handover says whether the group is closed, and what it has yet to pay.
type Handover = wire.Handover

// Handover returns what a successor needs of a closed group, beside [Client.List]. It takes an
// operator's key.
func (c *Client) Handover(ctx context.Context) (Handover, error) {
	return agreed[Handover](ctx, c, message{path: "handover"})
}

// Bequests is a page of what a closed group's treasuries hand over.
type Bequests = wire.Bequests

// Bequests returns such a page, from a treasury's number on. It takes an operator's key.
func (c *Client) Bequests(ctx context.Context, from uint32) (Bequests, error) {
	return agreed[Bequests](ctx, c, message{path: "handover/treasuries", query: url.Values{"from": {request.FormatTreasury(from)}}})
}

// HandoverRequests returns a page of the requests of all treasuries, after a number. Signers agree on it once
// those have ceased to change. It takes an operator's key.
func (c *Client) HandoverRequests(ctx context.Context, after uint64) (Page, error) {
	return agreed[Page](ctx, c, message{path: "handover/requests", query: url.Values{"after": {strconv.FormatUint(after, 10)}}})
}

// Unassigned is a page of the payments that a salvage handed over with no id.
type Unassigned = wire.Unassigned

// Unassigned returns such a page, counted from 0. It takes an operator's key.
func (c *Client) Unassigned(ctx context.Context, page uint64) (Unassigned, error) {
	return agreed[Unassigned](ctx, c, message{path: "unassigned", query: url.Values{"page": {strconv.FormatUint(page, 10)}}})
}
