package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/ops/audit"
)

// vouch has three members ask for ranges, in an era with one later wallet.
func (g *rotating) vouch(t *testing.T, r *running, members []ledger.Member, open int, ranges ...ledger.Range) {
	var asking errgroup.Group
	for _, member := range members[:3] {
		l := r.client.Watch(g.Script())
		member.Wallets, member.Open = 1, open
		l.(ledger.Vouching).VouchAs(member)
		l.(ledger.Paced).Ordered(0, func(from int) []ledger.Range { return ranges[from:] })
		asking.Go(func() error { _, err := l.Settle(t.Context()); return err })
	}
	require.NoError(t, asking.Wait())
}

// laterMembers have only their keys of the wallet after the charter's.
func (g *rotating) laterMembers(era int) []ledger.Member {
	members := withoutWalletKeys(g.members(era))
	for seat := range members {
		members[seat].Later = []bitcoin.PrivateKey{g.ring[g.last.At(1).Key(seat)]}
	}
	return members
}

func TestTheKeysOfAnEarlierWalletCannotVouch(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newRotating(t)
	g.vouch(t, r, g.members(0), 0, g.begins(1))
	require.True(t, r.refuses(t, g.group, 1, g.members(0)...), "before any seating")
	r.handOver(t, g.group, g.laterMembers(1)[:3]...)

	usurpers := g.members(7)
	require.True(t, r.refuses(t, g.group, 1, usurpers...))
	require.EqualValues(t, 1, r.addresses.eraOf(g.Script()))
	require.True(t, r.refuses(t, g.group, 1, g.laterMembers(7)[:4]...))
	r.handOver(t, g.group, g.laterMembers(7)[:5]...)
}

// A salvage's move can take a closed wallet's coins, and the successor freezes them by their origin.
func TestASuccessorKnowsWhoseClosedWalletPaidIt(t *testing.T) {
	t.Parallel()
	r, g, successor := run(t, Config{}), newRotating(t), newTreasury(t, 9)
	ranges := []ledger.Range{g.begins(1), {Closes: 1}}
	g.widen(t, r, 1, ranges...)
	g.vouch(t, r, g.laterMembers(1), 1, ranges...)
	g.mint(t, r, g.in(0, 0, 0))
	must(t, r.UseDirectory(place(t, []*treasury{g.treasury, successor}, r.addr, r.addr), r.addr))
	move, raw := g.spend(g.last, []bitcoin.Output{{Script: successor.Script()}}, r.arrivals(t, g.Script())...)
	r.expect(t, g.treasury, ledger.Accepted, raw)
	_, err := watch(t.Context(), r.client.Watch(successor.Script()), 0, func(v *view) bool { return len(deposits(v)) > 0 })
	must(t, err)
	moved := r.arrivals(t, successor.Script(), g.Script())
	require.Len(t, moved, 1)
	require.Equal(t, move.ID(), moved[0].TxID)
	require.Equal(t, ledger.Predecessor, moved[0].from)
}

func TestNoFeedListsASpendOfAClosedWallet(t *testing.T) {
	t.Parallel()
	kv := memstore.New().State
	r, g := runOn(t, Config{}, kv), newRotating(t)
	ranges := []ledger.Range{{Addresses: 4}, {Treasury: 1, Addresses: 1}, g.begins(1), {Closes: 1}}
	g.widen(t, r, 1, ranges...)
	require.Zero(t, r.addresses.openOf(g.Script()), "the members' committee has yet to close it")
	g.vouch(t, r, g.laterMembers(1), 1, ranges...)
	r.halt()
	r = runOn(t, Config{}, kv)
	for _, script := range [][]byte{g.in(0, 0, 1), g.in(0, 1, 1), g.in(0, 0, 2), g.in(0, 0, 3), g.in(1, 0, 3)} {
		g.mint(t, r, script)
	}
	coins := r.arrivals(t, g.Script())
	require.Len(t, coins, 5)

	_, away := g.spend(g.last, []bitcoin.Output{{Script: payee}}, coins[2])
	r.expect(t, g.treasury, ledger.Accepted, away)
	r.settle(t, g.treasury)
	back, raw := g.spend(g.last, []bitcoin.Output{{Script: g.in(1, 0, 0)}}, coins[0])
	mixed, withOpen := g.spend(g.last, []bitcoin.Output{{Script: g.in(1, 0, 0)}}, coins[3], coins[4])
	_, other := g.spend(g.last, []bitcoin.Output{{Script: payee}}, coins[1])
	r.expect(t, g.treasury, ledger.Accepted, raw, other, withOpen)
	head := r.settle(t, g.treasury).Head
	r.halt()
	r = runOn(t, Config{}, kv)
	r.expect(t, g.treasury, ledger.Accepted, away, raw)

	var listed []bitcoin.TxID
	var last ledger.Deposit
	require.NoError(t, ledger.EachEntry(t.Context(), r.client.Watch(g.Script()), head, func(e ledger.Entry) {
		listed = append(listed, e.Spends...)
		for _, d := range e.Deposits {
			last = d
		}
	}))
	require.Equal(t, []bitcoin.TxID{mixed.ID()}, listed)
	require.Equal(t, ledger.Outside, last.From, "such a spend has no change")
	require.Equal(t, back.ID(), last.Coins[0].TxID)

	books := audit.New(t.TempDir())
	defer books.Close()
	totals, err := audit.Books(t.Context(), r.client, g.Script())
	require.NoError(t, err)
	require.NoError(t, books.ReadGroup(t.Context(), r.client, g.Script(), nil, totals, func(n uint32) (audit.Account, bool) {
		return audit.Account{Treasury: int(n), Homes: ledger.HomesOf(g.last.At(1), n, 1)[0]}, true
	}))
	report, err := books.Finish()
	require.NoError(t, err)
	require.True(t, report.Passed(), report.Examples)
	require.EqualValues(t, 3*testCoin, report.Abandoned)
}
