package gateway

import (
	"cmp"
	"context"
	"sync"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

var (
	errBadWait    = request.Errorf(request.CodeMalformed, "wait", "wait for received, committed, submitted or confirmed: a refusal ends any wait")
	errNoTreasury = request.Errorf(request.CodeMalformed, "treasury", "this gateway serves many treasuries: name one in the path or in the withdrawal")
)

// withdraw reads a batch with the signers' own parser, so a bad item gets their error and disturbs no other.
func withdraw(c *call) error {
	until := cmp.Or(c.status("wait"), client.Pending)
	if c.bad != nil || until == client.Refused {
		return cmp.Or[error](c.bad, errBadWait)
	}
	body, err := c.body()
	if err != nil {
		return err
	}
	batch, err := request.ParseFor(c.client.Number(), c.client.Charter().Network, [32]byte{}, [64]byte{}, body)
	if err != nil {
		return err
	}
	results := make([]client.Result, len(batch.Items))
	var open sync.WaitGroup
	open.Add(len(results))
	for i, item := range batch.Items {
		c.start(item, until, func(r client.Result, err error) {
			if err != nil && r.Error == nil {
				r.Error = wire.NewError(explain(err))
			}
			results[i] = r
			open.Done()
		})
	}
	open.Wait()
	return c.answer(wire.Results{Results: results}, nil)
}

// start sends an item without blocking, so that a batch leaves in its own order. It calls done once.
func (c *call) start(item request.Withdrawal, until client.Status, done func(client.Result, error)) {
	unsent := client.Result{ID: item.ID, Treasury: item.Treasury}
	treasury, err := c.server.treasury(item.Treasury)
	switch {
	case item.Treasury == client.All:
		done(client.Result{ID: item.ID}, cmp.Or(item.Invalid, errNoTreasury))
	case item.Invalid != nil:
		done(unsent, item.Invalid)
	case err != nil:
		done(unsent, err)
	default:
		address := bitcoin.FormatAddress(treasury.Charter().Network, item.Script)
		follow(c.ctx, treasury, client.Withdrawal{ID: item.ID, Address: address, Amount: int64(item.Amount)}, until, done)
	}
}

// follow sends a withdrawal, and calls done once it has come as far as until, or has failed. If time runs out after the
// acknowledgement, that is the answer, with no error: the request stands.
func follow(ctx context.Context, treasury *client.Client, w client.Withdrawal, until client.Status, done func(client.Result, error)) {
	var acknowledged client.Result
	finish := func(r client.Result, err error) {
		if err != nil && r.Error == nil && acknowledged.Status != client.Unknown && ctx.Err() != nil {
			r, err = acknowledged, nil
		}
		done(r, err)
	}
	over := false // progress calls come one at a time
	treasury.Send(ctx, w, func(r client.Result, err error) {
		switch {
		case over:
		case err != nil || r.Status >= until:
			over = true
			finish(r, err)
		case until == client.Confirmed:
			acknowledged = r
		default: // Send reports no status between the acknowledgement and the end
			acknowledged, over = r, true
			go func() { finish(treasury.Withdraw(ctx, w, until)) }()
		}
	})
}
