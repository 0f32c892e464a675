package node

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"quorate/internal/core/ledger"
)

// maxQuestions bounds the calls with which a node asks one other node to deliver.
const maxQuestions = 16

// gather returns once every payment to a group that any node has confirmed is in its account here. Only
// the payer's node knows of one that is on its way, so every node of the directory must answer.
func (n *Node) gather(ctx context.Context, script []byte) error {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	asking.Go(func() error { return n.outbox.flush(ctx, script) })
	collect := func(c *collector) {
		if _, watched := n.addresses.watcherOf(script); watched > 0 {
			asking.Go(func() error { _, err := c.collect(ctx); return err })
		}
	}
	collect(n.collector)
	for _, other := range n.routes.Load().nodes {
		collect(other.collector)
		asking.Go(func() error {
			d, err := other.questions.Delivered(ctx, script)
			if err == nil && d.Kept {
				err = fmt.Errorf("the node at %s holds payments to this address; see that its directory places the treasury here", other.Address)
			}
			return err
		})
	}
	err := asking.Wait()
	if err != nil {
		n.unsettled.Do(func() {
			n.Log.Warn("can't tell whether payments are on their way, so refusals for funds wait", "error", err)
		})
	}
	return err
}

// deliverTo waits until the payments to script that this node has confirmed have arrived.
func (n *Node) deliverTo(ctx context.Context, script []byte) (d ledger.Delivery, err error) {
	// A stray account's coins go to the outbox, and the outbox's may go to the account. So it looks twice.
	before, err := n.totalsOf(script)
	if err != nil {
		return d, err
	}
	if err := n.outbox.flush(ctx, script); err != nil {
		return d, err
	}
	after, err := n.totalsOf(script)
	if other := n.routes.Load().elsewhere[string(script)]; other != nil {
		d.Node = other.Address
	}
	d.Kept = before.Received > 0 || after.Received > 0
	return d, err
}
