package api

import (
	"quorate/internal/base/openfiles"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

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
	requester, err := c.requester(key[:])
	if err != nil {
		return err
	}
	if requester == "" {
		return errNotListed
	}
	w, err := c.parseWish()
	if err != nil {
		return err
	}
	batch, err := c.batch(requester, key, signature)
	if err != nil {
		return err
	}
	if err := c.expect(len(batch.Items)); err != nil {
		return err
	}
	c.submitted = batch
	answers, err := c.order(batch)
	if err != nil {
		return err
	}
	for i := range answers {
		answers[i].ID = batch.Items[i].ID
	}
	c.await(requester, answers, w)
	return c.results(answers, w.receipts)
}

// batch reads the body, and takes room for it. The signature comes before the parser, so that a
// forger's cost is fixed.
func (c *call) batch(requester string, key [32]byte, signature [64]byte) (*request.Batch, error) {
	if !c.gate.submissions.admits(requester, c.weight()) {
		return nil, errNoRoom
	}
	signed := request.Batch{Key: key, Signature: signature}
	err := c.receive(requester, func(body []byte) error {
		signed.Body = body
		return c.checkSigned(&signed)
	})
	if err != nil {
		return nil, err
	}
	openfiles.Trust(c.r.Context())
	if err := c.enter(&c.gate.submissions, requester); err != nil {
		return nil, err
	}
	batch, err := request.Parse(c.charter.Network, key, signature, signed.Body)
	c.misworded = err != nil
	return batch, err
}

// checkSigned fails unless the batch's key signed it for this group.
func (c *call) checkSigned(b *request.Batch) error {
	if b.NamesAnother(c.charter.Fingerprint()) {
		return request.ErrOtherCharter
	}
	if err := b.Verify(c.charter.Audiences()...); err != nil {
		e := explain(err)
		return request.Errorf(e.Code, e.Field, "%s%s", e.Message, c.charter.SigningAdvice())
	}
	if c.charter.NeedsTag() && !b.Names(c.charter.Fingerprint()) {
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
