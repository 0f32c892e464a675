package node

// A node that runs on an old copy of its data takes transfers like any other. Once its newer data is back, that
// history has never heard of them. So a node logs all that it has delivered to others, and each other node stores a
// bookmark in that log, in the same history as the coins.
//
// Invariant: a history that has a bookmark has every delivery up to it that is for one of its groups. For the sender moves
// a bookmark only after it has read it, and has delivered all since then again, within one run of the receiver.

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	// reconcileEvery is how soon a node notices that another has gone back.
	reconcileEvery = time.Second
	// reconcilePart is after how many bytes of the log a bookmark is moved.
	reconcilePart = 256 << 10
	nonceSize     = 8
)

// deliveries is the end of the log.
type deliveries struct {
	mu    sync.Mutex
	count uint64
}

func (ds *deliveries) load(kv store.Reader) error {
	value, err := kv.Get([]byte{deliveriesSpace})
	ds.count, _ = binary.Uvarint(value)
	return err
}

func (ds *deliveries) any() bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.count > 0
}

// delivery is one call's coins for an address of a group on another node.
type delivery struct {
	group, script string
	coins         []bitcoin.Coin
	labels        protocol.Labels
}

// logDelivery writes a batch, together with a delivery. Its nonce keeps a bookmark from fitting another history of this node.
func (n *Node) logDelivery(batch *store.Batch, d delivery) error {
	record := make([]byte, nonceSize)
	_, _ = rand.Read(record) // it never fails
	record = bitcoin.AppendCoins(codec.AppendBytes(codec.AppendBytes(record, d.group), d.script), d.coins)
	for i := range d.coins {
		record = protocol.AppendPayer(record, d.labels.At(i).Payer)
	}
	ds := &n.deliveries
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.count++
	batch.Set(sequenceKey(deliverySpace, ds.count), record)
	batch.Set([]byte{deliveriesSpace}, binary.AppendUvarint(nil, ds.count))
	return n.kv.Write(batch)
}

func readDelivery(record []byte) (d delivery, err error) {
	r := codec.NewReader(record)
	r.Take(nonceSize)
	d.group, d.script = string(r.Bytes(protocol.ScriptSize)), string(r.Bytes(protocol.ScriptSize))
	d.coins = bitcoin.ReadCoins(r, ledger.MaxDeposit)
	for i := range d.coins {
		d.labels = d.labels.With(i, protocol.Label{Payer: protocol.ReadPayer(r)})
	}
	return d, r.Close()
}

// deliveriesAfter returns the next part of the log, and the bookmark after it. That is a delivery's key and nonce.
// Any other stands for the beginning.
func (n *Node) deliveriesAfter(bookmark []byte) (part []delivery, next []byte, err error) {
	from := sequenceKey(deliverySpace, 0)
	if len(bookmark) == len(from)+nonceSize {
		number := sequenceOf(bookmark[:len(from)])
		if record, err := n.kv.Get(sequenceKey(deliverySpace, number)); err != nil {
			return nil, nil, err
		} else if bytes.HasPrefix(record, bookmark[len(from):]) {
			from = sequenceKey(deliverySpace, number+1)
		}
	}
	var malformed error
	size := 0
	err = n.kv.Scan(from, []byte{deliverySpace + 1}, func(key, record []byte) bool {
		var d delivery
		if d, malformed = readDelivery(slices.Clone(record)); malformed == nil {
			part, next, size = append(part, d), slices.Concat(key, record[:nonceSize]), size+len(record)
		}
		return malformed == nil && size < reconcilePart
	})
	return part, next, errors.Join(err, malformed)
}

// keepReconciled moves this node's bookmark at another until ctx ends.
func (n *Node) keepReconciled(ctx context.Context, r *routes, other *neighbour) {
	for failing := false; ctx.Err() == nil; {
		moved, err := n.reconcile(ctx, r, other)
		if err != nil && !failing && ctx.Err() == nil {
			n.Log.Warn("can't check that another node still has this one's payments", "error", err)
		}
		if failing = err != nil; failing || !moved {
			sleep.For(ctx, reconcileEvery)
		}
	}
}

// reconcile delivers the next part of the log again. The receiver ignores what it knows.
func (n *Node) reconcile(ctx context.Context, r *routes, other *neighbour) (moved bool, err error) {
	if !n.deliveries.any() {
		return false, nil
	}
	var mark protocol.Bookmark
	if err := inTime(ctx, func(ctx context.Context) (err error) {
		mark, err = other.client.Bookmark(ctx, r.address)
		return err
	}); err != nil {
		return false, err
	}
	part, next, err := n.deliveriesAfter(mark.Value)
	if err != nil || len(part) == 0 {
		return false, n.unreadable(err)
	}
	for _, d := range part {
		if r.elsewhere[d.group] != other {
			continue
		}
		if err := inTime(ctx, func(ctx context.Context) error {
			return other.client.Transfer(ctx, []byte(d.script), d.coins, d.labels)
		}); err != nil {
			return false, err
		}
	}
	if err := n.fatal(n.kv.Sync()); err != nil { // after a crash, a bookmark past the log's end would send all again
		return false, err
	}
	mark.Value = next
	return true, inTime(ctx, func(ctx context.Context) error { return other.client.MoveBookmark(ctx, r.address, mark) })
}

func inTime(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, ioTimeout)
	defer cancel()
	return call(ctx)
}

func bookmarkKey(sender []byte) []byte { return append([]byte{bookmarkSpace}, sender...) }

func (n *Node) serveBookmark(c *call) error {
	value, err := n.kv.Get(bookmarkKey(c.script))
	if err != nil {
		return n.unreadable(err)
	}
	return c.answer(protocol.Bookmark{Run: n.runID, Value: value}.Append(nil))
}

func (n *Node) serveMoveBookmark(c *call) error {
	var mark protocol.Bookmark
	if err := c.decode(func(r *codec.Reader) { mark = protocol.ReadBookmark(r) }); err != nil {
		return err
	}
	if mark.Run != n.runID {
		return refusal("the node has restarted since the bookmark was read, perhaps on other data")
	}
	var batch store.Batch
	batch.Set(bookmarkKey(c.script), mark.Value)
	if err := n.fatal(n.kv.Write(&batch)); err != nil {
		return err
	}
	return c.answer(nil)
}
