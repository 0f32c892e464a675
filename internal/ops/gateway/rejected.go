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

// parked is the first message of a treasury that the back end has not taken.
type parked struct {
	message
	err   error
	tried time.Time
}

// blamesMessage reports whether failed tries suggest that other messages would be taken.
func blamesMessage(err error, tries int, since time.Duration) bool {
	switch status, _ := errors.AsType[rejection](err); status {
	case http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return tries >= patientTries
	case 0, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return false
	}
	return since >= patientTime
}

// postOrPark posts some events. If they are rejected, it posts each treasury's apart, and parks those that still are.
func (w *Webhook) postOrPark(ctx context.Context, events []message) error {
	m := w.pack(events)
	err := w.post(ctx, m)
	if err == nil || ctx.Err() != nil {
		return err
	}
	var order []uint32
	parts := map[uint32][]message{}
	for _, e := range events {
		if parts[e.treasury] == nil {
			order = append(order, e.treasury)
		}
		parts[e.treasury] = append(parts[e.treasury], e)
	}
	if len(order) == 1 {
		w.parked = append(w.parked, parked{w.pack(parts[m.treasury]), err, time.Now()})
		w.delivered.Store(new(w.delivered.Load().parking(m.treasury)))
		return nil
	}
	for _, treasury := range order {
		if err := w.postOrPark(ctx, parts[treasury]); err != nil {
			return err
		}
	}
	return nil
}

// retryParked tries the messages that are due, until one fails. It returns errUnparked if any was taken.
func (w *Webhook) retryParked(ctx context.Context) (unparked error) {
	for len(w.parked) > 0 && time.Since(w.parked[0].tried) >= retryParkedEvery {
		p := w.parked[0]
		if w.parked, p.err = w.parked[1:], w.try(ctx, p.message); p.err != nil {
			w.parked = append(w.parked, p)
			w.parked[0].tried = time.Now() // so failures cost the other treasuries one try at a time
			break
		}
		w.delivered.Store(new(w.delivered.Load().passing(p.treasury, p.Sequence)))
		unparked = errUnparked
	}
	return unparked
}

func (w *Webhook) isParked(treasury uint32) bool {
	return slices.ContainsFunc(w.parked, func(p parked) bool { return p.treasury == treasury })
}
