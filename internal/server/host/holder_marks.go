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

// replacedAddresses is how many deposit addresses a replaced group is taken to have had. Only its data folders could tell.
const replacedAddresses = 100_000

// checkNothingStranded fails if the charter that a founding replaces has coins that no other could spend. The simulated
// ledger sees to that itself. On Bitcoin this searches from the new charter's starting block.
func checkNothingStranded(ctx context.Context, node ledger.Node, seat config.Seat, log *slog.Logger) error {
	c := seat.Charter
	if !c.OnBitcoin() {
		return nil
	}
	holder, err := holderOf(ctx, node, c)
	if err != nil {
		return err
	} else if holder == c.Fingerprint() {
		log.Warn("no " + heldBy + " file names an earlier charter, so nothing was searched for coins at its deposit addresses; keep that charter")
		return nil
	}
	// A search that is cut short has found coins, which is all that matters here.
	sought := chain.Sought{Treasury: request.All, Known: ledger.Extent{replacedAddresses}, Uncached: true, CutShort: func(error) {}}
	old, searched, err := chain.Search(ctx, &directory.Treasury{Charter: c.StandIn(holder)}, seat.Bitcoin, sought)
	if err != nil {
		return err
	}
	defer old.Close()
	log.Warn("searched the earlier charter's deposit addresses; keep that charter, for any coin beyond them", "addresses", searched[0])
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
		"Replace that group by one with new keys; or to give those coins up, delete the %s files beside the key and in the data folder", holder, further, heldBy)
}
