package client

import (
	"cmp"
	"context"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// Bump speeds up a request's payment on Bitcoin. The group signs a child, which spends the payment's change, so that the
// two together pay a fee rate in satoshis for each vbyte. The request's txid stays, and the treasury pays for the child.
//
// With no error, they pay at least that rate now. So calling it again makes no second child. The error has CodeTooLate if the
// payment is in a block, and CodeNotBumped, with the reason, if the policy or the coins don't allow the child. After any other
// error, such as CodeUndecided in a rush of bumps, a child may have been made: call it again.
func (c *Client) Bump(ctx context.Context, id string, feeRate int64) (Result, error) {
	if bad := cmp.Or(request.CheckID(id), request.CheckBump(feeRate)); bad != nil {
		return c.unsent(Withdrawal{ID: id}, bad), bad
	}
	var text request.Body
	text.AddBump(id, feeRate)
	w, err := c.decide(ctx, id, &text)
	r := w.result()
	switch {
	case err != nil:
		return r, err
	case r.Status == Refused:
		return r, r.Error.Err()
	case r.Status == Confirmed:
		r.Error = wire.NewError(request.ErrMined)
		return r, request.ErrMined
	}
	return r, nil
}
