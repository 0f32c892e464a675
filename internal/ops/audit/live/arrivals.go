package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/audit"
)

// arrivals holds what left for the successor and other treasuries against those addresses' own feeds.
type arrivals struct {
	from   ledger.Node
	nodes  map[string]ledger.Node           // of the treasuries, by script; nil where only the payer's node knows
	sent   map[string]map[bitcoin.Coin]bool // by the group's script
	groups map[string]string                // that script, for each home that is swept to
}

// note takes one of the payer's confirmed transactions.
func (a *arrivals) note(tx *bitcoin.Tx, home []byte) {
	for i, out := range tx.Outputs {
		group, swept := a.groups[string(out.Script)]
		if _, known := a.nodes[string(out.Script)]; !known && !swept || out.Pays(home) {
			continue
		}
		if group = cmp.Or(group, string(out.Script)); a.sent[group] == nil {
			a.sent[group] = map[bitcoin.Coin]bool{}
		}
		a.sent[group][bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}, Amount: out.Amount}] = true
	}
}

// check reports each output that its payee was never given.
func (a *arrivals) check(ctx context.Context, network bitcoin.Network, report *audit.Report, alive func()) error {
	for _, script := range slices.Sorted(maps.Keys(a.sent)) {
		address := bitcoin.FormatAddress(network, []byte(script))
		if err := a.tickOff(ctx, []byte(script), alive); err != nil {
			return fmt.Errorf("reading what arrived at %s: %w", address, err)
		}
		for coin := range a.sent[script] {
			report.Fail(audit.LostFunds, "output %s pays %d satoshis to the group at %s, whose ledger node has no such deposit", coin.Text(), coin.Amount, address)
		}
	}
	return nil
}

// tickOff removes from what was sent to script all that its feed shows.
func (a *arrivals) tickOff(ctx context.Context, script []byte, alive func()) (err error) {
	courier, split := a.from.(ledger.Courier)
	if !split { // on one chain, an output that is confirmed has arrived
		clear(a.sent[string(script)])
		return nil
	}
	delivery, err := courier.Delivered(ctx, script)
	if err != nil {
		return err
	}
	node, missing := a.nodes[string(script)], a.sent[string(script)]
	switch {
	case node == nil && delivery.Node != "" && delivery.Kept:
		return fmt.Errorf("the payer's ledger node still holds payments to it, though its directory places it at %s", delivery.Node)
	case node == nil && delivery.Node != "": // out of the auditor's reach, and it has acknowledged them all
		clear(missing)
		return nil
	case node == nil:
		node = a.from
	}
	feed := node.Watch(script)
	if err := tickOffFeed(ctx, feed, missing, alive); err != nil || len(missing) == 0 {
		return err
	}
	if _, err := feed.Settle(ctx); err != nil { // payments to its other addresses wait until its node fetches them
		return err
	}
	return tickOffFeed(ctx, feed, missing, alive)
}

func tickOffFeed(ctx context.Context, feed ledger.Ledger, missing map[bitcoin.Coin]bool, alive func()) error {
	done := errors.New("done")
	err := feed.Follow(ctx, ledger.Point{}, func(u ledger.Update) error {
		for _, entry := range u.Entries {
			for _, d := range entry.Deposits {
				for _, coin := range d.Coins {
					delete(missing, coin)
				}
			}
		}
		if alive(); u.Current || len(missing) == 0 {
			return done
		}
		return nil
	})
	if errors.Is(err, done) {
		return nil
	}
	return err
}
