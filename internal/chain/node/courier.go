package node

import (
	"context"
	"errors"
	"slices"
	"strings"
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
	fullLoad        = ledger.MaxDeposit / 2  // coins, which leaves room for the last transfer
	// courierIdle is how long a courier stays without work. A new one reads past all that was deleted.
	courierIdle = 10 * time.Second
)

// courier delivers to one address, so that a node that is down delays no other.
type courier struct {
	*outbox
	script string
	from   uint64 // transfers below this are delivered
	wake   bell
	brief  bool // it serves a claim. If it stayed, it would take the next payment to a stray account.

	// The outbox's lock guards the rest.
	queued, delivered int
	failure           error         // of the last attempt
	tried             chan struct{} // closed after each attempt
}

func (c *courier) run() {
	n := c.node
	for failing, enough := false, fullLoad; ; {
		upTo, ok := c.awaitWork()
		if !ok {
			return
		}
		keys, coins, labels, err := c.load(upTo, enough)
		if n.fatal(err) != nil || !sleep.For(n.ctx, n.lead()) { // their blocks are durable, and may not be due yet
			return
		}
		d := delivery{coins: coins, labels: labels}
		err = c.deliver(&d)
		if err != nil && !failing && n.ctx.Err() == nil {
			n.Log.Warn("payments to another treasury are waiting", "error", err)
		}
		if failing = err != nil; failing {
			enough = len(coins) / 2 // the link may be too slow for more within deliveryTimeout
			c.report(0, err)
			sleep.For(n.ctx, deliveryPause)
		} else if n.fatal(c.forget(keys, d)) == nil {
			enough = min(2*enough+1, fullLoad)
			c.report(len(keys), nil)
		}
	}
}

// awaitWork returns the sequence below which transfers may be sent, or false if the courier is done.
func (c *courier) awaitWork() (upTo uint64, ok bool) {
	for idle := c.brief; c.node.ctx.Err() == nil; {
		c.mu.Lock()
		upTo, ok = c.durable, c.delivered < c.queued
		if idle && !ok {
			delete(c.couriers, c.script)
		}
		if c.mu.Unlock(); idle || ok {
			return upTo, ok
		}
		select {
		case <-c.wake:
		case <-time.After(courierIdle):
			idle = true
		case <-c.node.ctx.Done():
		}
	}
	return 0, false
}

func (c *courier) report(delivered int, failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.tried)
	c.delivered, c.failure, c.tried = c.delivered+delivered, failure, make(chan struct{})
}

// load returns the oldest transfers, at least one, until they have enough coins. The outbox can have one twice.
func (c *courier) load(upTo uint64, enough int) (keys [][]byte, coins []bitcoin.Coin, labels protocol.Labels, err error) {
	var malformed error
	var total bitcoin.Amount
	seen := map[bitcoin.TxID]bool{}
	err = c.node.kv.Scan(outboxKey(c.script, c.from), outboxKey(c.script, upTo), func(key, value []byte) bool {
		r := codec.NewReader(value)
		next := bitcoin.ReadCoins(r, ledger.MaxDeposit)
		var label protocol.Label
		if r.Len() > 0 { // older formats name no payer
			label.Payer = protocol.ReadPayer(r)
		}
		if malformed = r.Close(); malformed != nil || len(next) == 0 || len(coins)+len(next) > ledger.MaxDeposit {
			return false
		}
		if total += sum(next); total > bitcoin.MaxAmount && len(keys) > 0 { // no address has room for more
			return false
		}
		if keys = append(keys, slices.Clone(key)); !seen[next[0].TxID] {
			for i := range next {
				labels = labels.With(len(coins)+i, label)
			}
			seen[next[0].TxID], coins = true, append(coins, next...)
		}
		return len(coins) < enough
	})
	if err = errors.Join(err, malformed); err == nil && len(keys) == 0 {
		err = errors.Join(store.ErrCorrupt, errors.New("the outbox lacks a transfer"))
	}
	return keys, coins, labels, err
}

// deliver names the address and its group in d, if those live on another node.
func (c *courier) deliver(d *delivery) error {
	n, routes := c.node, c.node.routes.Load()
	script, old := strings.CutPrefix(c.script, recovered)
	if old && !routes.lists(script) {
		return errors.New("their treasury has left the directory, and may have had them on another node")
	}
	ctx, cancel := context.WithTimeout(n.ctx, deliveryTimeout)
	defer cancel()
	if group := n.claimant(script); routes.elsewhere[group] != nil {
		d.group, d.script = group, script
		return routes.elsewhere[group].client.Transfer(ctx, []byte(script), d.coins, d.labels)
	}
	return n.deposit(ctx, &deposit{script: []byte(script), source: protocol.Transfer, coins: d.coins, labels: d.labels})
}

// forget deletes delivered transfers. It need not sync: after a crash they are sent again, and ignored.
func (c *courier) forget(keys [][]byte, d delivery) error {
	var batch store.Batch
	for _, key := range keys {
		batch.Delete(key)
	}
	c.from = sequenceOf(keys[len(keys)-1]) + 1
	if d.group != "" {
		return c.node.logDelivery(&batch, d)
	}
	return c.node.kv.Write(&batch)
}
