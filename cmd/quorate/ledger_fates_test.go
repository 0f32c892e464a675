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
	"quorate/internal/lab/knownbug"
	"quorate/internal/ops/audit/live"
)

// sumOnly is a group that left so many satoshis uncredited under plan 7, and lists no deposit.
type sumOnly int64

func (sumOnly) Deposits(context.Context, uint64, int) (none client.Deposits, _ error) {
	return none, nil
}
func (sumOnly) Screened(context.Context, uint64, int) (none client.Screened, _ error) {
	return none, nil
}
func (sumOnly) SetAside(context.Context, uint64, int) (none client.Uncredited, _ error) {
	return none, nil
}

func (s sumOnly) Uncredited(context.Context, uint64, int) (client.Uncredited, error) {
	return client.Uncredited{Total: int64(s), Unrecorded: s > 0}, nil
}

type fixedFeed struct {
	ledger.Ledger
	entries []ledger.Entry
}

func (f fixedFeed) Follow(_ context.Context, _ ledger.Point, each func(ledger.Update) error) error {
	return each(ledger.Update{Entries: f.entries, Current: true})
}

// fatesOf has 1,000 satoshis paid to wallet 0 at each of the heights and positions 1 and 2. It is closed from the second on.
func fatesOf(t *testing.T, chain charter.Chain, group sumOnly) (fates []fate) {
	g := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion, c.Chain = 7, chain }).WithNewWallet(0)
	g = g.After(charter.Transition{Era: g.Committee.Era() + 1, Seat: charter.NoSeat, Closes: charter.Closure{Below: 1, From: 2}})
	var feed fixedFeed
	for n := range uint32(2) {
		coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{Index: n}, Amount: 1000}
		at := uint64(n + 1)
		feed.entries = append(feed.entries, ledger.Entry{Position: at, Height: at, Deposits: []ledger.Deposit{{Coins: []bitcoin.Coin{coin}}}})
	}
	ff := fateFinder{flags: new(clientFlags), members: g.Committee, feed: feed, uncredited: map[string]bool{}}
	require.NoError(t, ff.readLists(t.Context(), group, func(uint32) live.Lists { return group }, func() {}))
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
	require.Equal(t, []fate{0, fateUncredited}, fatesOf(t, charter.Chain{}, 1000+5000))
}

func TestALatePaymentIsMarkedBeforeTheGroupHasAppliedIt(t *testing.T) {
	require.Equal(t, fateUncredited, fatesOf(t, someChain(t), 0)[1])
}

// The group has neither credited the first deposit nor recorded it, since it has yet to apply that block.
func TestALatePaymentJustBelowTheClosuresHeightIsMarkedAtOnce(t *testing.T) {
	knownbug.Expect(t, "it passes for credited")
	require.NotZero(t, fatesOf(t, someChain(t), 0)[0], "it passes for credited")
}

func TestOnBitcoinPlan7MayHaveLeftAnEarlierBlocksDepositUncredited(t *testing.T) {
	require.Equal(t, []fate{fateUncredited, fateUncredited}, fatesOf(t, someChain(t), 1000))
}
