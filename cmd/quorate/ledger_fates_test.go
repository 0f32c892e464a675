package main

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/audit/live"
)

// unrecording is a group that has no record of an uncredited payment: at most a sum, from plan 7.
type unrecording struct {
	sum      int64
	credited []client.Deposit
	frozen   []client.ScreenedDeposit
	err      error // of the list of deposits
}

func (g unrecording) Deposits(context.Context, uint64, int) (client.Deposits, error) {
	return client.Deposits{Deposits: g.credited}, g.err
}

func (g unrecording) Screened(context.Context, uint64, int) (client.Screened, error) {
	return client.Screened{Screened: g.frozen}, nil
}

func (unrecording) SetAside(context.Context, uint64, int) (none client.Uncredited, _ error) {
	return none, nil
}

func (g unrecording) Uncredited(context.Context, uint64, int) (client.Uncredited, error) {
	return client.Uncredited{Total: g.sum, Unrecorded: g.sum > 0}, nil
}

type fixedFeed struct {
	ledger.Ledger
	entries []ledger.Entry
}

func (f fixedFeed) Follow(_ context.Context, _ ledger.Point, each func(ledger.Update) error) error {
	return each(ledger.Update{Entries: f.entries, Current: true})
}

// fatesOf has 1,000 satoshis paid to wallet 0 at each of the heights and positions 1 and 2. It is closed from the second on.
func fatesOf(t *testing.T, chain charter.Chain, group unrecording) (fates []fate) {
	g := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain = 7, chain }).WithNewWallet(0)
	g = g.After(charter.Transition{Era: g.Committee.Era() + 1, Seat: charter.NoSeat, Closes: charter.Closure{Below: 1, From: 2}})
	var feed fixedFeed
	for n := range uint32(2) {
		coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: n}, Amount: 1000}
		at := uint64(n + 1)
		feed.entries = append(feed.entries, ledger.Entry{Position: at, Height: at, Deposits: []ledger.Deposit{{Coins: []bitcoin.Coin{coin}}}})
	}
	ff := fateFinder{flags: new(clientFlags), members: g.Committee, feed: feed, fates: map[string]fate{}}
	ff.err = ff.readLists(t.Context(), group, func(uint32) live.Lists { return group }, func() {})
	for _, e := range feed.entries {
		fates = append(fates, ff.find(t.Context(), e, e.Deposits[0], e.Deposits[0].Coins[0]))
	}
	return fates
}

func someChain(t *testing.T) charter.Chain {
	chain, err := charter.ParseChain("1:"+strings.Repeat("ab", 32), charter.DefaultConfirmations)
	require.NoError(t, err)
	return chain
}

// The sum also has a withdrawal to the treasury's own closed home, which is no deposit.
func TestADepositThatIsOlderThanTheListIsNotTakenForALatePayment(t *testing.T) {
	require.Equal(t, []fate{0, fateUncredited}, fatesOf(t, charter.Chain{}, unrecording{sum: 1000 + 5000}))
}

func TestALatePaymentIsMarkedBeforeTheGroupHasAppliedIt(t *testing.T) {
	require.Equal(t, fateUncredited, fatesOf(t, someChain(t), unrecording{})[1])
}

// The group has neither credited the first deposit nor recorded it, since it has yet to apply that block.
func TestALatePaymentJustBelowTheClosuresHeightIsMarkedAtOnce(t *testing.T) {
	require.Equal(t, fateUncredited, fatesOf(t, someChain(t), unrecording{})[0])
}

func TestOnBitcoinAnEarlierDepositGoesByWhatTheGroupHasTaken(t *testing.T) {
	var first bitcoin.Outpoint
	for name, c := range map[string]struct {
		group unrecording
		want  fate
	}{
		"credited":         {unrecording{sum: 1000, credited: []client.Deposit{{TxID: first.TxID.String()}}}, 0},
		"frozen":           {unrecording{frozen: []client.ScreenedDeposit{{Coin: first.Text()}}}, 0},
		"no such treasury": {unrecording{err: &client.Error{Code: client.CodeNotFound}}, fateUncredited},
		"no answer":        {unrecording{err: context.DeadlineExceeded}, fateUnknown},
	} {
		require.Equal(t, c.want, fatesOf(t, someChain(t), c.group)[0], name)
	}
}

func TestOnBitcoinPlan7MayHaveLeftAnEarlierBlocksDepositUncredited(t *testing.T) {
	require.Equal(t, []fate{fateUncredited, fateUncredited}, fatesOf(t, someChain(t), unrecording{sum: 1000}))
}
