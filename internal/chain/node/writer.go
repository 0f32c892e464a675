package node

// A transaction's time to confirm is known from when it enters the mempool. So its block is made,
// written and synced during the delay, and show.go shows it when that is over. One fsync then
// serves many blocks, and a slow one delays none.

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
)

const (
	// maxLead is the longest that a block is written before it is shown.
	maxLead = 200 * time.Millisecond
	// maxWriteBytes ends a write early. The blocks that are left over go into the next.
	maxWriteBytes = 8 << 20
)

// lead returns how long before its time a block may be written. It is less than the delay, so all
// the block's transactions have arrived by then.
func (n *Node) lead() time.Duration { return min(n.Delay/2, maxLead) }

// schedule tells the writer that the account's next block may be sooner than it knew.
func (n *Node) schedule(a *account) {
	n.mu.Lock()
	n.busy[a] = true
	n.mu.Unlock()
	n.wake.ring()
}

// writeBlocks writes all the blocks within the lead whenever the first is within three quarters of
// it. With nothing in any mempool it sets no timer.
func (n *Node) writeBlocks() {
	var batch store.Batch
	for n.ctx.Err() == nil {
		accounts, first := n.waiting()
		now := time.Now()
		var due <-chan time.Time
		switch wait := first.Sub(now) - n.lead()*3/4; {
		case len(accounts) == 0:
		case wait > 0:
			due = time.After(wait)
		default:
			batch.Reset()
			_ = n.write(&batch, accounts, now) // an error has stopped the node
			sleep.For(n.ctx, n.BlockInterval-time.Since(now))
			continue
		}
		select {
		case <-n.wake:
		case <-due:
		case <-n.ctx.Done():
		}
	}
}

// waiting returns the accounts that have something to put in a block, in no fixed order, and the
// time of the first such block.
func (n *Node) waiting() (accounts []*account, first time.Time) {
	n.mu.Lock()
	accounts = slices.Collect(maps.Keys(n.busy))
	clear(n.busy)
	n.mu.Unlock()
	accounts = slices.DeleteFunc(accounts, func(a *account) bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		at := a.nextBlock(n.BlockInterval)
		first = earliest(first, at)
		return at.IsZero()
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range accounts {
		n.busy[a] = true
	}
	return accounts, first
}

// write makes the accounts' blocks up to the lead durable, and has them shown at their times.
func (n *Node) write(batch *store.Batch, accounts []*account, now time.Time) error {
	n.placing.RLock()
	defer n.placing.RUnlock()
	horizon, m := now.Add(n.lead()), maker{node: n, batch: batch}
	made := make([][]*block, len(accounts))
	for i, a := range accounts {
		for b := m.make(a, now, horizon); b != nil; b = m.make(a, now, horizon) {
			made[i] = append(made[i], b)
			if batch.Len() > maxWriteBytes {
				break
			}
		}
		a.saveCoins(batch)
	}
	if batch.Len() > 0 {
		batch.Set([]byte{horizonSpace}, binary.AppendVarint(nil, horizon.UnixNano()))
		if err := n.commit(batch, &m.filing); err != nil {
			return err
		}
	}
	for i, a := range accounts {
		a.mu.Lock()
		a.blocks = append(a.blocks, made[i]...)
		n.show(a)
		a.mu.Unlock()
	}
	return nil
}

// awaitHorizon waits until the blocks that an earlier run wrote are all due.
func awaitHorizon(kv store.Reader) error {
	value, err := kv.Get([]byte{horizonSpace})
	horizon, _ := binary.Varint(value)
	time.Sleep(min(time.Until(time.Unix(0, horizon)), maxLead))
	return err
}

// earliest returns the earlier of two times, of which a zero one is never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
