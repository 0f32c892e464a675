package signer

import (
	"context"
	"time"

	"quorate/internal/core/notary"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/server/peer"
)

// Prove returns a proof for each record, of any age, which this signer has given as received, refused or
// confirmed. It takes one exchange with the peers, and no round.
func (s *Signer) Prove(ctx context.Context, records []request.Record) ([]receipt.Proof, error) {
	t := s.present.Load()
	if t == nil {
		return nil, errUnseated
	}
	return t.notary.Prove(ctx, callerOf(ctx), records)
}

// notaryHost is the signer, as its notary sees it.
type notaryHost struct {
	*Signer
	*tenure
}

var _ notary.Host = notaryHost{}

func (h notaryHost) Send(to int, data []byte) { h.links.Send(to, peer.Live, data) }

func (h notaryHost) Notaries() order.Set {
	notaries := order.Set(0).With(h.self)
	for member, link := range h.links.Peers() {
		if link.Heard {
			notaries = notaries.With(member)
		}
	}
	return notaries
}

func (h notaryHost) Read(ctx context.Context, numbers []uint64) (notary.Page, error) {
	var read func(*loop, time.Time, func(notary.Page, error))
	read = func(l *loop, now time.Time, answer func(notary.Page, error)) {
		if ctx.Err() != nil {
			answer(notary.Page{}, replica.ErrUnordered)
			return
		}
		page := notary.Page{Records: make([]request.Record, len(numbers))}
		job := func(v *plan.View) (err error) {
			began := time.Now()
			for i := 0; i < len(numbers) && err == nil; i++ {
				page.Records[i], err = v.Request(numbers[i])
			}
			page.Took = time.Since(began)
			return err
		}
		l.replica.ReadOrdered(now, job, func(now time.Time, err error) {
			if err == nil {
				answer(page, nil)
			} else {
				l.replica.Reread(now, err, func(now time.Time) { read(l, now, answer) }, func(err error) { answer(notary.Page{}, err) })
			}
		})
	}
	return ask(ctx, h.Signer, read)
}
