package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/audit/live"
)

// The chain of eras says from where on the ledger a wallet is closed. A deposit before that may still have come after the closing
// point, which only the group can tell.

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

	fates map[string]fate // by coin, of deposits before the closure; nil until the group is asked
	err   error
}

func (ff *fateFinder) find(ctx context.Context, e ledger.Entry, d ledger.Deposit, coin bitcoin.Coin) fate {
	closed := d.Place().Wallet() < ff.members.Open()
	if ff.fates == nil && closed {
		ff.fates = map[string]fate{}
		ff.err = ff.flags.withKey(asReader, func(s session) error {
			ctx, alive, stop := s.patient(ctx)
			defer stop()
			return ff.readLists(ctx, s, func(n uint32) live.Lists { return s.Treasury(n) }, alive)
		})
	}
	switch found, asked := ff.fates[coin.Text()]; {
	case !closed:
		return 0
	case ff.err != nil:
		return fateUnknown
	case ff.afterClosure(e, d):
		return fateUncredited
	case !asked && ff.members.Charter.OnBitcoin():
		ff.err = errors.New("your node has shown a further one since; run this again once it has caught up")
		return fateUnknown
	default:
		return found
	}
}

// afterClosure reports whether the group can have applied a deposit only after its wallet had closed, if it has yet.
func (ff *fateFinder) afterClosure(e ledger.Entry, d ledger.Deposit) bool {
	point := e.Position
	if ff.members.Charter.OnBitcoin() { // there the command numbers the entries in its own way
		point = e.Height
	}
	return slices.ContainsFunc(ff.members.Closures(), func(c charter.Closure) bool { return d.Place().Wallet() < c.Below && point >= c.From })
}

// readLists finds the fates of the earlier deposits.
func (ff *fateFinder) readLists(ctx context.Context, all live.Lists, of func(treasury uint32) live.Lists, alive func()) error {
	if ff.members.Charter.OnBitcoin() {
		return ff.readTaken(ctx, of, alive)
	}
	// The group had applied all before the closure's position. Plan 7 credited those, and plan 8 recorded each that it didn't.
	lists, err := live.ReadUncredited(ctx, all, alive)
	for coin := range lists.Records {
		ff.fates[coin] = fateUncredited
	}
	return err
}

// readTaken is for Bitcoin, where the group may meet an earlier block only after the closure, and so have no record yet. But there
// it lists every deposit that it has taken, and it takes none of a wallet that has closed. So those lists give a final answer.
func (ff *fateFinder) readTaken(ctx context.Context, of func(treasury uint32) live.Lists, alive func()) error {
	coins, err := ff.earlierCoins(ctx, alive)
	if err != nil {
		return err
	}
	for _, treasury := range slices.Sorted(maps.Keys(coins)) {
		unlisted, err := live.Unlisted(ctx, of(treasury), coins[treasury], alive)
		if no, answered := errors.AsType[*client.Error](err); answered && no.Code == client.CodeNotFound { // no vote has created it
			unlisted = coins[treasury]
		} else if err != nil {
			return err
		}
		for _, c := range coins[treasury] {
			ff.fates[c.Text()] = 0
		}
		for _, c := range unlisted {
			ff.fates[c.Text()] = fateUncredited
		}
	}
	return nil
}

// earlierCoins returns each treasury's deposits to closed wallets that are not [fateFinder.afterClosure].
func (ff *fateFinder) earlierCoins(ctx context.Context, alive func()) (map[uint32][]bitcoin.Coin, error) {
	coins := map[uint32][]bitcoin.Coin{}
	return coins, eachDeposit(ctx, ff.feed, numberingOf(ff.members.Charter), 0, func(e ledger.Entry, d ledger.Deposit) error {
		alive()
		if d.Place().Wallet() < ff.members.Open() && ff.flags.covers(d.Treasury) && !ff.afterClosure(e, d) {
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
	return exitError{fmt.Errorf("the list is whole, but only the group knows which deposits to closed wallets it has credited, and it could not be asked about all: %w", ff.err), exitUnknown}
}
