package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"quorate/internal/core/request"
)

// A gateway of all treasuries parks one whose message the back end keeps rejecting, so that the others go on. It keeps
// that treasury's cursor, and tries that message again now and then. Order then holds only within each treasury.

const (
	patientTries = 3           // before a status that blames the message is believed
	patientTime  = time.Minute // likewise for one such as 500, which a back end gives both for one bad event and while it is broken

	retryParkedEvery = time.Second
)

var errUnparked = request.Errorf(request.CodeConflict, "", "a treasury can go on from its own cursor")

// parked is the first events of a treasury that the back end has not taken.
type parked struct {
	events []event
	err    error
	tried  time.Time
	asked  time.Time // the back end has asked for no try before then
}

func (p parked) due() bool {
	return time.Since(p.tried) >= retryParkedEvery && time.Since(p.asked) >= 0
}

// blamesMessage reports whether failed tries suggest that other messages would be taken.
func blamesMessage(err error, tries int, since time.Duration) bool {
	switch refused, _ := errors.AsType[rejection](err); refused.status {
	case http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return tries >= patientTries
	case 0, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return false
	}
	return since >= patientTime
}

// parkRejected follows the rejection of some events. It posts each treasury's apart, and parks those that are rejected alone.
func (w *Webhook) parkRejected(ctx context.Context, events []event, rejected error) error {
	var order []uint32
	parts := map[uint32][]event{}
	for _, e := range events {
		if parts[e.treasury] == nil {
			order = append(order, e.treasury)
		}
		parts[e.treasury] = append(parts[e.treasury], e)
	}
	if len(order) == 1 {
		w.parked = append(w.parked, parked{parts[order[0]], rejected, time.Now(), time.Now().Add(askedWait(rejected))})
		w.queues.park(order[0])
		return nil
	}
	for _, treasury := range order {
		if err := w.postAll(ctx, parts[treasury]); err != nil {
			return err
		}
	}
	return nil
}

// retryParked tries the messages that are due, until one fails. It returns errUnparked if any was taken.
func (w *Webhook) retryParked(ctx context.Context) (unparked error) {
	for {
		i := slices.IndexFunc(w.parked, parked.due)
		if i < 0 {
			return unparked
		}
		p := w.parked[i]
		w.parked = slices.Delete(w.parked, i, i+1)
		m := w.pack(p.events)
		p.err = w.send(ctx, m.ID, m.text)
		if tooMuch(p.events, p.err) { // the rest come again once these are taken
			p.events = halfOf(p.events).fitting(p.events)
		}
		if p.err != nil {
			p.asked = time.Now().Add(askedWait(p.err))
			w.parked = append(w.parked, p)
			for i := range w.parked { // so failures cost the other treasuries one try at a time
				w.parked[i].tried = time.Now()
			}
			return unparked
		}
		last := p.events[len(p.events)-1]
		w.queues.pass(last.treasury, last.Sequence)
		unparked = errUnparked
	}
}

func (w *Webhook) isParked(treasury uint32) bool {
	return slices.ContainsFunc(w.parked, func(p parked) bool { return p.events[0].treasury == treasury })
}
