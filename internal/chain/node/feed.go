package node

import (
	"context"
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	// maxBacklog is how many bytes may wait for one follower. A slower one loses its stream, and
	// catches up from disk when it comes back.
	maxBacklog = 16 << 20
	// nearHead is how many entries behind a follower may be when live updates start to queue for it.
	nearHead = 1024
)

// follower is one open feed. The account's lock guards it.
type follower struct {
	backlog []byte // frames
	dropped bool
	wake    bell
}

// push queues frames. It never waits, so no follower can hold up a block or another follower.
func (f *follower) push(frames []byte) {
	if f.dropped = f.dropped || len(f.backlog) > maxBacklog; f.dropped {
		f.backlog = nil
	} else {
		f.backlog = append(f.backlog, frames...)
	}
	f.wake.ring()
}

// pointAt returns the account's point at a position, or its head if it is shorter.
func (n *Node) pointAt(a *account, position uint64) (ledger.Point, error) {
	position = min(position, a.state().Head)
	hash, err := loadHash(n.kv, a.number, position)
	return ledger.Point{Position: position, Hash: hash}, n.fatal(err)
}

// follow sends the account's feed after a position that it has, until ctx ends or send fails.
func (n *Node) follow(ctx context.Context, a *account, after uint64, send func(frames []byte) error) error {
	var frames []byte
	sendStored := func(upTo uint64) error {
		err := n.readPositions(entrySpace, a, after, upTo, func(entries []byte) error {
			frames = n.appendUpdates(frames[:0], false, nil, entries)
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
	f := &follower{wake: newBell()}
	a.mu.Lock()
	a.followers[f] = true
	head, mempool := a.totals.Head, txIDs(a.mempool)
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.followers, f)
	}()
	if err := sendStored(head); err != nil {
		return err
	}
	if err := send(n.appendUpdates(n.appendUpdates(nil, false, mempool, nil), true, nil, nil)); err != nil {
		return err
	}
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
			dropped := f.dropped
			frames, f.backlog = f.backlog, frames[:0]
			a.mu.Unlock()
			if dropped {
				return fmt.Errorf("the follower is more than %d bytes behind", maxBacklog)
			}
		}
		if err := n.routes.Load().checkHere(a.script); err != nil {
			return err
		}
		if err := send(frames); err != nil {
			return err
		}
		// On the clock's beat, so that a process with many idle feeds wakes once for all of them.
		heartbeat.Reset(protocol.Heartbeat - time.Duration(time.Now().UnixNano())%protocol.Heartbeat)
	}
}

// appendUpdates appends one frame, or more if the mempool's list is too long for one.
func (n *Node) appendUpdates(dst []byte, current bool, mempool []bitcoin.TxID, entries []byte) []byte {
	for ; len(mempool) > maxBlockEvents; mempool = mempool[maxBlockEvents:] {
		dst = protocol.AppendUpdate(dst, current, n.FeeRate, mempool[:maxBlockEvents], nil)
	}
	return protocol.AppendUpdate(dst, current, n.FeeRate, mempool, entries)
}

func txIDs(spends []*spend) []bitcoin.TxID {
	ids := make([]bitcoin.TxID, len(spends))
	for i, s := range spends {
		ids[i] = s.id
	}
	return ids
}
