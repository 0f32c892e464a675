package client

import (
	"sync"
	"testing"
	"testing/synctest"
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
		if calls := w.calls("balance"); calls > most*len(c.signers) {
			w.Errorf("%d reads are in progress", calls)
		}
		close(slow)
		readers.Wait()
	})
}
