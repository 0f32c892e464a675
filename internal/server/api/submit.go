package api

import (
	"cmp"
	"slices"

	"quorate/internal/base/openfiles"
	"quorate/internal/core/access"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

var errOnlyReviews = request.Errorf(request.CodeKeyNotListed, "key",
	"the policy lists no requester with this key, so at most it can approve or reject; the batch can still count if a requester gets the key")

// submit answers once the group has acknowledged the batch, or later if the call asks to wait.
func submit(c *call) error {
	var key [32]byte
	var signature [64]byte
	if !wire.DecodeHex(key[:], c.r.Header.Get(wire.HeaderKey)) {
		return request.Errorf(request.CodeBadSignature, wire.HeaderKey, "the header must hold the requester's Ed25519 public key, as 64 hex digits")
	}
	if !wire.DecodeHex(signature[:], c.r.Header.Get(wire.HeaderSignature)) {
		return request.Errorf(request.CodeBadSignature, wire.HeaderSignature, "the header must hold an Ed25519 signature, as 128 hex digits")
	}
	if c.group.Committee().Retired(key[:]) { // whatever a policy says of it
		return errNotListed
	}
	_, operator := c.group.Committee().Member(key[:]) // operators approve, unless the policy names others
	if err := c.require(func(keys *access.Keys) bool { return keys.Listed(key) || operator || keys.Approves(key) }, errNotListed); err != nil {
		return err
	}
	w, err := c.parseWish()
	if err != nil {
		return err
	}
	batch, err := c.batch(key, signature)
	if err != nil {
		return err
	}
	mayAct := func(keys *access.Keys) bool { return keys.Listed(key) || slices.ContainsFunc(batch.Items, mayApprove) }
	if err := c.require(mayAct, errOnlyReviews); err != nil {
		return err
	}
	if err := c.expect(len(batch.Items)); err != nil {
		return err
	}
	c.submitted = batch
	c.exchangeMilestones()
	answers, err := c.order(batch)
	if err != nil {
		return err
	}
	for i := range answers {
		answers[i].Err = cmp.Or(batch.Items[i].Invalid, answers[i].Err) // the plan takes a bad approval for a withdrawal by an unlisted key
		label(&answers[i], batch.Items[i].Treasury, batch.Items[i].ID)
		c.interpret(&answers[i], &batch.Items[i])
	}
	c.follow(batch, answers, w)
	for i := range answers {
		if answers[i].Status == request.Refused { // during the wait, so the answer is that refusal
			answers[i].TooLate = nil
		}
	}
	return c.results(answers, w.receipts)
}

// interpret says what the plan's answer means for an item that cancels, approves or rejects.
func (c *call) interpret(a *request.Answer, item *request.Withdrawal) {
	switch {
	case item.Invalid != nil:
	case a.Err != nil && item.Reason != "" && c.group.Keys().Plan() < treasury.RejectVersion:
		a.Err = request.ErrNoRejections
	case item.Release && c.group.Keys().Plan() < charter.FirstScreeningPlan:
		a.Err = request.ErrNoReleases
	case a.Err != nil && item.Reviews != "":
		a.Err = request.UncountedApproval(a.Err)
	case a.Err != nil || a.Status == request.Refused:
	case item.Cancel:
		a.TooLate = request.Refusal(request.CodeTooLate)
	case item.Reason != "" && a.Status != request.Pending:
		a.TooLate = request.ErrReviewOver
	}
}

// follow moves a batch's answers on as the call wishes. One whose treasury has removed the key meanwhile stays as it
// was: the key may learn nothing later, and an error would hide an acknowledgement.
func (c *call) follow(batch *request.Batch, answers []request.Answer, w wish) {
	var acknowledged []request.Answer
	if w.status != request.Unknown {
		acknowledged = slices.Clone(answers)
	}
	key, keys := batch.Key, c.group.Keys()
	c.await(answers, w, func(i int) string { // a retry's record may have a name that the requester once had
		if batch.Items[i].Reviews != "" {
			return answers[i].Requester
		}
		return cmp.Or(keys.Requester(key, batch.Items[i].Treasury), answers[i].Requester)
	})
	c.itemize(answers, w, request.Committed, itemizeWait) // a first acknowledgement doesn't wait for its time
	if _, operator := c.group.Committee().Member(key[:]); operator {
		return
	}
	keys = c.group.Keys()
	for i, earlier := range acknowledged {
		item := &batch.Items[i]
		if own := item.Reviews == "" && keys.Requester(key, item.Treasury) != ""; !own && !keys.Reads(key, item.Treasury) {
			answers[i] = earlier
		}
	}
}

func mayApprove(item request.Withdrawal) bool {
	return item.Reviews != "" || item.Release || item.Invalid != nil
}

// batch reads the body, and takes room for it. The signature comes before the parser, so that a
// forger's cost is fixed. Only the body says whose room it takes: cancels and approvals have their own.
func (c *call) batch(key [32]byte, signature [64]byte) (*request.Batch, error) {
	keys := c.group.Keys()
	signed := request.Batch{Treasury: c.treasury, Key: key, Signature: signature}
	err := c.receive(string(key[:]), func(body []byte) error {
		signed.Body = body
		return c.checkSigned(&signed)
	})
	if err != nil {
		return nil, err
	}
	openfiles.Trust(c.r.Context())
	batch, err := request.ParseFor(c.treasury, c.charter.Network, key, signature, signed.Body)
	if c.misworded = err != nil; c.misworded {
		return nil, err
	}
	return batch, c.enter(&c.gate.submissions, holder{keys.ShareOf(batch), key})
}

// checkSigned fails unless the batch's key signed it for this group.
func (c *call) checkSigned(b *request.Batch) error {
	if b.NamesAnother(c.charter.Fingerprint()) {
		return request.ErrOtherCharter
	}
	if err := b.Verify(c.charter.Audience()); err != nil {
		e := explain(err)
		return request.Errorf(e.Code, e.Field, "%s; give the client the charter, or sign for the audience that 'quorate charter show' prints", e.Message)
	}
	if !c.charter.Bound() && !b.Names(c.charter.Fingerprint()) {
		return request.ErrNoTag
	}
	return nil
}

func (c *call) order(b *request.Batch) ([]request.Answer, error) {
	for _, item := range b.Items {
		if item.Invalid == nil {
			return c.orderInTurn(b)
		}
	}
	// No item can be recorded, so the other signers needn't hear of this batch.
	answers := make([]request.Answer, len(b.Items))
	for i, item := range b.Items {
		answers[i].Err = item.Invalid
	}
	return answers, nil
}
