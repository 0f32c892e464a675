package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// deadPool is a transport whose idle connections carry nothing any more. New ones work.
type deadPool struct {
	transport
	idle *atomic.Int64
}

func (p deadPool) CloseIdleConnections() { p.idle.Store(0) }

func (p deadPool) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.idle.Add(-1) >= 0 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return p.transport.RoundTrip(r)
}

func TestPoolsOfDeadConnectionsCostNoTimeout(t *testing.T) {
	calmly(t, nil, func(w *world) {
		pools := make([]atomic.Int64, len(w.client.signers()))
		for i, e := range w.client.signers() {
			e.transport = deadPool{e.transport, &pools[i]}
		}
		w.must(w.client.Warm(w.Context()))
		time.Sleep(time.Second)
		for i := range pools {
			pools[i].Store(64)
		}
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		_, err := w.client.Withdraw(ctx, withdrawal("after", 1000), Confirmed)
		w.must(err)
	})
}

func TestSteadyReadsKeepNoSignerDown(t *testing.T) {
	calmly(t, nil, func(w *world) {
		r := w.client.router
		for signer := range r.signers {
			r.failed(signer, broken(context.DeadlineExceeded))
		}
		for range 20 {
			for signer := range r.signers {
				r.begin(signer, &r.reads, 1)(nil)
			}
			time.Sleep(probeEvery / 2)
			if _, ok := r.pick(&w.client.anyBatcher.kind, 0, leastBusy); ok {
				return
			}
		}
		w.Error("every signer answers reads, and none gets a batch")
	})
}
