package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
)

// Webhooks keep two invariants:
//
//   - An event is posted only once the back end has taken every earlier one, but for those of a treasury that
//     doesn't list the key for now. None is ever skipped: see [progress].
//   - The stored cursor never passes an event that the back end hasn't taken. It may lag, which costs only repeats.

const (
	// MaxBatch is the most events that one webhook may carry.
	MaxBatch = 1000

	storeEvery = time.Second // a crash repeats about this much
	firstRetry = 50 * time.Millisecond
	lastRetry  = 5 * time.Second
)

// The types of events, beside "withdrawal." and a status.
const (
	typeDeposit     = "deposit.confirmed"
	typeTransaction = "transaction.confirmed"
	typeBatch       = "batch"
)

// DefaultTypes are the events on which a back end moves its customers' money.
var DefaultTypes = []string{typeDeposit, "withdrawal.confirmed", "withdrawal.refused"}

// ParseTypes returns the filter for some types of events.
func ParseTypes(types []string) (client.Filter, error) {
	f := client.Filter{Statuses: []client.Status{}}
	if len(types) == 0 {
		return f, errors.New("name at least one type of event")
	}
	for _, t := range types {
		name, ofRequest := strings.CutPrefix(t, "withdrawal.")
		switch status, err := request.ParseStatus(name); {
		case t == typeDeposit:
			f.Deposits = true
		case t == typeTransaction:
			f.Transactions = true
		case ofRequest && err == nil && status != client.Unknown:
			f.Statuses = append(f.Statuses, status)
		default:
			return f, fmt.Errorf("%q is not %s, %s or withdrawal.STATUS", t, typeDeposit, typeTransaction)
		}
	}
	return f, nil
}

// message is a webhook's body, or one event in a batch.
type message struct {
	// ID depends only on the group and the sequence, so a back end can discard the repeats of any gateway by it.
	ID       string `json:"id"`
	Type     string `json:"type"`
	Sequence uint64 `json:"sequence"` // a batch has its last event's
	Data     any    `json:"data"`
}

// Webhook posts a client's events to one endpoint, in order and at least once.
type Webhook struct {
	Client   *client.Client
	Filter   client.Filter
	Endpoint *Endpoint
	Cursor   *Cursor
	Batch    int // the most events in a message of the type "batch", or 0 for a message each
	Log      *slog.Logger

	waiting   []message // fewer than a batch
	storedAt  time.Time
	delivered atomic.Pointer[progress]
	problem   atomic.Pointer[string] // nil unless the last try failed
}

// run returns an error only if the cursor is not one of the group's. Going on from another would skip events.
func (w *Webhook) run(ctx context.Context) error {
	for {
		err, pause := w.follow(ctx), lastRetry
		switch explain(err).Code {
		case client.CodeCursorAhead, client.CodeCursorExpired:
			return fmt.Errorf("webhooks can't go on from event %d: %w; reconcile from the lists, remove %s if it exists, and give --webhook-after",
				w.delivered.Load().start(), err, w.Cursor.path)
		case client.CodeConflict: // other treasuries list the key now
			pause = firstRetry
		default:
			w.complain(ctx, err)
		}
		if !sleep.For(ctx, pause) {
			return w.Cursor.store(*w.delivered.Load())
		}
	}
}

// follow delivers the events of one stream.
func (w *Webhook) follow(ctx context.Context) error {
	from := *w.delivered.Load()
	if w.Client.Number() == client.All {
		treasuries, err := listing(ctx, w.Client)
		if err != nil {
			return err
		}
		from = from.following(treasuries)
		w.delivered.Store(&from)
		if left := from.unlisted(); len(left) > 0 {
			w.Log.Warn("some treasuries no longer list this key, so their webhooks wait", "count", len(left), "first", left[0])
		}
	}
	filter, fingerprint := w.Filter, w.Client.Charter().Fingerprint()
	prefix := fmt.Sprintf("evt_%x_", fingerprint[:8])
	w.waiting, filter.Treasuries = nil, from.Followed
	return w.Client.NumberedEvents(ctx, from.start(), filter, func(e client.NumberedEvent) error {
		if e.Cursor != nil {
			return w.deliver(ctx, *e.Cursor)
		}
		m, treasury := messageOf(prefix, e)
		if e.Sequence <= from.of(treasury) { // the stream went back for another treasury
			return nil
		}
		if w.waiting = append(w.waiting, m); len(w.waiting) < w.Batch {
			return nil
		}
		return w.deliver(ctx, e.Sequence)
	})
}

func messageOf(prefix string, e client.NumberedEvent) (m message, treasury uint32) {
	m = message{ID: fmt.Sprint(prefix, e.Sequence), Sequence: e.Sequence}
	switch {
	case e.Deposit != nil:
		m.Type, m.Data, treasury = typeDeposit, e.Deposit, e.Deposit.Treasury
	case e.Transaction != nil:
		m.Type, m.Data, treasury = typeTransaction, e.Transaction, e.Transaction.Treasury
	default:
		m.Type, m.Data, treasury = "withdrawal."+e.Request.Status.String(), e.Request, e.Request.Treasury
	}
	return m, treasury
}

// deliver posts the events that wait, which are all that there are up to the cursor.
func (w *Webhook) deliver(ctx context.Context, cursor uint64) error {
	if len(w.waiting) > 0 {
		m := w.waiting[0]
		if last := w.waiting[len(w.waiting)-1].Sequence; w.Batch > 0 {
			m = message{ID: fmt.Sprint(m.ID, "_", last), Type: typeBatch, Sequence: last, Data: w.waiting}
		}
		if err := w.post(ctx, m); err != nil {
			return err
		}
		w.waiting = w.waiting[:0]
	}
	taken := w.delivered.Load().reaching(cursor)
	w.delivered.Store(&taken)
	if time.Since(w.storedAt) >= storeEvery {
		if err := w.Cursor.store(taken); err != nil {
			return err
		}
		w.storedAt = time.Now()
	}
	if w.problem.Swap(nil) != nil {
		w.Log.Info("webhooks are being delivered again", "cursor", cursor)
	}
	return nil
}

// post tries until the back end takes the message, or ctx ends.
func (w *Webhook) post(ctx context.Context, m message) error {
	body := line(m)
	for pause := firstRetry; ; pause = min(2*pause, lastRetry) {
		err := w.Endpoint.post(ctx, m.ID, body[:len(body)-1])
		if err == nil {
			return nil
		}
		if w.complain(ctx, fmt.Errorf("%s was not taken: %w", m.ID, err)); !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
}

// complain shows a problem in the gateway's health, and logs it if it is news.
func (w *Webhook) complain(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	if before := w.problem.Swap(new(err.Error())); before == nil || *before != err.Error() {
		w.Log.Warn("webhooks are held up, and will be tried again", "error", err)
	}
}
