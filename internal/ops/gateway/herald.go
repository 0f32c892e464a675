package gateway

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"quorate/client"
	"quorate/internal/base/sleep"
)

// A herald posts one kind of polled webhook, in passes: it reads the group, and then posts what it has found. A deposit may
// be credited in between. Its credit must be the last word, so the herald keeps this invariant:
//
//	Once the stream has brought a deposit's credit, no post about that deposit begins. The credit waits for one that is open.
//
// A credit from before the pass shows in what the pass reads. The herald remembers the later ones.
type herald struct {
	of      *Webhook
	subject subject

	mu       sync.Mutex
	credited map[string]bool // by outpoint; nil if there were too many to remember
	open     string          // the outpoint of the post in progress
	ended    chan struct{}   // closed at that post's end
}

const maxCredited = 1 << 16

var (
	errCredited = errors.New("the deposit has been credited")
	errOutdated = errors.New("so much has been credited that the pass must begin again")
)

// newHerald comes before the webhook runs.
func newHerald(of *Webhook, s subject) *herald {
	h := &herald{of: of, subject: s, credited: map[string]bool{}}
	of.heralds = append(of.heralds, h)
	return h
}

// repeat runs a pass until ctx ends.
func (h *herald) repeat(ctx context.Context, pass func(context.Context) error) {
	for ok := true; ok; {
		h.mu.Lock()
		h.credited = map[string]bool{}
		h.mu.Unlock()
		err := pass(ctx)
		if !errors.Is(err, errOutdated) {
			h.of.report(ctx, h.subject, err)
		}
		ok = sleep.For(ctx, max(pollEvery, askedWait(err)))
	}
}

// post tries once, unless the deposit has been credited. A pass can be long, so a failure shows at once.
func (h *herald) post(ctx context.Context, outpoint, id string, body any) error {
	ended, err := h.begin(outpoint)
	if err != nil {
		return err
	}
	defer close(ended)
	if err = h.of.send(ctx, id, bytes.TrimSpace(line(body))); err != nil {
		h.of.report(ctx, h.subject, err)
	}
	return err
}

func (h *herald) begin(outpoint string) (ended chan struct{}, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.credited == nil:
		return nil, errOutdated
	case h.credited[outpoint]:
		return nil, errCredited
	}
	h.open, h.ended = outpoint, make(chan struct{})
	return h.ended, nil
}

// yield takes a deposit's credit. It returns the end of the latest post if that was about this deposit, or else nil.
func (h *herald) yield(d *client.Deposit) <-chan struct{} {
	outpoint := outpointOf(d.TxID, d.Index)
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.credited) == maxCredited {
		h.credited = nil
	} else if h.credited != nil {
		h.credited[outpoint] = true
	}
	if h.open != outpoint {
		return nil
	}
	return h.ended
}
