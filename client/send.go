package client

import (
	"context"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

var errWhichTreasury = request.Errorf(CodeMalformed, "treasury", "a request belongs to one treasury: name its number")

// Check returns the error that a signer would give a badly written withdrawal, or nil.
func (c *Client) Check(w Withdrawal) error {
	_, err := c.canonical(w)
	return err
}

// canonical returns w with its address as signers write it, so that answers compare as text.
func (c *Client) canonical(w Withdrawal) (Withdrawal, error) {
	if c.treasury == All {
		return w, errWhichTreasury
	}
	item := request.NewWithdrawal(c.charter.Network, w.ID, w.Address, bitcoin.Amount(w.Amount))
	if item.Invalid != nil {
		return w, item.Invalid
	}
	w.Address = spell(c.charter.Network, w.Address, item.Script)
	return w, nil
}

// Send submits a withdrawal and follows it to its end, through any failures, until ctx ends. It
// doesn't block, and uses no goroutine or connection for the withdrawal alone.
//
// It calls progress at the acknowledgement, and a last time with Status Confirmed or an error. If
// the end is known first, there is only that call. With a conflict, the result describes the
// earlier request, which stands. While payouts are paused it keeps trying, and if ctx ends first, the
// error has CodePaused; likewise CodeUndecided. That is the group's last answer: a resend may still be
// admitted. CodeClosed, CodeAmbiguous, CodeFeeLimit, CodeShortOfFunds and CodeShortOfVolume end it at once. The acknowledgement
// may be Pending. After it, a request can end as Refused only with CodeCancelled or CodeExpired.
//
// Progress calls come one at a time from a goroutine of the client, and should be quick. A
// withdrawal that is invalid, or finds the client full (CodeOverloaded) or closed, gets its one
// call before Send returns. So does one that an overloaded group could not finish by ctx's deadline.
func (c *Client) Send(ctx context.Context, w Withdrawal, progress func(Result, error)) {
	c.send(ctx, &call{Withdrawal: w, batcher: c.batcher(), until: Confirmed, progress: progress})
}

func (c *Client) batcher() *batcher {
	if c.reach() == All {
		return c.sharedBatcher
	}
	return c.anyBatcher
}

// SendVia is Send with one try at one signer, whose answer it believes. The confirmation may come
// from any signer. It is meant for testing a group.
func (c *Client) SendVia(ctx context.Context, signer int, w Withdrawal, progress func(Result, error)) {
	if err := c.checkSigner(signer); err != nil {
		progress(c.unsent(w, err), err)
		return
	}
	c.send(ctx, &call{Withdrawal: w, batcher: c.viaBatcher[signer], until: Confirmed, progress: progress})
}

func (c *Client) checkSigner(signer int) error {
	if signer < 0 || signer >= len(c.signers()) {
		return request.Errorf(CodeMalformed, "signer", "signers are numbered 0 to %d", len(c.signers())-1)
	}
	return nil
}

// send follows a withdrawal until it is acknowledged, or Confirmed.
func (c *Client) send(ctx context.Context, call *call) {
	err := c.prepare(ctx, call)
	if err == nil {
		err = c.book.add(ctx, call)
	}
	if err != nil {
		call.progress(c.unsent(call.Withdrawal, err), err)
	}
}

// prepare makes a call ready for the book.
func (c *Client) prepare(ctx context.Context, call *call) (err error) {
	call.treasury, call.retryIfShort = c.treasury, c.retryIfShort
	if call.Withdrawal, err = c.canonical(call.Withdrawal); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return interrupted(ctx.Err(), nil)
	}
	if call.until == Confirmed {
		c.startConfirming()
	}
	return nil
}

// unsent is the result of a withdrawal that never left the client. A definite no is part of it, so
// that it is still one after being stored.
func (c *Client) unsent(w Withdrawal, err error) Result {
	r := Result{Treasury: c.treasury, ID: w.ID}
	if no := finalError(err); no != nil {
		r.Error = wire.NewError(no)
	}
	return r
}

// Withdraw submits a withdrawal and returns once it has reached the status until, or a later one. With Pending
// it returns at the acknowledgement, and with any other it also waits for a review.
//
// It is safe to call again with the same withdrawal, at any time. With an error, the result still
// says how far the withdrawal is known to have come.
func (c *Client) Withdraw(ctx context.Context, w Withdrawal, until Status) (Result, error) {
	switch until {
	case Pending, Confirmed:
		return c.sendAndWait(ctx, w, until)
	case Received, Committed, Submitted:
		return c.sendAndPoll(ctx, w, until)
	}
	err := request.Errorf(CodeMalformed, "until", "wait for Pending, Received, Committed, Submitted or Confirmed")
	return c.unsent(w, err), err
}

func (c *Client) sendAndWait(ctx context.Context, w Withdrawal, until Status) (Result, error) {
	last := make(chan notice, 1)
	progress := func(r Result, err error) {
		if err != nil || r.Status >= until {
			last <- notice{result: r, err: err}
		}
	}
	c.send(ctx, &call{Withdrawal: w, batcher: c.batcher(), until: until, quiet: until == Confirmed, progress: progress})
	n := <-last
	return n.result, n.err
}

// sendAndPoll waits for a status that the stream of confirmations doesn't carry.
func (c *Client) sendAndPoll(ctx context.Context, w Withdrawal, until Status) (Result, error) {
	r, err := c.sendAndWait(ctx, w, Pending)
	acknowledged := err == nil
	for err == nil && r.Status < until {
		var now word
		if now, err = c.poll(ctx, w.ID, until); err != nil {
			break
		}
		if now.accepts(Withdrawal{r.ID, r.Address, r.Amount}) {
			r = now.result()
		} else {
			c.resent.Add(1)
			r, err = c.sendAndWait(ctx, w, Pending)
		}
	}
	if acknowledged && finalError(err) != nil && r.Error == nil {
		err = cannotFollow(err)
	}
	return r, err
}

// cannotFollow is the error when signers refuse a call about an acknowledged withdrawal, as they
// do once its key is removed. The request stands, so this must not look like a refusal.
func cannotFollow(cause error) error {
	return request.Errorf(CodeUnavailable, "", "the withdrawal was acknowledged, but can't be followed: %v", cause)
}
