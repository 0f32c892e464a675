package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/scripts/cases/internal/rig"
)

// Each further treasury has so many coins, each good for a thousand withdrawals.
const coinsOfEach, coinAmount = 20, 1000 * rig.Amount

// addTreasuries creates and funds treasuries 1 to *others, with the first one's policy.
func addTreasuries(ctx context.Context, cluster rig.Rig, t *directory.Treasury, c *client.Client, faucet *remote.Client) error {
	for first := 1; first <= *others; first += charter.MaxCreated {
		n := min(charter.MaxCreated, *others+1-first)
		creation := charter.NewCreation(uint32(first), slices.Repeat([]*charter.Policy{&t.Charter.Policy}, n))
		change := charter.Change{Action: charter.Create, Treasury: charter.Group, Version: uint64(first / charter.MaxCreated), Creates: creation}
		if err := enact(ctx, cluster, t, c, change); err != nil {
			return err
		}
		grants := make([]ledger.Grant, n*coinsOfEach)
		for i := range grants {
			grants[i] = ledger.Grant{Treasury: uint32(first + i/coinsOfEach), Amount: coinAmount}
		}
		if err := faucet.MintAt(ctx, t.Charter.Wallet().Script(), fmt.Sprint(first), grants); err != nil {
			return err
		}
	}
	for sleep.For(ctx, time.Second) {
		if b, err := c.Treasury(uint32(*others)).Balance(ctx); err != nil || b.Coins == coinsOfEach {
			return err
		}
	}
	return ctx.Err()
}

// inTurn returns the client for the nth withdrawal of a load that the further treasuries share evenly.
func inTurn(c *client.Client, n int) *client.Client {
	if *others == 0 {
		return c
	}
	return c.Treasury(uint32(1 + n%*others))
}
