package node

// Only a group's own node knows its addresses. So a payment to one waits where it was made, in the outbox or in a stray
// account, as does one that was made before the address was watched. Each node logs the scripts that it gets such
// coins for, and the group's node has a collector for each node, itself included.
//
// A collector checks each script in the log against the addresses that are watched by then, and each new address against
// all that the node holds by then. Whichever of a payment and its address comes last, one of the two checks finds it.
// Both positions advance only once the coins have arrived, and the receiver ignores a coin that it knows.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/sleep"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// maxClaim is how many addresses are claimed at a time.
const maxClaim = 512

// keeper is a node that may hold coins for this one's groups: the client of another, or [ownKeeper].
type keeper interface {
	Unclaimed(ctx context.Context, after uint64, wait bool) (scripts []string, next uint64, more bool, err error)
	UnclaimedAmong(ctx context.Context, tags []protocol.Tag) ([]string, error)
	Claim(ctx context.Context, group []byte, scripts []string) error
}

// collector fetches what one keeper holds for the watched addresses.
type collector struct {
	node *Node
	from keeper
	key  []byte        // of its stored progress
	turn chan struct{} // holds a token while it works
}

// progress is how many addresses a collector has asked about, and how far it has read the log.
type progress struct{ addresses, log uint64 }

func (n *Node) newCollector(name string, from keeper) *collector {
	return &collector{node: n, from: from, key: append([]byte{collectedSpace}, name...), turn: make(chan struct{}, 1)}
}

// run collects whenever there is news, until ctx ends. A node that watches nothing makes no calls.
func (c *collector) run(ctx context.Context) {
	n := c.node
	for failing := false; ctx.Err() == nil; {
		widened := n.watching.widened.next()
		at, err := c.collect(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			n.Log.Warn("can't collect payments to deposit addresses", "error", err)
		}
		if failing = err != nil; failing {
			sleep.For(ctx, deliveryPause)
			continue
		}
		waiting, stop := context.WithCancel(ctx)
		if at.addresses > 0 {
			n.spawn(func() {
				defer stop()
				limited, cancel := context.WithTimeout(waiting, 2*logPatience)
				defer cancel()
				_, _, _, _ = c.from.Unclaimed(limited, at.log, true) // collect meets any failure itself
			})
		}
		select {
		case <-widened:
		case <-waiting.Done():
		}
		stop()
	}
}

// collect returns once all that the keeper held at the call, for addresses that were watched then, has arrived.
func (c *collector) collect(ctx context.Context) (at progress, err error) {
	n, watched := c.node, c.node.addresses.size()
	if watched == 0 {
		return at, nil
	}
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return at, context.Cause(ctx)
	}
	stored, err := n.kv.Get(c.key)
	in := codec.NewReader(stored)
	at = progress{in.Uvarint(), in.Uvarint()}
	for more := true; more && err == nil; {
		before := at
		if more, err = c.step(ctx, &at, watched); err == nil && at != before {
			var batch store.Batch
			batch.Set(c.key, binary.AppendUvarint(binary.AppendUvarint(nil, at.addresses), at.log))
			err = n.fatal(n.kv.Write(&batch))
		}
	}
	return at, err
}

// step deals with one shipment of addresses, or else one part of the log.
func (c *collector) step(ctx context.Context, at *progress, watched uint64) (more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, ioTimeout)
	defer cancel()
	var scripts []string
	if at.addresses >= watched {
		scripts, at.log, more, err = c.from.Unclaimed(ctx, at.log, false)
		return more, errors.Join(err, c.claim(ctx, scripts))
	}
	stored, err := c.node.kv.Get(sequenceKey(tagSpace, at.addresses))
	in := codec.NewReader(stored)
	tags := readShipment(in).tags
	if err := cmp.Or(err, in.Close()); err != nil {
		return false, c.node.unreadable(err)
	}
	at.addresses += uint64(len(tags))
	scripts, err = c.from.UnclaimedAmong(ctx, tags)
	return true, errors.Join(err, c.claim(ctx, scripts))
}

// claim fetches the coins of those scripts that are watched.
func (c *collector) claim(ctx context.Context, scripts []string) error {
	slices.Sort(scripts)
	byGroup := map[*watcher][]string{}
	for _, script := range slices.Compact(scripts) {
		if w, _ := c.node.watcherAt([]byte(script)); w != nil {
			byGroup[w] = append(byGroup[w], script)
		}
	}
	for w, watched := range byGroup {
		for some := range slices.Chunk(watched, maxClaim) {
			if err := c.from.Claim(ctx, w.script, some); err != nil {
				return err
			}
		}
	}
	return nil
}
