package client

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"quorate/internal/api/wire"
	"quorate/internal/bitcoin"
	"quorate/internal/request"
)

// batch carries calls to their acknowledgement or refusal.
type batch struct {
	c       *Client
	calls   []*call  // those still open; replaced and never changed, since tries share it
	signed  *message // of calls; nil until needed
	anchors int      // book.anchors before the first try
	// unsure counts the tries that may have been ordered: all but those that got a final error.
	unsure atomic.Int32
}

// answers is one signer's results for the calls that it was sent.
type answers struct {
	calls   []*call
	results []Result
}

func (b *batch) deliver(signer int) {
	var err error
	if signer == anySigner {
		err = consult(b.c.ctx, b.c, question[answers]{
			kind:   submitting,
			weight: len(b.calls),
			try:    b.try,
			need:   b.need,
			heard:  func(signer int, a answers) { b.hear(signer, a, b.c.charter.Vouchers()) },
		})
	} else {
		err = b.deliverVia(signer)
	}
	if err == nil {
		return
	}
	b.c.book.mu.Lock()
	defer b.c.book.mu.Unlock()
	for _, c := range b.calls {
		switch {
		case !c.open():
		case finalError(err) != nil && (b.unsure.Load() > 0 || c.status != Unknown):
			// A key can be removed between two tries, so this no says nothing of the earlier one.
			b.c.book.abandon(c, request.Errorf(CodeUnavailable, "", "an earlier try may stand, but signers now answer: %v", err))
		default:
			b.c.book.abandon(c, err)
		}
	}
}

func (b *batch) deliverVia(signer int) error {
	ctx, cancel := context.WithTimeout(b.c.ctx, callTimeout)
	defer cancel()
	a, err := b.try()(ctx, b.c.signers[signer])
	if err == nil {
		b.hear(signer, a, 1)
	}
	return err
}

// need drops the calls that are settled, so that a dispute over one item doesn't make the signers
// order the whole batch again.
func (b *batch) need() (need int) {
	b.c.book.mu.Lock()
	defer b.c.book.mu.Unlock()
	var open []*call
	for _, c := range b.calls {
		if !c.open() {
			continue
		}
		open, need = append(open, c), max(need, 1)
		if c.verdicts != nil {
			need = max(need, b.c.charter.Vouchers()-c.verdicts.most())
		}
	}
	if len(open) < len(b.calls) {
		b.calls, b.signed = open, nil
	}
	return need
}

func (b *batch) try() try[answers] {
	if b.signed == nil {
		b.signed = b.sign()
	}
	calls, m := b.calls, *b.signed
	b.unsure.Add(1)
	return func(ctx context.Context, e *endpoint) (answers, error) {
		got, err := fetch[wire.Results](ctx, e, m)
		a := answers{calls, got.Results}
		if err == nil {
			err = a.check(e)
		}
		if finalError(err) != nil {
			b.unsure.Add(-1)
		}
		return a, err
	}
}

func (b *batch) sign() *message {
	var text request.Body
	for _, c := range b.calls {
		text.Add(c.ID, c.Address, bitcoin.Amount(c.Amount))
	}
	body := text.Bytes()
	signature := request.Sign(b.c.key, b.c.charter.Address(), body)
	return &message{path: "withdrawals", body: body, header: http.Header{
		wire.HeaderKey:       {hex.EncodeToString(b.c.key.Public().(ed25519.PublicKey))},
		wire.HeaderSignature: {hex.EncodeToString(signature[:])},
	}}
}

var errMisfit = errors.New("the answer doesn't fit the question")

// check makes sure that each result is a yes to its own call, or a final no.
func (a answers) check(e *endpoint) error {
	if len(a.results) != len(a.calls) {
		return e.broken(errMisfit)
	}
	for i, c := range a.calls {
		switch r := &a.results[i]; {
		case r.ID != c.ID, r.Error == nil && !c.accepted(r):
			return e.broken(errMisfit)
		case r.Error != nil && (!r.Error.Err().Final() || r.Error.Code == CodeUnknownRequester):
			return r.Error.Err() // it is about the whole batch
		}
	}
	return nil
}

func (b *batch) hear(signer int, a answers, vouchers int) {
	book, now := b.c.book, time.Now()
	book.mu.Lock()
	defer book.mu.Unlock()
	for i, c := range a.calls {
		r := &a.results[i]
		if !c.open() || !credible(&c.verdicts, signer, r, vouchers) {
			continue
		}
		book.settle(c, r, signer, now)
		// The stream is sure to bring the confirmation only of a request that is younger than
		// both the call and the stream.
		if r.Retry || b.anchors != book.anchors {
			book.addDoubt(c)
		}
	}
}
