package client

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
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
	kind    *kind

	evictions int         // guarded by the book's lock
	failed    atomic.Bool // a try has failed since [batch.shedLate] last looked
}

// signed is a batch as it is sent.
type signed struct {
	message
	signature [64]byte
	treasury  uint32 // that it is signed for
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
	for _, c := range b.calls {
		b.c.learnName(c.treasury)
	}
	var err error
	if signer == anySigner {
		err = consult(b.c.ctx, b.c, question[answers]{
			kind:   b.kind,
			weight: len(b.calls),
			try:    b.try,
			forget: b.forget,
			need:   b.need,
			ticket: &b.ticket,
			heard:  func(signer int, a answers) { b.hear(signer, a, b.c.counts()) },
		})
	} else {
		err = b.deliverVia(signer)
	}
	if err == nil {
		return
	}
	err = mayYetCount(err)
	b.c.book.mu.Lock()
	defer b.c.book.mu.Unlock()
	for _, c := range b.calls {
		if b.holds(c) {
			b.c.book.abandon(c, err)
		}
	}
}

// mayYetCount returns the error of a call that carried a signed batch, as one that is not final. Every item was
// checked before it was signed, so the batch itself is sound, and can be ordered.
func mayYetCount(err error) error {
	if finalError(err) == nil {
		return err
	}
	return request.Errorf(CodeUnavailable, "", "the batch may yet be paid, but signers turn the call down: %v", err)
}

func (b *batch) deliverVia(signer int) error {
	for b.need() > 0 {
		a, err := readVia(b.c.ctx, b.c, signer, b.try())
		if err == nil {
			b.hear(signer, a, counts{1, 1})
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
	b.shedLate(now)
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

func (b *batch) forget() {
	b.c.book.mu.Lock()
	defer b.c.book.mu.Unlock()
	for _, c := range b.calls {
		if b.holds(c) {
			c.ballot = nil
		}
	}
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
	m.answered = func(header http.Header) { c.hearOutage(calls[0], header) }
	return func(ctx context.Context, e *endpoint) (answers, error) {
		var got wire.Results
		defer borrowResults(&got)()
		err := fetchInto(ctx, e.at(m.treasury), m.message, &got)
		if treasury, over := overShare(err); over && b.evict(treasury) {
			return answers{}, errWithdrawn
		}
		if err == nil {
			err = fit(got.Results, calls)
		}
		if err != nil {
			b.failed.Store(true)
			return answers{}, err
		}
		c.awaitNames(ctx, got.Results)
		t, err := c.examine(e.era, &got, &m.signature)
		if err != nil || t.lacksProof(calls) {
			c.router.shun(e.signer)
		}
		return answers{calls, t.words}, nil
	}
}

// overShare returns the treasury for whose sake a signer turned a batch away, if it names one.
func overShare(err error) (treasury uint32, named bool) {
	if e, ok := errors.AsType[*Error](err); ok && e.Code == CodeOverloaded && e.Field == "treasury" {
		return e.Treasury, true
	}
	return 0, false
}

func (c *Client) hearOutage(of *call, header http.Header) {
	if began, ended := wire.ParseOutage(header.Get(wire.HeaderOutage)); began > ended {
		now := time.Now()
		c.book.mu.Lock()
		defer c.book.mu.Unlock()
		of.batcher.gauge.skip(now.Add(-began), now.Add(-ended))
	}
}

var withReceipts = url.Values{"receipts": {"true"}}

func (b *batch) sign() *signed {
	text := request.Body{RetryIfShort: !slices.ContainsFunc(b.calls, func(c *call) bool { return !c.retryIfShort })}
	size := 0
	for _, c := range b.calls {
		size += len(c.ID) + len(c.Address)
	}
	text.Grow(len(b.calls), size)
	treasury := b.calls[0].treasury
	if spanning(b.calls) {
		treasury = 0
	}
	for _, c := range b.calls {
		if c.treasury == treasury {
			text.Add(c.ID, c.Address, bitcoin.Amount(c.Amount))
		} else {
			text.AddTo(c.treasury, c.ID, c.Address, bitcoin.Amount(c.Amount))
		}
		if c.retryIfShort && !text.RetryIfShort {
			text.RetryLastIfShort()
		}
	}
	return b.c.sign(treasury, &text)
}

func (c *Client) sign(treasury uint32, text *request.Body) *signed {
	body := text.Salted()
	if !c.charter.Bound() {
		body = request.AppendTag(body, c.charter.Fingerprint())
	}
	signature := request.Sign(c.key, request.Audience(c.charter.Audience(), treasury), body)
	return &signed{message{path: "withdrawals", query: withReceipts, body: body, header: http.Header{
		wire.HeaderKey:       {hex.EncodeToString(c.key.Public().(ed25519.PublicKey))},
		wire.HeaderSignature: {hex.EncodeToString(signature[:])},
	}}, signature, treasury}
}

// spanning reports whether calls are to several treasuries.
func spanning(calls []*call) bool {
	return slices.ContainsFunc(calls, func(c *call) bool { return c.treasury != calls[0].treasury })
}

var errMisfit = broken(errors.New("the answer doesn't fit the question"))

// fit makes sure that each result is about its own call, and has a request or a reason.
func fit(results []Result, calls []*call) error {
	if len(results) != len(calls) {
		return errMisfit
	}
	for i, c := range calls {
		switch r := &results[i]; {
		case !about(r, c.ref()), r.Status == Unknown && r.Error == nil:
			return errMisfit
		case r.Status == Unknown && (r.Error.Code == CodeKeyNotListed && !spanning(calls) || r.Error.Code == CodeUnknownRequester):
			return tame(r.Error) // it is about the whole batch
		}
	}
	return nil
}

// about reports whether r is a result for the request. One with no record needn't name the treasury.
func about(r *Result, asked ref) bool {
	if r.Status == Unknown {
		r.Treasury = asked.treasury
	}
	return ref{r.Treasury, r.ID} == asked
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

func (b *batch) hear(signer int, a answers, n counts) {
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
			believed, ok := c.ballot.believed(n)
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

// needPerson lists the answers that are not final, and that waiting won't change.
var needPerson = []Code{CodeClosed, CodeAmbiguous, CodeFeeLimit, CodeShortOfFunds, CodeShortOfVolume, CodeKeyNotListed, CodeUnknownTreasury}

// act acts on a word that is believed. The caller holds the book's lock.
func (b *batch) act(c *call, w *word, now time.Time) {
	book := b.c.book
	c.batch, c.ballot = nil, nil
	if w.objection != nil && !w.objection.Final() && !slices.Contains(needPerson, w.reason()) && c.batcher.signer == anySigner {
		book.postpone(c, w.objection)
		return
	}
	c.settled = true
	c.batcher.answered(now)
	book.settle(c, w.answer(c.Withdrawal), now)
	// The stream is sure to bring the confirmation only of a request that is younger than both the
	// call and the stream.
	if w.retry || !w.proved || c.rumoured || b.anchors != book.anchors {
		book.addDoubt(c)
	}
}
