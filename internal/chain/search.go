package chain

import (
	"context"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

const (
	// [Search] looks past the last address that it knows of in each treasury: by an equal share of searchBudget, within these bounds.
	leastGap, mostGap, searchBudget = 100, 10_000, 1_000_000
	// It looks at the first addresses of so many treasuries past the last that it knows of. They are numbered in order.
	treasuryGap = 20
)

// Search is [ForCommand] for a group that can't be asked what it watches. The simulated ledger remembers that.
// Bitcoin doesn't, so there the extent grows from the known one, as a wallet's does, until its last addresses and
// treasuries have had no coin. Search also returns all that it looked at, or nil if the node knows it.
func Search(ctx context.Context, t *directory.Treasury, own rpc.Endpoint, known ledger.Extent) (ledger.Node, ledger.Extent, error) {
	c := t.Charter
	if !c.OnBitcoin() || c.Deriver() == nil {
		node, err := ForCommand(t, own)
		return node, nil, err
	}
	cfg := commandConfig(c, own, "-search") // an index never stops watching, so a search has its own
	known = slices.Clone(known)
	known.Cover(0, c.Policy.Addresses)
	gap := uint32(min(max(searchBudget/len(known), leastGap), mostGap))
	for {
		node, err := btc.Open(cfg) // anew for each extent, since only that corrects the spends from outside the last
		if err != nil {
			return nil, nil, err
		}
		searched := beyond(known, gap)
		node.Ordered(0, func(int) []ledger.Range { return searched.Ranges() })
		grown, err := coverDeposits(ctx, node, &known)
		if err == nil && !grown {
			return node, searched, nil
		}
		if node.Close(); err != nil {
			return nil, nil, err
		}
	}
}

func beyond(known ledger.Extent, gap uint32) (wider ledger.Extent) {
	for _, addresses := range known {
		wider = append(wider, min(addresses+gap, charter.MaxAddresses))
	}
	return append(wider, slices.Repeat([]uint32{leastGap}, min(treasuryGap, charter.MaxTreasuries-len(known)))...)
}

// coverDeposits widens known to every address that has had a deposit, and reports whether it lacked any. It doubles
// a count that it raises, so that few passes are needed.
func coverDeposits(ctx context.Context, l ledger.Ledger, known *ledger.Extent) (grown bool, err error) {
	head, err := l.Settle(ctx)
	if err != nil {
		return false, err
	}
	err = ledger.EachDeposit(ctx, l, head, func(d ledger.Deposit) {
		index := bitcoin.Place{Treasury: d.Treasury, Index: d.Index}.Needs()
		if !known.Covers(d.Treasury, index) {
			known.Cover(d.Treasury, min(2*index, charter.MaxAddresses))
			grown = true
		}
	})
	return grown, err
}
