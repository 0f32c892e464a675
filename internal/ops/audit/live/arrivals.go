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

	// Only a group's own node knows its further addresses, so every node is asked about each other output that may pay one.
	watching map[string]ledger.Node // by endpoint
	unplaced map[string][]bitcoin.Coin
	unasked  []string // why some nodes could not be
}

// maxUnplaced is how many addresses wait until the nodes are asked about them, and how many coins of one.
const maxUnplaced = 1024

func newArrivals(from ledger.Node, others map[string]ledger.Node) *arrivals {
	a := &arrivals{
		from: from, nodes: map[string]ledger.Node{}, sent: map[string]map[bitcoin.Coin]bool{},
		watching: map[string]ledger.Node{}, unplaced: map[string][]bitcoin.Coin{},
	}
	for _, node := range append(slices.Collect(maps.Values(others)), from) {
		if w, ok := node.(ledger.Watching); ok {
			a.watching[w.Endpoint()] = node
		}
	}
	return a
}

// note takes one of the payer's confirmed transactions.
func (a *arrivals) note(ctx context.Context, tx *bitcoin.Tx, change ledger.Homes) {
	for i, out := range tx.Outputs {
		script, coin := string(out.Script), bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}, Amount: out.Amount}
		switch _, known := a.nodes[script]; {
		case change.Has(out.Script):
		case known || a.groups[script] != "":
			a.expect(cmp.Or(a.groups[script], script), coin)
		case len(a.watching) > 0 && bitcoin.IsP2WSH(out.Script):
			if a.unplaced[script] = append(a.unplaced[script], coin); max(len(a.unplaced), len(a.unplaced[script])) >= maxUnplaced {
				a.place(ctx)
			}
		}
	}
}

func (a *arrivals) expect(group string, coins ...bitcoin.Coin) {
	if a.sent[group] == nil {
		a.sent[group] = map[bitcoin.Coin]bool{}
	}
	for _, coin := range coins {
		a.sent[group][coin] = true
	}
}

// place empties unplaced. A node that fails is asked no more, and stops no audit: it may have nothing to do with the payer.
func (a *arrivals) place(ctx context.Context) {
	scripts := slices.Collect(maps.Keys(a.unplaced))
	for _, endpoint := range slices.Sorted(maps.Keys(a.watching)) {
		groups, err := a.watching[endpoint].(ledger.Watching).GroupsAt(ctx, scripts)
		for script, group := range groups {
			a.nodes[group] = cmp.Or(a.nodes[group], a.watching[endpoint])
			a.expect(group, a.unplaced[script]...)
		}
		if err != nil {
			a.unasked = append(a.unasked, err.Error())
			delete(a.watching, endpoint)
		}
	}
	clear(a.unplaced)
}

// check reports each output that its payee was never given.
func (a *arrivals) check(ctx context.Context, network bitcoin.Network, report *Report, alive func()) error {
	if a.place(ctx); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	report.Unchecked = a.unasked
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
