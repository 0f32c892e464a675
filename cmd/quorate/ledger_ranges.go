package main

import (
	"context"
	"fmt"

	"quorate/client"
	"quorate/internal/chain/btc"
	"quorate/internal/core/ledger"
	"quorate/internal/server/api/wire"
)

// scanChain brings a command's own index of Bitcoin level with the group.
func (s session) scanChain(ctx context.Context, node ledger.Node, alive func()) error {
	own, onBitcoin := node.(*btc.Node)
	if !onBitcoin {
		return nil
	}
	if err := s.watchAll(ctx, node); err != nil {
		return err
	}
	if err := s.awaitNode(ctx, node, alive); err != nil {
		return err
	}
	if err := s.watchAll(ctx, node); err != nil { // the scan may have taken hours, in which votes added addresses
		return err
	}
	_, err := own.Settle(ctx)
	return err
}

// watchAll tells a command's own index of Bitcoin which addresses the group has. The simulated ledger knows already.
func (s session) watchAll(ctx context.Context, node ledger.Node) (err error) {
	index, ok := node.(ledger.Paced)
	if !ok {
		return nil
	}
	var ranges []ledger.Range
	for page := (client.Treasuries{More: true}); page.More; {
		if page, err = s.Treasuries(ctx, page.Next, wire.MaxPage); err != nil {
			return fmt.Errorf("listing treasuries: %w", err)
		}
		for _, t := range page.Treasuries {
			ranges = append(ranges, ledger.Range{Treasury: t.Treasury, Addresses: t.Addresses})
		}
	}
	index.Ordered(0, func(int) []ledger.Range { return ranges })
	return nil
}

// awaitNode returns once a Bitcoin node has every block that the group's answers so far can rest on. Each node hears of
// a block at its own moment, so until then a payment that it lacks is not lost.
func (s session) awaitNode(ctx context.Context, node ledger.Node, alive func()) error {
	own, onBitcoin := node.(*btc.Node)
	if !onBitcoin {
		return nil
	}
	group, err := s.Balance(ctx)
	if err != nil {
		return err
	}
	if err := own.Reach(ctx, group.Height, alive); err != nil {
		return fmt.Errorf("the audit has no verdict: %w", err)
	}
	return nil
}
