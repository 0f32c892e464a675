package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// Webhooks keep two invariants:
//
//   - An event is posted only once the back end has taken every earlier one of its treasury. Other treasuries go ahead
//     of one that floods (queues.go), doesn't list the key for now, or is parked (rejected.go). None is ever skipped:
//     see [progress].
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
	typeUncredited  = "uncredited.recorded"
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
		case t == typeUncredited:
			f.Uncredited = true
		case ofRequest && err == nil && status != client.Unknown:
			f.Statuses = append(f.Statuses, status)
		default:
			return f, fmt.Errorf("%q is not %s, %s, %s or withdrawal.STATUS", t, typeDeposit, typeTransaction, typeUncredited)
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

	treasury uint32            // of an event
	after    []<-chan struct{} // the ends of the posts that it must follow: see [herald]
}

// held reports whether a post that it must follow is still open.
func (m message) held() bool {
	for _, ended := range m.after {
		select {
		case <-ended:
		default:
			return true
		}
	}
	return false
}

// Webhook posts a client's events to one endpoint, in order within each treasury, and at least once.
type Webhook struct {
	Client   *client.Client
	Filter   client.Filter
	Endpoint *Endpoint
	Cursor   *Cursor
	Batch    int // the most events in a message of the type "batch", or 0 for a message each
	Log      *slog.Logger

	queues   queues
	room     room
	parked   []parked // the next to be tried is first
	storedAt time.Time
	delivery delivery
	heralds  []*herald
	silence  time.Duration // 0 for silenceLimit
}

// run returns an error only if the cursor is not one of the group's. Going on from another would skip events.
func (w *Webhook) run(ctx context.Context) error {
	w.room = maxBatchBytes
	for {
		err, pause := w.follow(ctx), lastRetry
		switch explain(err).Code {
		case client.CodeCursorAhead, client.CodeCursorExpired:
			return fmt.Errorf("webhooks can't go on from event %d: %w; reconcile from the lists, remove %s if it exists, and give --webhook-after",
				w.queues.progress().start(), err, w.Cursor.path)
		case client.CodeConflict: // other treasuries are to be followed now
			pause = firstRetry
		default:
			w.report(ctx, ofEvents, err)
		}
		if !sleep.For(ctx, pause) {
			return w.Cursor.store(w.queues.progress())
		}
	}
}

// survey reads the key's place in the policies, and returns the progress and the filter with which to open a stream.
func (w *Webhook) survey(ctx context.Context) (progress, client.Filter, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	from, filter := w.queues.progress(), w.Filter
	if n := w.Client.Number(); n != client.All {
		own, err := w.Client.Name(ctx)
		l := wire.Listing{Treasury: n, Requester: cmp.Or(own.Name, own.Former)}
		if err == nil && !from.fits(l) {
			err = fmt.Errorf("%s follows the requester %q, and this key is not that one's: use its key, or give this gateway its own --state", w.Cursor.path, from.Names[n])
		}
		filter.Requester = whose(l)
		return from.naming(l), filter, err
	}
	all, err := w.Client.Listings(ctx)
	filter.Listings = &all
	for i, l := range all.Listings {
		all.Listings[i].Dropped = l.Dropped || w.isParked(l.Treasury)
	}
	return from.following(hex.EncodeToString(w.Client.PublicKey()), all.Listings), filter, err
}

