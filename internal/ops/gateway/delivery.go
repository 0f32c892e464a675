package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// Every kind of webhook leaves through [Webhook.send], and whatever holds one up goes to [Webhook.report]. Health, the
// metrics and the log read only what those two keep, so no kind can fail unseen.

// A subject is one part of the webhooks that can be held up while the others go on. Its value is its name in health.
type subject string

const (
	ofEvents      subject = "webhooks"
	ofStream      subject = "the webhooks' stream of events"
	ofRefill      subject = "the webhooks' stream of a flooded treasury"
	ofUnconfirmed subject = "webhooks about unconfirmed deposits"
	ofFrozen      subject = "webhooks about frozen deposits"
)

// delivery is safe for concurrent use.
type delivery struct {
	taken, failed atomic.Uint64 // posts

	mu       sync.Mutex
	problems map[subject]string
}

// send tries once.
func (w *Webhook) send(ctx context.Context, id string, body []byte) error {
	if err := w.Endpoint.post(ctx, id, body); err != nil {
		w.delivery.failed.Add(1)
		return fmt.Errorf("%s was not taken: %w", id, err)
	}
	w.delivery.taken.Add(1)
	return nil
}

// report says what holds a subject up, or with nil that nothing does. It logs only what is news. An error that comes after
// ctx has ended is none.
func (w *Webhook) report(ctx context.Context, s subject, err error) {
	d := &w.delivery
	d.mu.Lock()
	defer d.mu.Unlock()
	switch before := d.problems[s]; {
	case err == nil && before != "":
		delete(d.problems, s)
		w.Log.Info("webhooks are being delivered again", "part", s)
	case err != nil && ctx.Err() == nil && err.Error() != before:
		if d.problems == nil {
			d.problems = map[subject]string{}
		}
		d.problems[s] = err.Error()
		w.Log.Warn("webhooks are held up, and will be tried again", "part", s, "error", err)
	}
}

// heldUp has a line for each subject that is.
func (d *delivery) heldUp() (lines []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range slices.Sorted(maps.Keys(d.problems)) {
		lines = append(lines, fmt.Sprintf("%s: %s", s, d.problems[s]))
	}
	return lines
}
