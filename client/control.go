package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// RetryingIfShort returns a client, sharing all with c, whose withdrawals are never refused for a lack of funds. They
// get CodeShortOfFunds, which is not final: a copy may still be paid. Send the same id again after a refill, or else cancel it.
func (c *Client) RetryingIfShort() *Client {
	return &Client{group: c.group, treasury: c.treasury, retryIfShort: true}
}

// PublicKey returns the key by which policies know the client.
func (c *Client) PublicKey() ed25519.PublicKey { return c.key.Public().(ed25519.PublicKey) }

// Cancel returns no error once the id is Refused, and so will never be paid. That holds for an id that was never
// sent, too. If the request has its transaction, the error has CodeTooLate, and the result says how far it has come.
// After an error that is not Final, call it again. For several ids, use [Client.DecideTogether].
func (c *Client) Cancel(ctx context.Context, id string) (Result, error) {
	return c.decideOne(ctx, Decision{Verdict: Cancelling, Withdrawal: Withdrawal{ID: id}})
}

// ApproveWithdrawal consents to a requester's Pending request, if that has w's address and amount. The client's key must
// be an approver's. It returns the request as it then stands, with an error if it is Refused or has other content.
// To approve twice counts once.
//
// A signed approval can't be taken back, so it signs none for a request that the group doesn't have (CodeNotFound), or
// that is the key's own (CodeForbidden). After an error that is not Final, the approval may still count.
func (c *Client) ApproveWithdrawal(ctx context.Context, requester string, w Withdrawal) (Result, error) {
	return c.decideOne(ctx, Decision{Verdict: Approving, Withdrawal: w, Requester: requester})
}

// decide is decideAll for one item. Its objection is the error.
func (c *Client) decide(ctx context.Context, id string, text *request.Body) (word, error) {
	words, err := c.decideAll(ctx, []string{id}, text)
	if words[0].objection != nil {
		err = words[0].objection
	}
	return words[0], err
}

// decideAll sends a batch whose items are about requests, and believes the answers as it would statuses. It returns a word
// for each id, even with an error.
func (c *Client) decideAll(ctx context.Context, ids []string, text *request.Body) ([]word, error) {
	if c.treasury == All {
		return c.unanswered(ids), errWhichTreasury
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // tries outlive the call, and none may leave after it
	m := c.sign(c.treasury, text)
	m.withdrawn = func() bool { return expired(ctx, time.Now()) }
	if c.keepReceipts {
		c.learnName(c.treasury)
	} else {
		m.query = nil
	}
	calls := make([]*call, len(ids))
	for i, id := range ids {
		calls[i] = &call{Withdrawal: Withdrawal{ID: id}, treasury: c.treasury}
	}
	words, err := c.believe(ctx, len(ids), func(ctx context.Context, e *endpoint) ([]word, error) {
		got, err := fetch[wire.Results](ctx, e.at(c.treasury), m.message)
		if err == nil {
			err = fitDecisions(got.Results, calls)
		}
		if err != nil {
			return nil, err
		}
		return c.statuses(ctx, e, &got), nil
	}, 0)
	if err != nil {
		return c.unanswered(ids), mayYetCount(err)
	}
	return words, nil
}

// fitDecisions is [fit] for items that need different roles. That the key lacks one is about the whole batch only if all say so.
func fitDecisions(results []Result, calls []*call) error {
	if len(results) != len(calls) {
		return errMisfit
	}
	unlisted, all := error(nil), true
	for i := range calls {
		err := fit(results[i:i+1], calls[i:i+1])
		if errors.Is(err, errMisfit) {
			return err
		}
		unlisted, all = err, all && err != nil
	}
	if all {
		return unlisted
	}
	return nil
}

func (c *Client) unanswered(ids []string) []word {
	words := make([]word, len(ids))
	for i, id := range ids {
		words[i].treasury, words[i].id = c.treasury, id
	}
	return words
}
