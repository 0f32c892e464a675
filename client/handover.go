package client

import (
	"context"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// CodeClosed answers a new id at a group that has closed for good. Nothing is recorded, and the same
// id goes to the group's successor.
const CodeClosed = request.CodeClosed

// Handover says whether the group is closed, and what it has yet to pay.
type Handover = wire.Handover

// Handover returns what a successor needs of a closed group, beside [Client.List]. It takes an
// operator's key.
func (c *Client) Handover(ctx context.Context) (Handover, error) {
	return agreed[Handover](ctx, c, message{path: "handover"})
}
