package client

import (
	"context"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// Rejection is one approver's no to a request, with its reason.
type Rejection = request.Rejection

// Rejections are those that ended a request. Its method All lists them.
type Rejections = wire.Rejections

// MaxReason is how many bytes the reason for a rejection may have.
const MaxReason = request.MaxReason

// RejectWithdrawal says no to a requester's Pending request, if that has w's address and amount. The client's key must be
// an approver's, and the reason one line of text. It is otherwise like [Client.ApproveWithdrawal].
//
// With no error, the request is Refused and will never be paid. Or, if the operators are the approvers, it is still
// Pending, and needs more of their rejections. If it has passed its review, the error has CodeTooLate.
func (c *Client) RejectWithdrawal(ctx context.Context, requester string, w Withdrawal, reason string) (Result, error) {
	return c.decideOne(ctx, Decision{Verdict: Rejecting, Withdrawal: w, Requester: requester, Reason: reason})
}
