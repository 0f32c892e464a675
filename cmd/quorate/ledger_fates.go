package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit/live"
)

// The ledger can't tell whether a deposit to a closed wallet came before the closing point. Only the group's records can.

// A fate is what the group has made of a deposit to a wallet that is closed. The zero value says that it took it.
type fate int

const (
	fateUncredited fate = iota + 1
	fateUnknown
)

// fates has those of the deposits that a group has not credited.
type fates struct {
	of      map[string]fate
	applied client.Balance // from before the lists were read
}

// askFates asks a group about its deposits to closed wallets. In a wallet that has closed, all that is set aside will be uncredited.
func (ff *fateFinder) askFates(ctx context.Context) error {
	s, err := ff.flags.connect(asReader)
	if err != nil {
		return err
	}
	defer s.Close()
	if ff.fates.applied, err = ask(ctx, s, s.Balance); err != nil {
		return err
	}
	ctx, alive, stop := s.patient(ctx)
	defer stop()
	lists, err := live.ReadUncredited(ctx, s, alive)
	for coin := range lists.Records {
		ff.fates.of[coin] = fateUncredited
	}
	if err != nil || !lists.Unrecorded {
		return err
	}
	coins, err := ff.closedCoins(ctx, alive)
	if err != nil {
		return err
	}
	for _, treasury := range slices.Sorted(maps.Keys(coins)) {
		missing, err := lists.Missing(ctx, s.Treasury(treasury), treasury)
		if err != nil {
			return err
		}
		found, err := lists.FindUnrecorded(ctx, s.Treasury(treasury), missing, coins[treasury], alive)
		if err != nil {
			return err
		}
		for _, c := range found {
			ff.fates.of[c.Text()] = fateUncredited
		}
		alive()
	}
	return nil
}

// unseen reports whether the group had yet to apply an entry when its records were read. It credits no closed wallet in that.
func (f *fates) unseen(e ledger.Entry) bool {
	if e.Height > 0 { // on Bitcoin the command numbers the entries in its own way
		return e.Height > f.applied.Height
	}
	return e.Position > f.applied.Position
}

// fateFinder asks the group only once the ledger has shown a deposit to a closed wallet.
type fateFinder struct {
	flags   *clientFlags
	members *charter.Committee
	feed    ledger.Ledger

	fates *fates
	err   error
}

func (ff *fateFinder) find(ctx context.Context, e ledger.Entry, d ledger.Deposit, coin bitcoin.Coin) fate {
	closed := d.Place().Wallet() < ff.members.Open()
	if ff.fates == nil && closed {
		ff.fates = &fates{of: map[string]fate{}}
		ff.err = ff.askFates(ctx)
	}
	switch {
	case !closed:
		return 0
	case ff.err != nil:
		return fateUnknown
	case ff.fates.unseen(e):
		return fateUncredited
	}
	return ff.fates.of[coin.Text()]
}

func (ff *fateFinder) closedCoins(ctx context.Context, alive func()) (map[uint32][]bitcoin.Coin, error) {
	coins := map[uint32][]bitcoin.Coin{}
	return coins, eachDeposit(ctx, ff.feed, numberingOf(ff.members.Charter), 0, func(e ledger.Entry, d ledger.Deposit) error {
		alive()
		closed := d.Place().Wallet() < ff.members.Open() && e.Position > ff.members.Charter.Opening.Position
		if closed && ff.flags.covers(d.Treasury) && !ff.fates.unseen(e) {
			coins[d.Treasury] = append(coins[d.Treasury], d.Coins...)
		}
		return nil
	})
}

// failure is nil unless some deposit's fate is unknown.
func (ff *fateFinder) failure() error {
	if ff.err == nil {
		return nil
	}
	return exitError{fmt.Errorf("the list is whole, but only the group knows which deposits to closed wallets it has credited, and it could not be asked: %w", ff.err), exitUnknown}
}
