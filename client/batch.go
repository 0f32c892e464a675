package client

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// batch carries calls to their acknowledgement or refusal, or until they are postponed.
type batch struct {
	c       *Client
	calls   []*call // those still open; replaced and never changed, since tries share it
	signed  *signed // of calls; nil until needed
	anchors int     // book.anchors before the first try
	place   place
	ticket  ticket

	settled, postponed int // how many calls went each way
}

// signed is a batch as it is sent.
type signed struct {
	message
	signature [64]byte
}

// answers is one signer's words on the calls that it was sent.
type answers struct {
	calls []*call
	words []word
}

// add takes charge of a call. The caller holds the book's lock, as for holds.
func (b *batch) add(c *call) {
	b.calls, c.batch = append(b.calls, c), b
}

func (b *batch) holds(c *call) bool { return c.batch == b }

func (b *batch) deliver(signer int) {
	b.c.learnName()
	var err error
	if signer == anySigner {
		err = consult(b.c.ctx, b.c, question[answers]{
			kind:   submitting,
			weight: len(b.calls),
			try:    b.try,
			need:   b.need,
			ticket: &b.ticket,
			heard:  func(signer int, a answers) { b.hear(signer, a, b.c.charter.WeakQuorum()) },
		})
	} else {
		err = b.deliverVia(signer)
	}
	if err == nil {
		return
	}
	if finalError(err) != nil {
		// Every item was checked before it was signed, so the batch itself is sound, and can be paid.
		err = request.Errorf(CodeUnavailable, "", "the batch may yet be paid, but signers turn the call down: %v", err)
	}
	b.c.book.mu.Lock()
	defer b.c.book.mu.Unlock()
	for _, c := range b.calls {
		if b.holds(c) {
			b.c.book.abandon(c, err)
		}
	}
}

func (b *batch) deliverVia(signer int) error {
	for b.need() > 0 {
		a, err := readVia(b.c.ctx, b.c, signer, b.try())
		if err == nil {
			b.hear(signer, a, 1)
		}
		if !errors.Is(err, errWithdrawn) {
			return err
		}
	}
	return nil
}

// need drops the calls that are withdrawn, and those that are settled, so that a dispute over one item
// doesn't make the signers order the whole batch again.
func (b *batch) need() (need int) {
	b.c.book.mu.Lock()
	defer b.c.book.mu.Unlock()
	var open []*call
	now, after := time.Now(), 0
	if b.ticket.waiting {
		after = b.ticket.callsAfter()
	}
	for _, c := range b.calls {
		if !b.holds(c) || c.withdrawn(now) || b.ticket.waiting && !b.c.book.worthSending(now, c, after) {
			continue
		}
		open, need = append(open, c), max(need, 1) // one with a receipt is enough
		if c.ballot != nil {
			need = max(need, c.ballot.need(b.c.charter.WeakQuorum()))
		}
	}
	if len(open) < len(b.calls) {
		b.calls, b.signed = open, nil
		b.place.shrink(len(open))
	}
	return need
}

func (b *batch) try() try[answers] {
	if b.signed == nil {
		b.signed = b.sign()
	}
	c, calls, m := b.c, b.calls, *b.signed
	m.withdrawn = func() bool {
		now := time.Now()
		return slices.ContainsFunc(calls, func(c *call) bool { return c.withdrawn(now) })
	}
	m.answered = func(header http.Header) { c.hearOutage(calls[0].batcher, header) }
	return func(ctx context.Context, e *endpoint) (answers, error) {
		var got wire.Results
		defer borrowResults(&got)()
		err := fetchInto(ctx, e, m.message, &got)
		if err == nil {
			err = fit(got.Results, calls)
		}
		if err != nil {
			return answers{}, err
		}
		t, err := c.examine(&got, c.name(ctx), &m.signature)
		if err != nil || t.lacksProof(calls) {
			c.router.shun(e.signer)
		}
		return answers{calls, t.words}, nil
	}
}

