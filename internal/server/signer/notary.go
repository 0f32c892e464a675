package signer

import (
	"context"
	"time"

	"quorate/internal/core/notary"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/server/peer"
)

var errNoOrderedState = &request.Error{Code: request.CodeRecovering, Message: "this signer is catching up with its group"}

// Prove returns a proof for each record, of any age, which this signer has given as received, refused or
// confirmed. It takes one exchange with the peers, and no round.
func (s *Signer) Prove(ctx context.Context, records []request.Record) ([]receipt.Proof, error) {
	return s.notary.Prove(ctx, callerOf(ctx), records)
}

// notaryHost is the signer, as its notary sees it.
type notaryHost struct{ *Signer }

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
		t := l.replica.OrderedState(now)
		if t == nil || ctx.Err() != nil {
			answer(notary.Page{}, errNoOrderedState)
			return
		}
		began, records := time.Now(), make([]request.Record, len(numbers))
		for i, number := range numbers {
			var err error
			if records[i], err = t.Request(number); err != nil {
				l.replica.Reread(now, err, func(now time.Time) { read(l, now, answer) }, func(err error) { answer(notary.Page{}, err) })
				return
			}
		}
		answer(notary.Page{Records: records, Took: time.Since(began)}, nil)
	}
	return ask(ctx, h.Signer, read)
}
