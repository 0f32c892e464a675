package client

import (
	"context"
	"crypto/ed25519"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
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
// After an error that is not Final, call it again.
func (c *Client) Cancel(ctx context.Context, id string) (Result, error) {
	if bad := request.CheckID(id); bad != nil {
		return c.unsent(Withdrawal{ID: id}, bad), bad
	}
	var text request.Body
	text.AddCancel(id)
	w, err := c.decide(ctx, id, &text)
	r := w.result()
	if err != nil || r.Status == Refused {
		return r, err
	}
	late := request.Refusal(CodeTooLate)
	r.Error = wire.NewError(late)
	return r, late
}

// ApproveWithdrawal consents to a requester's Pending request, if that has w's address and amount. The client's key must
// be an approver's. It returns the request as it then stands, with an error if it is Refused or has other content.
// To approve twice counts once.
//
// A signed approval can't be taken back, so it signs none for a request that the group doesn't have (CodeNotFound), or
// that is the key's own (CodeForbidden). After an error that is not Final, the approval may still count.
func (c *Client) ApproveWithdrawal(ctx context.Context, requester string, w Withdrawal) (Result, error) {
	return c.review(ctx, requester, w, (*request.Body).AddApproval)
}

// review sends the item that add writes, which approves or rejects a request.
func (c *Client) review(ctx context.Context, requester string, w Withdrawal, add func(*request.Body, string, string, string, bitcoin.Amount)) (Result, error) {
	w, err := c.canonical(w)
	if bad := charter.CheckName(requester); bad != nil {
		err = request.Errorf(CodeMalformed, "requester", "%v", bad)
	}
	approver := *c
	approver.whose = requester // so that only a receipt under that name is proof
	if err == nil {
		err = approver.checkApprovable(ctx, w.ID)
	}
	if err != nil {
		return c.unsent(w, err), err
	}
	var text request.Body
	add(&text, requester, w.ID, w.Address, bitcoin.Amount(w.Amount))
	said, err := approver.decide(ctx, w.ID, &text)
	if said.objection != nil {
		said.objection = request.UncountedApproval(said.objection)
		err = said.objection
	}
	r := said.answer(w)
	if err == nil && r.Error != nil {
		err = r.Error.Err()
	}
	return r, err
}

func (c *Client) checkApprovable(ctx context.Context, id string) error {
	own, err := c.Name(ctx)
	if no := finalError(err); no != nil && no.Code == CodeNotFound { // it may yet be created
		return request.ErrUnknownTreasury
	} else if err != nil {
		return err
	}
	if own.Name == c.whose {
		return request.Errorf(CodeForbidden, "key", "a requester can't approve or reject its own request")
	}
	found, err := c.lookUp(ctx, []ref{{c.treasury, id}}, Unknown)
	if err == nil && found[0].status == Unknown && found[0].objection == nil {
		return request.Errorf(CodeNotFound, "id", "%s has no request with this id, so nothing was signed", c.whose)
	}
	return err
}

// decide sends a batch whose one item is about a request, and believes the answer as it would a status.
func (c *Client) decide(ctx context.Context, id string, text *request.Body) (word, error) {
	unanswered := word{content: content{treasury: c.treasury, id: id}}
	if c.treasury == All {
		return unanswered, errWhichTreasury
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
	words, err := c.believe(ctx, 1, func(ctx context.Context, e *endpoint) ([]word, error) {
		got, err := fetch[wire.Results](ctx, e.at(c.treasury), m.message)
		if err == nil {
			err = fit(got.Results, []*call{{Withdrawal: Withdrawal{ID: id}, treasury: c.treasury}})
		}
		if err != nil {
			return nil, err
		}
		return c.statuses(ctx, e, &got), nil
	}, 0)
	switch {
	case err != nil:
		return unanswered, mayYetCount(err)
	case words[0].objection != nil:
		return words[0], words[0].objection
	}
	return words[0], nil
}
