package main

import (
	"context"
	"fmt"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/review"
	"quorate/internal/server/api/wire"
)

// A retired treasury sweeps its deposits to one address for ever. If that lay in a closed wallet, the group itself would give
// them away. The plan prevents that only from plan 8 on, for the addresses that it lists, and only once the votes are in. So each
// voter checks it too, for both votes that could bring it about.

// sweeps is where a group's retired treasuries send their funds, and which addresses it watches.
type sweeps struct {
	watched ledger.Extent
	senders map[string]uint32 // by P2WSH script

	treasuries uint32 // how many were read
	unswept    bool   // some have no such address
}

// readSweeps counts a former address too while the treasury has a transaction in flight, which may be a sweep to that.
func readSweeps(ctx context.Context, s session) (sweeps, error) {
	all := sweeps{senders: map[string]uint32{}}
	err := visitTreasuries(ctx, s, func(t wire.Treasury) error {
		all.treasuries, all.unswept = all.treasuries+1, all.unswept || len(t.Successors) == 0
		all.watched.Cover(t.Treasury, t.Addresses)
		addresses := t.Successors
		if len(addresses) > 1 {
			b, err := ask(ctx, s, s.Treasury(t.Treasury).Balance)
			if err != nil {
				return err
			} else if b.InFlight == 0 {
				addresses = addresses[len(addresses)-1:]
			}
		}
		for _, address := range addresses {
			if script, _ := bitcoin.ParseAddress(s.Charter().Network, address); bitcoin.IsP2WSH(script) {
				all.senders[string(script)] = t.Treasury
			}
		}
		return nil
	})
	return all, err
}

// checkNoSweepBelow fails if a retired treasury, or another group, sweeps to an address in the wallets below a number.
func (v *vote) checkNoSweepBelow(ctx context.Context, below int) error {
	own, err := readSweeps(ctx, v.session)
	if err != nil {
		return err
	}
	if err := v.checkNoneBelow(ctx, own, own.watched, below, "the retired treasury", "retire it to a present address first"); err != nil {
		return err
	}
	listed, err := v.readDirectory()
	if err != nil {
		return err
	}
	known, err := readKnownGroups(v.cmd, listed)
	if err != nil {
		return err
	}
	if err := v.checkForebears(ctx, known, below, own.watched); err != nil {
		return err
	}
	return v.checkNeighbours(ctx, listed, known, below, own.watched)
}

// checkNoneBelow is that for one group's sweeps. watched is the addresses of the voter's own.
func (v *vote) checkNoneBelow(ctx context.Context, all sweeps, watched ledger.Extent, below int, whose, advice string) error {
	scripts := map[string]bool{}
	for script := range all.senders {
		scripts[script] = true
	}
	at, err := review.FindAnyOwn(ctx, v.Committee().Wallet().At(below-1), watched, scripts)
	if at == nil {
		return err
	}
	script := v.Committee().Deriver().Script(*at)
	return fmt.Errorf("nothing was approved: %s %d sweeps to %s, which is in wallet %d, so its later deposits would be lost; %s, and wait until its sweeps are confirmed",
		whose, all.senders[string(script)], bitcoin.FormatAddress(v.Charter().Network, script), at.Wallet(), advice)
}

// checkSweepStaysOpen fails if a vote would sweep a treasury to a wallet that is closed, or that any operator has voted to close.
func (v *vote) checkSweepStaysOpen(ctx context.Context) error {
	if v.Committee().Wallet().Number() == 0 {
		return nil
	}
	_, group, err := readRules(ctx, v.session, v.Treasury(client.All).Rules)
	if err != nil {
		return err
	}
	below := v.Committee().Open()
	if group.Replaces != nil {
		below = max(below, group.Replaces.Closes.Below)
	}
	for _, pending := range group.Pending {
		if pending.Replaces != nil {
			below = max(below, min(pending.Replaces.Closes.Below, v.Committee().Wallet().Number()))
		}
	}
	if below == 0 {
		return nil
	}
	all, err := readSweeps(ctx, v.session)
	if err != nil {
		return err
	}
	script, _ := bitcoin.ParseAddress(v.Charter().Network, v.change.Successor) // the change has passed its check
	at, err := review.FindOwn(ctx, v.Committee().Wallet().At(below-1), all.watched, script)
	if at != nil {
		return fmt.Errorf("nothing was approved: %s is in wallet %d, which is closed or about to be, so the funds would be lost; see 'quorate address'", v.change.Successor, at.Wallet())
	}
	return err
}
