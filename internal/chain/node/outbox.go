package node

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

const (
	deliveryTimeout = 5 * time.Second
	deliveryPause   = 100 * time.Millisecond // after a failure
)

// transfer is the outputs of one transaction that pay one other treasury.
type transfer struct {
	script string
	coins  []bitcoin.Coin
}

// addTransfer adds output i of tx to its transfers.
func addTransfer(transfers []transfer, tx *bitcoin.Tx, i int) []transfer {
	out := tx.Outputs[i]
	j := slices.IndexFunc(transfers, func(t transfer) bool { return t.script == string(out.Script) })
	if j < 0 {
		j, transfers = len(transfers), append(transfers, transfer{script: string(out.Script)})
	}
	transfers[j].coins = append(transfers[j].coins, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}, Amount: out.Amount})
	return transfers
}

// outbox delivers transfers exactly once. The block that confirms a spend stores its transfers
// in the same write. A courier sends each until the receiver says that it is durable, and only
// then deletes it. The receiver ignores a txid that it knows. A treasury on this same node is
// paid the same way, without the network.
//
// Only the writer's goroutine calls its methods.
type outbox struct {
	node     *Node
	next     uint64              // the sequence number of the next transfer
	staged   map[string]bool     // the scripts that the open block pays
	couriers map[string]*courier // by script
	waiting  atomic.Int64
}

func loadOutbox(n *Node) (*outbox, error) {
	o := &outbox{node: n, staged: map[string]bool{}, couriers: map[string]*courier{}}
	return o, scan(n.kv, []byte{outboxSpace}, []byte{outboxSpace + 1}, func(key, _ []byte) error {
		o.next = max(o.next, sequenceOf(key)+1)
		o.staged[string(key[1:len(key)-8])] = true
		o.waiting.Add(1)
		return nil
	})
}

func sequenceOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// stage adds a transfer to a block.
func (o *outbox) stage(batch *store.Batch, t transfer) {
	batch.Set(outboxKey(t.script, o.next), bitcoin.AppendCoins(nil, t.coins))
	o.next++
	o.staged[t.script] = true
	o.waiting.Add(1)
}

// release hands the staged transfers, which are now durable, to their couriers.
func (o *outbox) release() {
	for script := range o.staged {
		c := o.couriers[script]
		if c == nil {
			c = &courier{node: o.node, script: script, wake: newBell()}
			o.couriers[script] = c
			o.node.workers.Go(c.run)
		}
		c.durable.Store(o.next)
		c.wake.ring()
	}
	clear(o.staged)
}

// courier delivers to one treasury, so that a node that is down delays no other.
type courier struct {
	node    *Node
	script  string
	next    uint64        // transfers below this are delivered
	durable atomic.Uint64 // transfers below this may be sent
	wake    bell
}

func (c *courier) run() {
	n := c.node
	for failing := false; n.ctx.Err() == nil; {
		keys, coins, err := c.load()
		if n.fatal(err) != nil {
			return
		}
		if len(keys) == 0 {
			select {
			case <-c.wake:
			case <-n.ctx.Done():
			}
			continue
		}
		if !sleep.For(n.ctx, n.lead()) { // their blocks are durable, and may not be due yet
			return
		}
		err = c.deliver(coins)
		if err != nil && !failing && n.ctx.Err() == nil {
			n.Log.Warn("payments to another treasury are waiting", "error", err)
		}
		if failing = err != nil; failing {
			sleep.For(n.ctx, deliveryPause)
		} else if n.fatal(c.forget(keys)) != nil {
			return
		}
	}
}

// load returns the oldest transfers that may be sent: about half as many as one call can take.
func (c *courier) load() (keys [][]byte, coins []bitcoin.Coin, err error) {
	var malformed error
	err = c.node.kv.Scan(outboxKey(c.script, c.next), outboxKey(c.script, c.durable.Load()), func(key, value []byte) bool {
		r := codec.NewReader(value)
		keys, coins = append(keys, slices.Clone(key)), append(coins, bitcoin.ReadCoins(r, ledger.MaxDeposit/2)...)
		malformed = r.Close()
		return malformed == nil && len(coins) < ledger.MaxDeposit/2
	})
	return keys, coins, errors.Join(err, malformed)
}

func (c *courier) deliver(coins []bitcoin.Coin) error {
	n, script := c.node, []byte(c.script)
	ctx, cancel := context.WithTimeout(n.ctx, deliveryTimeout)
	defer cancel()
	if other := n.routes.Load().elsewhere[c.script]; other != nil {
		return other.client.Deposit(ctx, script, protocol.Transfer, coins)
	}
	if n.find(script) == nil {
		return errors.New("the directory does not say where their treasury lives")
	}
	return n.deposit(ctx, script, protocol.Transfer, coins)
}

// forget deletes delivered transfers. It need not sync: after a crash they are sent again, and ignored.
func (c *courier) forget(keys [][]byte) error {
	var batch store.Batch
	for _, key := range keys {
		batch.Delete(key)
	}
	c.next = sequenceOf(keys[len(keys)-1]) + 1
	c.node.outbox.waiting.Add(-int64(len(keys)))
	return c.node.kv.Write(&batch)
}
