package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// transfer is the outputs of one transaction that pay one other P2WSH address.
type transfer struct {
	script string
	coins  []bitcoin.Coin
	payer  protocol.Payer
}

// transfersOf returns what tx pays to P2WSH addresses with outputs that its account doesn't keep. No other kind can spend here.
func transfersOf(tx *bitcoin.Tx, kept func(output int) bool) (transfers []transfer) {
	var places map[string]int
	for i, out := range tx.Outputs {
		if !bitcoin.IsP2WSH(out.Script) || kept(i) {
			continue
		}
		j, known := places[string(out.Script)]
		if !known {
			if places == nil {
				places = map[string]int{}
			}
			j, transfers = len(transfers), append(transfers, transfer{script: string(out.Script)})
			places[transfers[j].script] = j
		}
		transfers[j].coins = append(transfers[j].coins, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}, Amount: out.Amount})
	}
	return transfers
}

// outbox delivers transfers exactly once. The block that confirms a spend stores its transfers
// in the same write. A courier sends each until the receiver says that it is durable, and only
// then deletes it, or moves it to the log in deliveries.go. The receiver ignores a txid that it knows. An address on this same node is
// paid the same way, without the network.
//
// Most payees are never heard of again. So a transfer gets a courier only once the directory lists
// its address, a call names it, or a group claims it. Until then it stays on disk, for any length of time.
//
// An older format kept no record of what it had delivered. So what a conversion finds in the history waits
// under [recovered], and is sent only while the directory says where that address lives.
type outbox struct {
	node *Node
	staging
	released beacon

	mu       sync.Mutex
	durable  uint64              // transfers below this may be sent
	couriers map[string]*courier // by script
}

// staging adds transfers to a batch. It belongs to whoever is writing: see [Node.placing].
type staging struct {
	next   uint64         // the sequence number of the next transfer
	staged map[string]int // how many the open batch has for each script
}

func loadOutbox(n *Node) (*outbox, error) {
	value, err := n.kv.Get([]byte{sequenceSpace})
	next, _ := binary.Uvarint(value)
	return &outbox{node: n, staging: staging{next, map[string]int{}}, durable: next, couriers: map[string]*courier{}}, err
}

// recovered, before a script, names a queue of its own in the outbox. No P2WSH script begins so.
const recovered = "r"

func sequenceOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func (s *staging) stage(batch *store.Batch, t transfer) {
	batch.Set(outboxKey(t.script, s.next), protocol.AppendPayer(bitcoin.AppendCoins(nil, t.coins), t.payer))
	s.next++
	s.staged[t.script]++
}

// seal ends a batch that may have transfers.
func (s *staging) seal(batch *store.Batch) {
	if len(s.staged) > 0 {
		batch.Set([]byte{sequenceSpace}, binary.AppendUvarint(nil, s.next))
	}
}

// note puts a script in the log, as if the open batch had a transfer to it.
func (s *staging) note(script string) {
	s.next++
	s.staged[script] += 0
}

// log adds to a batch the scripts that it has coins for, and that no directory may ever list: see collect.go.
func (o *outbox) log(batch *store.Batch) {
	if scripts := slices.DeleteFunc(slices.Collect(maps.Keys(o.staged)), o.node.routes.Load().lists); len(scripts) > 0 {
		batch.Set(sequenceKey(unclaimedSpace, o.next), protocol.AppendScripts(nil, scripts))
	}
}

// end returns the sequence up to which the log is durable.
func (o *outbox) end() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.durable
}

// release hands the staged transfers, which are now durable, to their couriers.
func (o *outbox) release() {
	if len(o.staged) == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.durable = o.next
	o.released.raise()
	for script, count := range o.staged {
		if count == 0 {
			continue
		}
		if c := o.couriers[script]; c != nil {
			c.queued += count
			c.wake.ring()
		} else if o.node.routes.Load().lists(script) || o.node.find([]byte(script)) != nil {
			o.hire(script)
		}
	}
	clear(o.staged)
}

// hire starts the courier of a script that has none, if anything waits for it. The caller holds o.mu.
func (o *outbox) hire(script string) {
	n, c := o.node, &courier{outbox: o, script: script, wake: newBell(), tried: make(chan struct{})}
	err := n.kv.Scan(outboxKey(script, 0), outboxKey(script, o.durable), func(_, _ []byte) bool {
		c.queued++
		return true
	})
	if n.fatal(err) == nil && c.queued > 0 && n.ctx.Err() == nil {
		_, c.brief = n.claims.Load(script)
		o.couriers[script] = c
		n.workers.Go(c.run)
	}
}

// dispatch sees to it that what waits for script is on its way. It returns the courier, if there is one.
func (o *outbox) dispatch(script string) *courier {
	o.mu.Lock()
	c := o.couriers[script]
	o.mu.Unlock()
	if c != nil {
		return c
	}
	waits := false // asked without the lock, so that calls about empty addresses hold up no block
	err := o.node.kv.Scan(outboxKey(script, 0), outboxKey(script, math.MaxUint64), func(_, _ []byte) bool {
		waits = true
		return false
	})
	if o.node.fatal(err) != nil || !waits {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.couriers[script] == nil {
		o.hire(script)
	}
	return o.couriers[script]
}

// flush returns once every payment to script that this node has confirmed is in its account,
// here or on another node. It gives up if a delivery fails.
func (o *outbox) flush(ctx context.Context, script []byte) error {
	if o.node.routes.Load().lists(string(script)) {
		if err := o.flushQueue(ctx, recovered+string(script)); err != nil {
			return err
		}
	}
	return o.flushQueue(ctx, string(script))
}

func (o *outbox) flushQueue(ctx context.Context, queue string) error {
	c := o.dispatch(queue)
	if c == nil {
		return context.Cause(o.node.ctx)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for due := c.queued; c.delivered < due; {
		tried := c.tried
		o.mu.Unlock()
		select {
		case <-tried:
		case <-ctx.Done():
		}
		o.mu.Lock()
		if err := cmp.Or(context.Cause(ctx), c.failure); err != nil && c.delivered < due {
			return err
		}
	}
	return nil
}

// waiting counts the transfers that couriers have yet to deliver.
func (o *outbox) waiting() (count int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, c := range o.couriers {
		count += c.queued - c.delivered
	}
	return count
}
