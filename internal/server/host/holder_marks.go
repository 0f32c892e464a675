package host

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/invariant"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
)

// holderMarks is a Bitcoin node, with the note of an address's holder that the chain has no place for. Each operator keeps
// it in a [mark].
type holderMarks struct {
	ledger.Node
	script []byte
	mark   mark
}

// withHolderMarks returns a node of the simulated ledger as it is.
func withHolderMarks(node ledger.Node, data string, seat config.Seat) ledger.Node {
	if !seat.Charter.OnBitcoin() {
		return node
	}
	kind := heldBy + string(seat.Charter.Network) // a trial on another shares no coin
	return holderMarks{node, seat.Charter.Wallet().Script(), marks{data, seat}.ofAddress(kind)}
}

// Holder returns the node's own charter, unless the mark names another.
func (m holderMarks) Holder(ctx context.Context, script []byte) ([32]byte, error) {
	invariant.Assert(bytes.Equal(script, m.script), "a Bitcoin node serves one seat")
	own, err := m.Node.Holder(ctx, script)
	if err != nil {
		return own, err
	}
	return m.mark.other(own)
}

// SwapHolder returns the old holder if a file that names it can't be replaced.
func (m holderMarks) SwapHolder(ctx context.Context, script []byte, from, to [32]byte) ([32]byte, error) {
	holder, err := m.Holder(ctx, script)
	if err != nil || holder != from && holder != to {
		return holder, err
	}
	if err := m.mark.name(to); err != nil {
		return holder, err
	}
	return m.mark.other(to)
}

// A replaced group is taken to have had so many deposit addresses in its first treasury, and in each further one.
// Only its data folders could tell.
const replacedAddresses, replacedFurtherAddresses = 100_000, 10_000

// checkNothingStranded fails if the charter that a founding replaces has coins that no other could spend. The simulated
// ledger sees to that itself.
func checkNothingStranded(ctx context.Context, node ledger.Node, seat config.Seat, log *slog.Logger) error {
	if !seat.Charter.OnBitcoin() || seat.Charter.Deriver() == nil {
		return nil
	}
	replaced, err := replacedCharters(ctx, node, seat)
	if err != nil {
		return err
	}
	for _, c := range replaced {
		if err := checkNoDeposits(ctx, c, seat, log); err != nil {
			return err
		}
	}
	return nil
}

// replacedCharters returns the one that the operator gives, and the one that the mark names. It fails if there is neither.
// A mark has only the fingerprint, so the new charter's starting block stands in.
func replacedCharters(ctx context.Context, node ledger.Node, seat config.Seat) (replaced []*charter.Charter, _ error) {
	c := seat.Charter
	holder, err := holderOf(ctx, node, c)
	if err != nil {
		return nil, err
	}
	given := c
	if seat.EarlierCharter != "" {
		if given, err = charter.Load(seat.EarlierCharter); err != nil {
			return nil, err
		} else if !given.OnBitcoin() || given.Network != c.Network || given.Address() != c.Address() || given.Fingerprint() == c.Fingerprint() {
			return nil, fmt.Errorf("%s is not an earlier charter of %s on this network", seat.EarlierCharter, c.Address())
		}
		replaced = append(replaced, given)
	}
	if holder != c.Fingerprint() && holder != given.Fingerprint() {
		replaced = append(replaced, c.StandIn(holder))
	}
	if replaced == nil {
		return nil, fmt.Errorf("no %s file names an earlier charter, so its deposit addresses can't be searched for coins. "+
			"Give its file with --earlier-charter. If only a wallet has used these keys, and no group, leave out --other-group-ended", heldBy)
	}
	return replaced, nil
}

func checkNoDeposits(ctx context.Context, c *charter.Charter, seat config.Seat, log *slog.Logger) error {
	// A search that is cut short has found coins, which is all that matters here.
	sought := chain.Sought{
		Treasury: request.All, Known: ledger.Extent{replacedAddresses}, Least: replacedFurtherAddresses,
		Uncached: true, CutShort: func(error) {},
	}
	old, searched, err := chain.Search(ctx, &directory.Treasury{Charter: c}, seat.Bitcoin, sought)
	if err != nil {
		return err
	}
	defer old.Close()
	log.Warn("searched the earlier charter's deposit addresses; keep that charter, for any coin beyond them",
		"addresses", searched[0], "further_treasuries", len(searched)-1, "addresses_in_each", sought.Least)
	totals, err := old.Totals(ctx, c.Wallet().Script())
	if err != nil {
		return err
	}
	further := totals.Unspent
	err = old.Watch(c.Wallet().Script()).Coins(ctx, totals.Head, func(atHome []bitcoin.Coin) error {
		for _, coin := range atHome {
			further -= coin.Amount
		}
		return nil
	})
	if err != nil || further == 0 {
		return err
	}
	return fmt.Errorf("the charter %x has coins of %d satoshis at its deposit addresses, which no group with another charter would see. "+
		"Replace that group by one with new keys; or to give those coins up, delete the %s files beside the key and in the data folder, "+
		"and leave out --other-group-ended", c.Fingerprint(), further, heldBy)
}