// follow delivers the events of one stream. If that ends, it posts one more turn, and leaves the rest to be read again.
func (w *Webhook) follow(ctx context.Context) error {
	from, filter, err := w.survey(ctx)
	if err != nil {
		return err
	}
	w.queues.reset(from, min(maxCut, max(len(from.Followed)-1, 0)))
	if left := from.unlisted(); len(left) > 0 {
		w.Log.Warn("some treasuries don't list this key under the name that it had, so their webhooks wait", "count", len(left), "first", left[0])
	}
	fingerprint := w.Client.Charter().Fingerprint()
	f := feed{Webhook: w, filter: filter, prefix: fmt.Sprintf("evt_%x_", fingerprint[:8]), news: make(chan struct{}, 1)}
	reading, stop := context.WithCancelCause(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop(nil)
	readers.Go(func() { stop(f.read(reading, from.start())) })
	readers.Go(func() { stop(f.refill(reading)) })
	for reading.Err() == nil {
		select {
		case <-f.news:
		case <-reading.Done():
		}
		turn := w.queues.turn(max(leastTurn, w.Batch))
		if err := w.deliver(ctx, turn); err != nil {
			return err
		}
		if len(turn) > 0 {
			f.wake()
		}
	}
	return context.Cause(reading)
}

func messageOf(prefix string, e client.NumberedEvent) message {
	m := message{ID: fmt.Sprint(prefix, e.Sequence), Sequence: e.Sequence}
	switch {
	case e.Deposit != nil:
		m.Type, m.Data, m.treasury = typeDeposit, e.Deposit, e.Deposit.Treasury
	case e.Transaction != nil:
		m.Type, m.Data, m.treasury = typeTransaction, e.Transaction, e.Transaction.Treasury
	case e.Uncredited != nil:
		m.Type, m.Data, m.treasury = typeUncredited, e.Uncredited, e.Uncredited.Treasury
	default:
		m.Type, m.Data, m.treasury = "withdrawal."+e.Request.Status.String(), e.Request, e.Request.Treasury
	}
	return m
}

// deliver posts a turn's events.
func (w *Webhook) deliver(ctx context.Context, events []event) error {
	if err := w.postAll(ctx, events); err != nil {
		return err
	}
	if err := w.storeIfDue(); err != nil {
		return err
	}
	if len(w.parked) > 0 {
		w.report(ctx, ofEvents, slices.MinFunc(w.parked, func(a, b parked) int { return cmp.Compare(a.events[0].Sequence, b.events[0].Sequence) }).err)
	} else {
		w.report(ctx, ofEvents, nil)
	}
	return w.retryParked(ctx)
}

func (w *Webhook) storeIfDue() error {
	if time.Since(w.storedAt) < storeEvery {
		return nil
	}
	w.storedAt = time.Now()
	return w.Cursor.store(w.queues.progress())
}

// postAll posts some events in as many messages as their size takes, but for those of a treasury that it has to park.
func (w *Webhook) postAll(ctx context.Context, events []event) error {
	for len(events) > 0 {
		batch := events[:min(len(events), max(w.Batch, 1))]
		part := w.room.fitting(batch)
		switch err := w.post(ctx, part); {
		case err == nil:
			w.queues.take(part)
			events = events[len(part):]
			if len(part) < len(batch) {
				w.room = w.room.grown()
			}
		case ctx.Err() != nil:
			return err
		case tooMuch(part, err):
			w.room = halfOf(part)
		default:
			if err := w.parkRejected(ctx, part, err); err != nil {
				return err
			}
			events = slices.DeleteFunc(events[len(part):], func(e event) bool { return w.isParked(e.treasury) })
		}
		if err := w.storeIfDue(); err != nil {
			return err
		}
	}
	return nil
}

// post tries until the back end takes the events, they are too much for it, or ctx ends. For all treasuries, it also
// gives up on a message that is at fault.
func (w *Webhook) post(ctx context.Context, events []event) error {
	m, began, pause := w.pack(events), time.Now(), firstRetry
	for tries := 1; ; tries++ {
		err := w.send(ctx, m.ID, m.text)
		if err == nil || tooMuch(events, err) || w.Client.Number() == client.All && blamesMessage(err, tries, time.Since(began)) {
			return err
		}
		w.report(ctx, ofEvents, err)
		if !sleep.For(ctx, max(pause, askedWait(err))) {
			return ctx.Err()
		}
		pause = min(2*pause, lastRetry)
	}
}
