package notary

// Peers answer a signer's queries in order, so every call waits for all that is under way. A key's first few records are
// asked for at once. The rest is bulk, which has one query under way at a time, and in which the keys take turns.

import (
	"context"
	"sync"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/replica"
)

const (
	promptRecords = 64   // that a key may have under way without taking turns
	bulkRecords   = 2048 // in a query, unless one call has more
)

// bulk holds the calls that take turns.
type bulk struct {
	mu      sync.Mutex
	prompt  map[access.Key]int // the records of those that don't
	waiting replica.Turns[*call]
	added   chan struct{} // has room for one
}

// enqueue passes a call on to be gathered. The caller must call done when it has ended.
func (n *Notary) enqueue(caller replica.Caller, c *call) (done func()) {
	b := &n.bulk
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.prompt[caller.Key]+len(c.records) > promptRecords || len(n.calls) == cap(n.calls) {
		if b.waiting.Add(caller, c); len(b.added) == 0 {
			b.added <- struct{}{}
		}
		return func() {}
	}
	b.prompt[caller.Key] += len(c.records)
	n.calls <- c
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.prompt[caller.Key] -= len(c.records); b.prompt[caller.Key] == 0 {
			delete(b.prompt, caller.Key)
		}
	}
}

// next returns the call whose turn it is, or nil.
func (b *bulk) next() *call {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting.Next()
}

func (n *Notary) gatherBulk(ctx context.Context) {
	for c := (*call)(nil); ctx.Err() == nil; {
		if c == nil {
			select {
			case <-n.bulk.added:
				c = n.bulk.next()
			case <-ctx.Done():
			}
		}
		var calls []*call
		for records := 0; c != nil && (calls == nil || records+len(c.records) <= bulkRecords); c = n.bulk.next() {
			// One with little time left would give way to the next at once, and leave its query to the peers.
			if !c.abandoned() && time.Since(c.began) < timeout/2 {
				calls, records = append(calls, c), records+len(c.records)
			}
		}
		n.gather(ctx, calls)
	}
}
