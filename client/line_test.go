package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// gaugedBatcher was backed up for the last second, in which the group answered four batches.
func gaugedBatcher() *batcher {
	l, now := &batcher{signer: anySigner, line: line{emptied: make(chan struct{}, 1)}}, time.Now().Add(-time.Second)
	l.queue = []*call{{queuedAt: now.Add(-time.Second)}}
	for range 4 * maxBatch {
		now = now.Add(time.Second / (4 * maxBatch))
		l.answered(now)
	}
	l.queue = nil
	return l
}

func TestAWaitingBatchIsGivenUpOnlyForOlderOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches [8]batch
		l, c := gaugedBatcher(), (&group{book: newBook(len(batches) * maxBatch)}).at(0)
		l.unanswered = len(batches) * maxBatch
		for i := range batches {
			batches[i].c = c
			batches[i].add(&call{batcher: l, deadline: time.Now().Add(time.Second)})
			l.line.issue(&batches[i].ticket, maxBatch)
		}
		if batches[0].need() == 0 {
			t.Error("with a second left, the oldest is given up")
		}
		if batches[len(batches)-1].need() != 0 {
			t.Error("with a second left, the eighth is still sent")
		}
	})
}

func TestABatcherGivesAHeadStartWhileSignersAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		l, c := gaugedBatcher(), (&group{ctx: ctx, book: newBook(maxBatch), router: &router{signers: make([]standing, 1)}}).at(0)
		c.router.note(0, &l.kind, time.Now(), &Error{Code: CodeOverloaded})
		var old ticket
		l.line.issue(&old, maxBatch)
		l.queue = []*call{{done: true}} // it leaves the queue in its turn, and needs no signer
		takenAfter := func(d time.Duration) bool {
			time.Sleep(d)
			synctest.Wait()
			c.book.mu.Lock()
			defer c.book.mu.Unlock()
			return len(l.queue) == 0
		}
		go c.runBatcher(ctx, l, maxBatch)
		for i, ms := range []int{10, 5, 85} { // it leaves, comes back, and leaves for good
			time.Sleep(time.Duration(ms) * time.Millisecond)
			old.wait(i == 1)
		}
		if takenAfter(pollEvery - 1) {
			t.Error("the next batch was made before the old one's head start had passed")
		}
		if !takenAfter(1) {
			t.Error("the next batch was not made after that")
		}
	})
}
