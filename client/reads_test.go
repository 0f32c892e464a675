package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsBeyondTheBoundWaitTheirTurn(t *testing.T) {
	calmly(t, func(_ string, _ int, line []byte) []byte { return line }, func(w *world) {
		const most = 3
		c, slow := w.connect(Config{Key: w.group.Secrets.Requester, MaxReads: most}), make(chan struct{})
		w.beforeView = func() { <-slow }
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() {
				if _, err := c.Balance(w.Context()); err != nil {
					w.Error(err)
				}
			})
		}
		synctest.Wait()
		if calls := w.calls("balance"); calls > most*len(c.signers()) {
			w.Errorf("%d reads are in progress", calls)
		}
		close(slow)
		readers.Wait()
	})
}

func TestReadsOnDeadConnectionsMakeWay(t *testing.T) {
	calmly(t, nil, func(w *world) {
		c := w.connect(Config{Key: w.group.Secrets.Requester, MaxReads: 1})
		for _, e := range c.signers() {
			idle := new(atomic.Int64)
			idle.Store(1)
			e.transport = deadPool{e.transport, idle}
			go func() { _, _ = fetch[Balance](w.Context(), e, askBalance) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		_, err := c.Balance(ctx)
		w.must(err)
	})
}
