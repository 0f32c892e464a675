package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit/live"
)

// The chain of eras says from where on the ledger a wallet is closed. A deposit before that may still have come after the closing
// point, which only the group's records can tell.

// A fate is what the group has made of a deposit to a wallet that is closed. The zero value says that it took it.
type fate int

const (
	fateUncredited fate = iota + 1
	fateUnknown
)

// fateFinder asks the group only once the ledger has shown a deposit to a closed wallet.
type fateFinder struct {
	flags   *clientFlags
	members *charter.Committee
	feed    ledger.Ledger

	uncredited map[string]bool // by coin, as far as the group's lists show; nil until it is asked
	err        error
}

func (ff *fateFinder) find(ctx context.Context, e ledger.Entry, d ledger.Deposit, coin bitcoin.Coin) fate {
	closed := d.Place().Wallet() < ff.members.Open()
	if ff.uncredited == nil && closed {
		ff.uncredited = map[string]bool{}
		ff.err = ff.flags.withKey(asReader, func(s session) error {
			ctx, alive, stop := s.patient(ctx)
			defer stop()
			return ff.readLists(ctx, s, func(n uint32) live.Lists { return s.Treasury(n) }, alive)
		})
	}
	switch {
	case !closed:
		return 0
	case ff.err != nil:
		return fateUnknown
	case ff.afterClosure(e, d) || ff.uncredited[coin.Text()]:
		return fateUncredited
	}
	return 0
}

// afterClosure reports whether the group can have applied a deposit only after its wallet had closed, if it has yet.
func (ff *fateFinder) afterClosure(e ledger.Entry, d ledger.Deposit) bool {
	point := e.Position
	if ff.members.Charter.OnBitcoin() { // there the command numbers the entries in its own way
		point = e.Height
	}
	return slices.ContainsFunc(ff.members.Closures(), func(c charter.Closure) bool { return d.Place().Wallet() < c.Below && point >= c.From })
}

// readLists finds the earlier deposits that were not credited. In a wallet that has closed, all that is set aside will be uncredited.
func (ff *fateFinder) readLists(ctx context.Context, all live.Lists, of func(treasury uint32) live.Lists, alive func()) error {
	lists, err := live.ReadUncredited(ctx, all, alive)
	for coin := range lists.Records {
		ff.uncredited[coin] = true
	}
	// On the simulated ledger, plan 7 credited all before the closure's position. On Bitcoin it may have met an earlier block later.
	if err != nil || !lists.Unrecorded || !ff.members.Charter.OnBitcoin() {
		return err
	}
	coins, err := ff.earlierCoins(ctx, alive)
	if err != nil {
		return err
	}
	for _, treasury := range slices.Sorted(maps.Keys(coins)) {
		missing, err := lists.Missing(ctx, of(treasury), treasury)
		if err != nil {
			return err
		}
		found, err := lists.FindUnrecorded(ctx, of(treasury), missing, coins[treasury], alive)
		if err != nil {
			return err
		}
		for _, c := range found {
			ff.uncredited[c.Text()] = true
		}
		alive()
	}
	return nil
}

// earlierCoins returns each treasury's deposits to closed wallets that are not [fateFinder.afterClosure].
func (ff *fateFinder) earlierCoins(ctx context.Context, alive func()) (map[uint32][]bitcoin.Coin, error) {
	coins := map[uint32][]bitcoin.Coin{}
	return coins, eachDeposit(ctx, ff.feed, numberingOf(ff.members.Charter), 0, func(e ledger.Entry, d ledger.Deposit) error {
		alive()
		closed := d.Place().Wallet() < ff.members.Open() && e.Position > ff.members.Charter.Opening.Position
		if closed && ff.flags.covers(d.Treasury) && !ff.afterClosure(e, d) {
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
