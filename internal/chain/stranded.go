package chain

import (
	"context"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// An address can be given out before the vote that has it watched. So [AtDepositAddresses] looks at no fewer than these in
// the first treasury, and in each further one of a small group.
const earlyAddresses, earlyFurtherAddresses = 100_000, 10_000

// AtDepositAddresses returns what a stopped group on Bitcoin has at other addresses than its charter's, confirmed or not.
// A coin that is confirmed during the call may count twice.
func AtDepositAddresses(ctx context.Context, c *charter.Charter, own rpc.Endpoint, watched ledger.Extent) (sum bitcoin.Amount, _ error) {
	// A search that is cut short has found coins, which is all that matters here.
	s := Sought{Treasury: request.All, Known: slices.Clone(watched), CutShort: func(error) {}}
	s.Known.Cover(0, earlyAddresses)
	s.Least = uint32(min(earlyFurtherAddresses, searchBudget/len(s.Known)))
	node, _, err := s.search(ctx, c, own)
	if err != nil {
		return 0, err
	}
	defer node.Close()
	err = node.Arriving(ctx, func(to bitcoin.Place, amount bitcoin.Amount) { // first, since the totals only gain from these
		if to != (bitcoin.Place{}) {
			sum += amount
		}
	})
	if err != nil {
		return 0, err
	}
	totals, err := node.Totals(ctx, c.Wallet().Script())
	if err != nil {
		return 0, err
	}
	sum += totals.Unspent
	err = node.Coins(ctx, totals.Head, func(atHome []bitcoin.Coin) error {
		for _, coin := range atHome {
			sum -= coin.Amount
		}
		return nil
	})
	return sum, err
}
