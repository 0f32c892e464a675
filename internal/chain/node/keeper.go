package node

// This file is the other side of collect.go: what a node tells of the coins that it keeps, and how it gives them up.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/protocol"
)

const (
	// logPatience is how long a call waits for the log to grow.
	logPatience = 10 * time.Second
	// logPart is after how many scripts an answer ends.
	logPart = 4096
)

// ownKeeper is the node as a [keeper].
type ownKeeper struct{ *Node }

func (n ownKeeper) Unclaimed(ctx context.Context, after uint64, wait bool) (scripts []string, next uint64, more bool, err error) {
	grown, end := n.outbox.released.next(), n.outbox.end()
	if after > end { // the node was put back to an older state
		after = 0
	}
	if wait && after == end {
		select {
		case <-grown:
		case <-time.After(logPatience):
		case <-ctx.Done():
		}
	}
	if wait {
		return nil, after, n.outbox.end() > after, nil
	}
	err = n.kv.Scan(sequenceKey(unclaimedSpace, after+1), sequenceKey(unclaimedSpace, end+1), func(key, value []byte) bool {
		scripts, next = append(scripts, protocol.ReadScripts(codec.NewReader(value))...), sequenceOf(key)
		return len(scripts) < logPart
	})
	if len(scripts) < logPart {
		next = end
	}
	return scripts, next, next < end, n.unreadable(err)
}

// UnclaimedAmong looks in the outbox first, since a coin leaves that only once it is in an account.
func (n ownKeeper) UnclaimedAmong(_ context.Context, tags []protocol.Tag) (scripts []string, err error) {
	tags = slices.Compact(slices.Sorted(slices.Values(tags)))
	for _, space := range []byte{outboxSpace, accountSpace} {
		// Each side leaps to the other's next, so the work follows the shorter one.
		for rest := tags; len(rest) > 0 && err == nil; {
			wanted, next := rest[0], len(rest)
			from := binary.BigEndian.AppendUint32(append([]byte{space}, bitcoin.P2WSH(nil)[:2]...), uint32(wanted))
			err = n.kv.Scan(from, []byte{space, 1}, func(key, _ []byte) bool {
				script := key[1:][:protocol.ScriptSize]
				if tag := protocol.TagOf(script); tag != wanted {
					next, _ = slices.BinarySearch(rest, tag)
					return false
				}
				if len(scripts) == 0 || scripts[len(scripts)-1] != string(script) {
					scripts = append(scripts, string(script))
				}
				return true
			})
			rest = rest[next:]
		}
	}
	return scripts, n.unreadable(err)
}

func (n ownKeeper) Claim(ctx context.Context, group []byte, scripts []string) error {
	for _, script := range scripts {
		n.claims.Store(script, string(group))
		defer n.claims.Delete(script)
	}
	// Twice, since a courier that set out before the claim may have filled a stray account.
	for range 2 {
		for _, script := range scripts {
			for !n.surrender([]byte(script)) {
				if !sleep.For(ctx, deliveryPause) {
					return context.Cause(ctx)
				}
			}
			n.outbox.dispatch(script)
		}
		for _, script := range scripts {
			if err := n.outbox.flushQueue(ctx, script); err != nil {
				return err
			}
		}
	}
	return n.fatal(n.kv.Sync()) // nobody would claim again what a crash brought back
}

// surrender moves the coins of a script's own account, if it has one, to the outbox. It reports false if that is in use.
func (n *Node) surrender(script []byte) bool {
	if made, err := n.hasBlocks(script); err != nil || !made { // its first block will put it in the log
		return err == nil
	}
	n.placing.Lock()
	defer n.placing.Unlock()
	a, err := n.hold(script)
	defer n.letGo(a)
	return err == nil && n.retire(a)
}

// hasBlocks reports whether a block has been made for a script's own account. The log names the script as soon as that
// is durable, which is before it is shown, so the totals that calls see can't tell.
func (n *Node) hasBlocks(script []byte) (bool, error) {
	a, err := n.hold(script)
	defer n.letGo(a)
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tip.totals.Head > 0, err
}

func (n *Node) serveUnclaimed(c *call) error {
	after, err := c.position("after")
	if err != nil {
		return err
	}
	scripts, next, more, err := ownKeeper{n}.Unclaimed(c.Context(), after, c.URL.Query().Get("wait") == "true")
	if err != nil {
		return err
	}
	return c.answer(protocol.AppendScripts(codec.AppendBool(binary.AppendUvarint(nil, next), more), scripts))
}

func (n *Node) serveUnclaimedAmong(c *call) error {
	var tags []protocol.Tag
	if err := c.decode(func(r *codec.Reader) { tags = protocol.ReadTags(r) }); err != nil {
		return err
	}
	scripts, err := ownKeeper{n}.UnclaimedAmong(c.Context(), tags)
	if err != nil {
		return err
	}
	return c.answer(protocol.AppendScripts(nil, scripts))
}

func (n *Node) serveClaim(c *call) error {
	var scripts []string
	if err := c.decode(func(r *codec.Reader) { scripts = protocol.ReadScripts(r) }); err != nil {
		return err
	}
	routes := n.routes.Load()
	switch {
	case routes.elsewhere[string(c.script)] == nil:
		return refusal("this node's directory doesn't place that group on another node")
	case len(scripts) > maxClaim || slices.ContainsFunc(scripts, routes.lists):
		return refusal("a claim has too many addresses, or a charter's")
	}
	return ownKeeper{n}.Claim(c.Context(), c.script, scripts)
}
