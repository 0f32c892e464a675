package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// freezable is the way to a signer that is beside the client.
type freezable struct {
	transport
	frozen *atomic.Bool
}

func (f freezable) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.frozen.Load() {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return f.transport.RoundTrip(r)
}

func TestNearSignersThatFreezeAreLeftSoonerThanTheGroupAnswers(t *testing.T) {
	const slow = 400 * time.Millisecond
	calmly(t, nil, func(w *world) {
		w.makeBusy(slow)
		c, frozen := w.client, new(atomic.Bool)
		for signer, e := range c.signers() {
			c.router.dialled(signer, 80*time.Millisecond)
			if signer < 2 {
				c.router.dialled(signer, time.Millisecond)
				e.transport = freezable{e.transport, frozen}
			}
		}
		withdraw := func(id string) time.Duration {
			began := time.Now()
			_, err := c.Withdraw(w.Context(), withdrawal(id, 1000), Received)
			w.must(err)
			return time.Since(began)
		}
		w.offer(100, 5, 0)
		before := c.Stats().Hedged
		if took := withdraw("before"); took > slow*11/10 || c.Stats().Hedged > before {
			w.Errorf("with none frozen it took %v, with %+v", took, c.Stats())
		}
		frozen.Store(true)
		// Patience alone would take one and a half times the usual wait for the first, and more for the second.
		if took := withdraw("after"); took > 2*slow || c.Stats().Hedged == before {
			w.Errorf("with two frozen it took %v, with %+v", took, c.Stats())
		}
	})
}