func (c *Client) hearOutage(l *batcher, header http.Header) {
	if began, ended := wire.ParseOutage(header.Get(wire.HeaderOutage)); began > ended {
		now := time.Now()
		c.book.mu.Lock()
		defer c.book.mu.Unlock()
		l.gauge.skip(now.Add(-began), now.Add(-ended))
	}
}

var withReceipts = url.Values{"receipts": {"true"}}

func (b *batch) sign() *signed {
	var text request.Body
	size := 0
	for _, c := range b.calls {
		size += len(c.ID) + len(c.Address)
	}
	text.Grow(len(b.calls), size)
	for _, c := range b.calls {
		text.Add(c.ID, c.Address, bitcoin.Amount(c.Amount))
	}
	body := text.Salted()
	if !b.c.charter.Bound() {
		body = request.AppendTag(body, b.c.charter.Fingerprint())
	}
	signature := request.Sign(b.c.key, b.c.charter.Audience(), body)
	return &signed{message{path: "withdrawals", query: withReceipts, body: body, header: http.Header{
		wire.HeaderKey:       {hex.EncodeToString(b.c.key.Public().(ed25519.PublicKey))},
		wire.HeaderSignature: {hex.EncodeToString(signature[:])},
	}}, signature}
}

var errMisfit = broken(errors.New("the answer doesn't fit the question"))

// fit makes sure that each result is about its own call, and has a request or a reason.
func fit(results []Result, calls []*call) error {
	if len(results) != len(calls) {
		return errMisfit
	}
	for i, c := range calls {
		switch r := &results[i]; {
		case r.ID != c.ID, r.Status == Unknown && r.Error == nil:
			return errMisfit
		case r.Status == Unknown && (r.Error.Code == CodeKeyNotListed || r.Error.Code == CodeUnknownRequester):
			return tame(r.Error) // it is about the whole batch
		}
	}
	return nil
}

// lacksProof reports whether a signer claims to have just recorded a request, and gave no receipt.
func (t *testimony) lacksProof(calls []*call) bool {
	for i, c := range calls {
		w := &t.words[i]
		if !t.covered[i] && w.status != Unknown && !w.retry && !w.conflicts(c.Withdrawal) {
			return true
		}
	}
	return false
}

func (b *batch) hear(signer int, a answers, weakQuorum int) {
	book, now := b.c.book, time.Now()
	var dissenters signerSet
	var acks []acknowledgement
	book.mu.Lock()
	for i, c := range a.calls {
		w := &a.words[i]
		if !b.holds(c) {
			continue
		}
		if !w.proved {
			c.ballot.add(signer, w)
			believed, ok := c.ballot.believed(weakQuorum)
			if !ok {
				continue
			}
			*w = believed
		}
		dissenters |= c.ballot.dissenters(w)
		if b.mayBeOld(c, w) {
			acks = append(acks, acknowledgement{c, w})
		} else {
			b.act(c, w, now)
		}
	}
	book.mu.Unlock()
	b.c.router.shunAll(dissenters)
	if len(acks) > 0 {
		b.actOnPresent(acks)
	}
}

// act acts on a word that is believed. The caller holds the book's lock.
func (b *batch) act(c *call, w *word, now time.Time) {
	book := b.c.book
	c.batch, c.ballot = nil, nil
	needsPerson := w.reason() == CodeClosed || w.reason() == CodeAmbiguous || w.reason() == CodeFeeLimit
	if w.objection != nil && !w.objection.Final() && !needsPerson && c.batcher == b.c.anyBatcher {
		b.postponed++
		book.postpone(c, w.objection)
		return
	}
	b.settled++
	c.batcher.answered(now)
	book.settle(c, w.answer(c.Withdrawal), now)
	// The stream is sure to bring the confirmation only of a request that is younger than both the
	// call and the stream.
	if w.retry || !w.proved || c.rumoured || b.anchors != book.anchors {
		book.addDoubt(c)
	}
}
