package btc

import (
	"context"
	"fmt"

	"quorate/internal/chain/btc/rpc"
	"quorate/internal/identity/charter"
)

// Check tries a node as [rpc.Client.Check] does, and then whether it can serve a charter, which may be nil. It opens no index.
func Check(ctx context.Context, own rpc.Endpoint, c *charter.Charter, each func(rpc.Finding)) error {
	client, err := rpc.New(own)
	if err != nil {
		return err
	}
	defer client.Close()
	switch reached := client.Check(ctx, feeTarget, each); {
	case !reached:
	case c == nil:
		each(rpc.Finding{Check: "charter", Result: rpc.Skipped, Detail: "to check the network and the starting block, name a directory of a group on Bitcoin"})
	default:
		n := &Node{cfg: Config{Charter: c, Endpoint: own}, rpc: client}
		each(rpc.Judge("charter", fmt.Sprintf("the node is on %s, and has the starting block %d", c.Network, n.start()), n.checkFromStart(ctx)))
	}
	return ctx.Err()
}

// checkFromStart fails unless an index could be derived from the node.
func (n *Node) checkFromStart(ctx context.Context) error {
	info, err := n.rpc.Info(ctx)
	if err != nil {
		return err
	}
	tip, err := n.rpc.Tip(ctx, rpc.Block{})
	if err != nil {
		return err
	}
	if err := n.checkNode(ctx, info, tip, n.start()); err != nil {
		return err
	}
	hash, err := n.rpc.HashAt(ctx, n.start())
	if err == nil {
		_, err = n.rpc.Block(ctx, rpc.Block{Height: n.start(), Hash: hash})
	}
	return err
}
