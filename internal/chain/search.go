package chain

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"quorate/internal/chain/btc"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

const (
	// searchGap is how many addresses [Search] looks past the last that it knows of.
	searchGap = 10_000
	// It looks for further treasuries at the first addresses of the first few. They are numbered in order.
	probedTreasuries, probedAddresses = 20, 100
)

// Known is what a command has heard of the addresses of a group that can't be asked.
type Known struct {
	Addresses   uint32 // treasury 0 had at least so many deposit addresses
	OneTreasury bool   // there was never a second
}

// Search is [ForCommand] for a group that can't be asked what it watches. The simulated ledger remembers that.
// Bitcoin doesn't, so there the range grows, as a wallet's does, until its last searchGap addresses have had no coin.
// Search also returns the last index that it looked at, or 0 if the node knows them all.
func Search(ctx context.Context, t *directory.Treasury, own rpc.Endpoint, known Known) (ledger.Node, uint32, error) {
	c := t.Charter
	if !c.OnBitcoin() || c.Deriver() == nil {
		node, err := ForCommand(t, own)
		return node, 0, err
	}
	cfg := btc.Config{Charter: c, Endpoint: own}
	if cache, err := os.UserCacheDir(); err == nil { // an index never stops watching, so each kind of search has its own
		cfg.Dir = filepath.Join(cache, "quorate", fmt.Sprint(indexName(c), "-search-", len(known.ranges(0))))
	}
	beyond := func(index uint32) uint32 { return uint32(min(uint64(index)+searchGap, charter.MaxAddresses)) }
	for end := beyond(max(known.Addresses, c.Policy.Addresses)); ; {
		node, err := btc.Open(cfg) // anew for each range, since only that corrects the spends from outside the last
		if err != nil {
			return nil, 0, err
		}
		node.Ordered(0, func(int) []ledger.Range { return known.ranges(end) })
		last, err := lastPaid(ctx, node)
		if err == nil && beyond(last) <= end {
			return node, end, nil
		}
		if node.Close(); err != nil {
			return nil, 0, err
		}
		end = beyond(2 * last)
	}
}

func (k Known) ranges(addresses uint32) []ledger.Range {
	all := []ledger.Range{{Addresses: addresses}}
	for n := uint32(1); n <= probedTreasuries && !k.OneTreasury; n++ {
		all = append(all, ledger.Range{Treasury: n, Addresses: probedAddresses})
	}
	return all
}

// lastPaid returns the highest index at which treasury 0 has had a deposit.
func lastPaid(ctx context.Context, l ledger.Ledger) (last uint32, err error) {
	head, err := l.Settle(ctx)
	if err != nil {
		return 0, err
	}
	err = ledger.EachDeposit(ctx, l, head, func(d ledger.Deposit) {
		if d.Treasury == 0 {
			last = max(last, d.Index)
		}
	})
	return last, err
}
