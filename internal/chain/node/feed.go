package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	// maxBacklog is how many bytes may wait for one follower. A slower one loses its stream, and
	// catches up from disk when it comes back.
	maxBacklog = 16 << 20
	// freeBacklog is what a follower may hold outside the budget, which is about what its connection takes.
	freeBacklog = 64 << 10
	// nearHead is how many entries behind a follower may be when live updates start to queue for it.
	nearHead = 1024
)

// follower is one open feed. The account's lock guards it.
type follower struct {
	backlog []byte // frames
	sending int    // the bytes that its goroutine holds besides
	dropped bool
	wake    bell
	memory  *share
	charged bool
}

// push queues frames. It never waits, so no follower can hold up a block or another follower.
func (f *follower) push(frames []byte) {
	if f.dropped = f.dropped || len(f.backlog) > maxBacklog; !f.dropped {
		f.backlog = append(f.backlog, frames...)
		f.charge()
	}
	if f.dropped {
		f.backlog = nil
	}
	f.wake.ring()
}

// charge tells the budget what the follower holds, unless it keeps up.
func (f *follower) charge() {
	held := len(f.backlog) + f.sending
	if held <= freeBacklog {
		held = 0
	}
	if held > 0 || f.charged {
		f.charged, f.dropped = held > 0, f.memory.await(held) != nil || f.dropped
	}
}

// pointAt returns the account's point at a position, or its head if it is shorter.
func (n *Node) pointAt(a *account, position uint64) (ledger.Point, error) {
	position = min(position, a.state().Head)
	hash, err := loadHash(n.kv, a.number, position)
	return ledger.Point{Position: position, Hash: hash}, n.unreadable(err)
}

// follow sends the account's feed after a position that it has, until ctx ends or send fails.
func (n *Node) follow(ctx context.Context, a *account, after uint64, memory *share, send func(frames []byte) error) error {
	var frames []byte
	f := &follower{wake: newBell(), memory: memory}
	holding := func(bytes int) {
		a.mu.Lock()
		defer a.mu.Unlock()
		f.sending = bytes
		f.charge()
	}
	var mempool []bitcoin.TxID
	sendStored := func(upTo uint64) error {
		err := n.readPositions(entrySpace, a, after, upTo, func(entries []byte) error {
			frames = n.appendUpdates(frames[:0], false, nil, entries)
			holding(2*len(frames) + len(mempool)*len(bitcoin.TxID{}))
			return send(frames)
		})
		after = upTo
		return err
	}
	head := a.state().Head
	for ; head-after > nearHead; head = a.state().Head {
		if err := sendStored(head); err != nil {
			return err
		}
	}

	// From here on the backlog gets every change, and nothing that head and mempool already cover.
	a.mu.Lock()
	a.followers[f] = true
	head, mempool = a.totals.Head, txIDs(a.mempool)
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.followers, f)
	}()
	if err := sendStored(head); err != nil {
		return err
	}
	holding(len(mempool) * len(bitcoin.TxID{}))
	for ids := range slices.Chunk(mempool, maxBlockEvents) {
		if err := send(n.appendUpdates(frames[:0], false, ids, nil)); err != nil {
			return err
		}
	}
	if err := send(n.appendUpdates(nil, true, nil, nil)); err != nil {
		return err
	}
	mempool, frames = nil, nil
	holding(0)
	return n.relay(ctx, a, f, send)
}

// relay sends whatever has queued for f in one write, or a heartbeat.
func (n *Node) relay(ctx context.Context, a *account, f *follower, send func([]byte) error) error {
	heartbeat := time.NewTimer(protocol.Heartbeat)
	defer heartbeat.Stop()
	var frames []byte
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-heartbeat.C:
			frames = n.appendUpdates(frames[:0], true, nil, nil)
		case <-f.wake:
			a.mu.Lock()
			frames, f.backlog, f.sending = f.backlog, frames[:0], len(f.backlog)
			dropped := f.dropped
			a.mu.Unlock()
			if dropped {
				return errors.New("the follower is too far behind")
			}
		}
		if err := n.checkOwn(a); err != nil {
			return err
		}
		if err := send(frames); err != nil {
			return err
		}
		a.mu.Lock()
		f.sending = 0
		f.charge()
		a.mu.Unlock()
		if cap(frames) > 4*freeBacklog {
			frames = nil
		}
		// On the clock's beat, so that a process with many idle feeds wakes once for all of them.
		heartbeat.Reset(protocol.Heartbeat - time.Duration(time.Now().UnixNano())%protocol.Heartbeat)
	}
}

// appendUpdates appends one frame, or more if the mempool's list is too long for one.
func (n *Node) appendUpdates(dst []byte, current bool, mempool []bitcoin.TxID, entries []byte) []byte {
	u := protocol.Update{Current: current, Room: n.space().Level, FeeRate: n.FeeRate}
	for ; len(mempool) > maxBlockEvents; mempool = mempool[maxBlockEvents:] {
		u.Mempool = mempool[:maxBlockEvents]
		dst = protocol.AppendUpdate(dst, u, nil)
	}
	u.Mempool = mempool
	return protocol.AppendUpdate(dst, u, entries)
}

// txIDs returns those that a feed lists.
func txIDs(spends []*spend) []bitcoin.TxID {
	ids := make([]bitcoin.TxID, 0, len(spends))
	for _, s := range spends {
		if !s.abandoned {
			ids = append(ids, s.id)
		}
	}
	return ids
}
