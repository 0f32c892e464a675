package main

import (
	"context"
	"fmt"

	"quorate/client"
	"quorate/internal/core/ledger"
	"quorate/internal/server/api/wire"
)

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
