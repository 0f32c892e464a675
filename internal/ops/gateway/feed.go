package gateway

import (
	"context"
	"errors"

	"quorate/client"
)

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

// read wakes the poster only at cursors, so that events which came together share a batch.
func (f feed) read(ctx context.Context, after uint64) error {
	return f.Client.NumberedEvents(ctx, after, f.filter, func(e client.NumberedEvent) error {
		if e.Cursor == nil {
			return f.queues.add(ctx, messageOf(f.prefix, e), f.wake)
		}
		f.queues.reach(*e.Cursor)
		f.wake()
		return nil
	})
}

var errRefilled = errors.New("the queue is refilled")

func (f feed) refill(ctx context.Context) error {
	for {
		treasury, after, err := f.queues.nextRefill(ctx)
		if err != nil {
			return err
		}
		err = f.Client.NumberedEvents(ctx, after, f.filter, func(e client.NumberedEvent) error {
			var more bool
			if e.Cursor == nil {
				more = f.queues.refill(treasury, e.Sequence, new(messageOf(f.prefix, e)))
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
