// Package chain is where signers and commands get a [ledger.Node], and so the one place that chooses a back end.
// Package btc is Bitcoin, and the other packages below it are the simulated ledger.
package chain

import (
	"context"
	"fmt"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// Open returns a client of the node at an endpoint. It connects at its first call.
func Open(e directory.Endpoint) ledger.Node { return remote.New(e.Address, e.Key) }

// OpenShared is [Open] for a client that many groups share. It keeps at most that many connections for calls,
// and more calls wait their turn. Streams don't count.
func OpenShared(e directory.Endpoint, calls int) ledger.Node {
	return remote.New(e.Address, e.Key).WithCallLimit(calls)
}

// Watch returns a charter's ledger on a node.
func Watch(node ledger.Node, c *charter.Charter) ledger.Ledger {
	return node.Watch(append([][]byte{c.Wallet().Script()}, c.Ancestors()...)...)
}

// AwaitWatched returns once the simulated ledger watches a group's addresses in every wallet up to the present one.
// The signers tell it of a wallet only after that has begun, and it then takes a while to derive the addresses.
func AwaitWatched(ctx context.Context, node ledger.History, present *bitcoin.Wallet) error {
	for {
		totals, err := node.Totals(ctx, present.At(0).Script())
		if err != nil || totals.Wallets >= present.Number() && !totals.Deriving {
			return err
		}
		if !sleep.For(ctx, 50*time.Millisecond) {
			return fmt.Errorf("the ledger doesn't watch all the addresses up to wallet %d yet, so it may lack deposits; the signers must run to tell it: %w", present.Number(), ctx.Err())
		}
	}
}
