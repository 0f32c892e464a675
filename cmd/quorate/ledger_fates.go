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
	"quorate/internal/server/api/wire"
)

// The ledger can't tell whether a deposit to a closed wallet came before the closing point. Only the group's records can.

// A fate is what the group has made of a deposit to a wallet that is closed. The zero value says that it took it.
type fate int

const (
	fateUncredited fate = iota + 1
	fateUnknown
)

// lateCoin is a deposit to a closed wallet, as the ledger has it.
type lateCoin struct {
	coin   string // TXID:INDEX
	amount bitcoin.Amount
}

// fates has those of the deposits that a group has not credited.
type fates struct {
	of         map[string]fate
	sums       map[uint32]bitcoin.Amount // of those, by treasury
	unrecorded bool
	applied    client.Balance // from before the lists were read
}

// read takes what is set aside first, since each of those coins may move on to the other list. In a wallet that has closed, all will.
func (f *fates) read(ctx context.Context, s session) (err error) {
	f.applied, err = ask(ctx, s, s.Balance)
	for _, list := range []func(context.Context, uint64, int) (client.Uncredited, error){s.SetAside, s.Uncredited} {
		for page := (client.Uncredited{More: true}); page.More && err == nil; f.unrecorded = page.Unrecorded {
			page, err = ask(ctx, s, func(ctx context.Context) (client.Uncredited, error) { return list(ctx, page.Next, wire.MaxPage) })
			for _, p := range page.Payments {
				if f.of[p.Coin] == 0 {
					f.of[p.Coin], f.sums[p.Treasury] = fateUncredited, f.sums[p.Treasury]+bitcoin.Amount(p.UncreditedAmount)
				}
			}
		}
	}
	return err
}

// addUnrecorded finds the payments that a treasury left uncredited before plan 8, among its deposits to closed wallets, oldest first.
// They are the latest that none of its lists has. Earlier such coins are opening ones, or older than the list of deposits.
func (f *fates) addUnrecorded(ctx context.Context, s session, treasury uint32, coins []lateCoin) error {
	of := s.Treasury(treasury)
	now, err := ask(ctx, s, func(ctx context.Context) (client.Uncredited, error) { return of.Uncredited(ctx, 0, 1) })
	missing := bitcoin.Amount(now.Total) - f.sums[treasury]
	if err != nil || missing <= 0 {
		return err
	}
	unlisted := map[string]bool{}
	for _, c := range coins {
		unlisted[c.coin] = f.of[c.coin] == 0
	}
	for page := (client.Deposits{More: true}); page.More && err == nil; {
		page, err = ask(ctx, s, func(ctx context.Context) (client.Deposits, error) { return of.Deposits(ctx, page.Next, wire.MaxPage) })
		for _, d := range page.Deposits {
			delete(unlisted, fmt.Sprint(d.TxID, ":", d.Index))
		}
	}
	for page := (client.Screened{More: true}); page.More && err == nil; {
		page, err = ask(ctx, s, func(ctx context.Context) (client.Screened, error) { return of.Screened(ctx, page.Next, wire.MaxPage) })
		for _, d := range page.Screened {
			delete(unlisted, d.Coin)
		}
	}
	for _, c := range slices.Backward(coins) {
		if unlisted[c.coin] && missing > 0 {
			f.of[c.coin], missing = fateUncredited, missing-c.amount
		}
	}
	return err
}

// askFates asks a group about its deposits to closed wallets.
func (ff *fateFinder) askFates(ctx context.Context) error {
	s, err := ff.flags.connect(asReader)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := ff.fates.read(ctx, s); err != nil || !ff.fates.unrecorded {
		return err
	}
	coins, err := ff.closedCoins(ctx)
	for _, treasury := range slices.Sorted(maps.Keys(coins)) {
		if err == nil {
			err = ff.fates.addUnrecorded(ctx, s, treasury, coins[treasury])
		}
	}
	return err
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
		ff.fates = &fates{of: map[string]fate{}, sums: map[uint32]bitcoin.Amount{}}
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

func (ff *fateFinder) closedCoins(ctx context.Context) (map[uint32][]lateCoin, error) {
	coins := map[uint32][]lateCoin{}
	return coins, eachDeposit(ctx, ff.feed, numberingOf(ff.members.Charter), 0, func(e ledger.Entry, d ledger.Deposit) error {
		if ff.flags.covers(d.Treasury) && d.Place().Wallet() < ff.members.Open() && !ff.fates.unseen(e) {
			for _, c := range d.Coins {
				coins[d.Treasury] = append(coins[d.Treasury], lateCoin{c.Text(), c.Amount})
			}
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
