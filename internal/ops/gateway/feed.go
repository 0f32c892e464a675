package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/client"
)

// silenceLimit is how long a stream may bring nothing. Even an idle group confirms its cursor ten times a second.
const silenceLimit = 10 * time.Second

// A feed fills the queues.
type feed struct {
	*Webhook
	filter client.Filter
	prefix string
	news   chan struct{}
}

func (f feed) wake() {
	select {
	case f.news <- struct{}{}:
	default:
	}
}

// listen follows the events, and reports a stream that makes no progress. It leaves that open, since the signers may only be slow.
func (f feed) listen(ctx context.Context, s subject, after uint64, each func(client.NumberedEvent) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer f.report(ctx, s, nil)
	defer cancel()
	limit := cmp.Or(f.silence, silenceLimit)
	silence := time.AfterFunc(limit, func() {
		f.report(ctx, s, fmt.Errorf("it has made no progress for %v: too few signers answer, or agree on the next event in a form that this program can read", limit))
	})
	defer silence.Stop()
	return f.Client.NumberedEvents(ctx, after, f.filter, func(e client.NumberedEvent) error {
		silence.Stop() // a wait for the back end is not the stream's
		defer silence.Reset(limit)
		f.report(ctx, s, nil)
		return each(e)
	})
}

// read wakes the poster only at cursors, so that events which came together share a batch.
func (f feed) read(ctx context.Context, after uint64) error {
	return f.listen(ctx, ofStream, after, func(e client.NumberedEvent) error {
		if e.Cursor == nil {
			return f.queues.add(ctx, f.message(e), f.wake)
		}
		f.queues.reach(*e.Cursor)
		f.wake()
		return nil
	})
}

// message has a credit wait for the open posts about its deposit. It does so in its treasury's queue, so no other treasury waits.
func (f feed) message(e client.NumberedEvent) message {
	m := messageOf(f.prefix, e)
	if e.Deposit == nil {
		return m
	}
	for _, h := range f.heralds {
		if ended := h.yield(e.Deposit); ended != nil {
			m.after = append(m.after, ended)
			go func() {
				<-ended // within a post's timeout
				f.wake()
			}()
		}
	}
	return m
}

var errRefilled = errors.New("the queue is refilled")

func (f feed) refill(ctx context.Context) error {
	for {
		treasury, after, err := f.queues.nextRefill(ctx)
		if err != nil {
			return err
		}
		err = f.listen(ctx, ofRefill, after, func(e client.NumberedEvent) error {
			var more bool
			if e.Cursor == nil {
				more = f.queues.refill(treasury, e.Sequence, new(f.message(e)))
			} else {
				more = f.queues.refill(treasury, *e.Cursor, nil)
			}
			if !more {
				return errRefilled
			}
			return nil
		})
		if !errors.Is(err, errRefilled) {
			return err
		}
		f.wake()
	}
}
