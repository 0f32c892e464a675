package salvage_test

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession"
	"quorate/internal/ops/succession/salvage"
)

// changingAfterTheClose returns a closed group whose treasury 1 has since started to screen deposits, or stopped.
func changingAfterTheClose(t *testing.T, starts bool) *group {
	g := newGroup(latest)
	before, after := g.Group.Charter.Policy, g.Group.Charter.Policy
	after.ScreenDeposits = true
	after.Approvers = []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	if !starts {
		before, after = after, before
	}
	g.Create(1, &before)
	g.vote(charter.Change{Action: charter.Close, Treasury: charter.Group})
	g.Settle(1000)
	g.vote(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &after, Informed: true, EndsScreening: !starts})
	require.True(t, g.Closed())
	require.Equal(t, starts, must(g.Account(1)).Rules().Policy.ScreenDeposits)
	g.spends = nil
	return g
}

// lateMove moves a coin that the group had in treasury 1, and a deposit that came there once it was dead. It returns the
// homes that each reaches, by its amount, and what the operator is told of frozen coins.
func (g *group) lateMove(t *testing.T, from charter.Predecessor, firstScreens bool) (arrives map[bitcoin.Amount]int, frozen string) {
	old := *g.Group.Charter
	old.Opening.Position, from.Treasuries = 0, 2
	successor := chartertest.New(3, 3, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = treasury.Version, from }).Charter
	successor.Policy.ScreenDeposits = firstScreens
	own := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{1}}, Amount: 5e6}
	late := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{2}}, Amount: 1e6}
	p := &purse{coins: []salvage.Coin{{Coin: own, Treasury: 1}, {Coin: late, Treasury: 1}}}
	s := must(salvage.ReadScreening(g.Remains(), successor))
	require.NoError(t, s.ReadLedger(t.Context(), g, feed{entry: ledger.Entry{Position: 1, Deposits: []ledger.Deposit{{Treasury: 1, Coins: []bitcoin.Coin{late}}}}}, &old))

	begun, move := must(salvage.NewMove(g.Group.Committee, successor, 2)), must(salvage.NewMove(g.Group.Committee, successor, 2))
	require.NoError(t, begun.Choose(t.Context(), p.unspent))
	require.NoError(t, begun.KeepApart(&s))
	if left := begun.LeftBehind(); left != nil {
		frozen = left.Error()
	}
	require.NoError(t, move.Read(begun.Bytes()))
	require.NoError(t, move.CheckApart(&s, successor))
	for member := range 5 {
		require.NoError(t, move.Sign(t.Context(), p.unspent, member, g.Group.Keys[member].Wallet))
	}
	require.NoError(t, move.Submit(t.Context(), p))
	arrives = map[bitcoin.Amount]int{}
	for _, raw := range p.txs {
		out := must(bitcoin.ParseTx(raw)).Outputs[0]
		arrives[(out.Amount/1e6+1)*1e6] = ledger.Homes(succession.Homes(successor, 2)).Wallet(out.Script)
	}
	var list strings.Builder
	must(move.WriteFrozen(&list, &s))
	return arrives, list.String() + frozen
}

func TestAnUnclearedCoinMovesOnlyToATreasuryThatIsSureToFreezeIt(t *testing.T) {
	g := changingAfterTheClose(t, true)
	from := charter.Predecessor{Address: g.Group.Charter.Address()}
	arrives, _ := g.lateMove(t, from, true)
	require.Equal(t, map[bitcoin.Amount]int{5e6: 1, 1e6: 0}, arrives)

	arrives, frozen := g.lateMove(t, from, false)
	require.Equal(t, map[bitcoin.Amount]int{5e6: 1}, arrives, "the successor has no such treasury")
	require.Contains(t, frozen, "\nuncleared,,1,")
	require.Contains(t, frozen, "1 uncleared deposits stay behind")
}

func TestAMovePastTheSuccessorListsAllThatALaterGroupMayFreeze(t *testing.T) {
	g := changingAfterTheClose(t, false)
	arrives, frozen := g.lateMove(t, charter.Predecessor{Address: chartertest.New(2, 2).Charter.Address(), Earlier: g.Group.Charter.Address()}, false)
	require.Equal(t, map[bitcoin.Amount]int{6e6: 1}, arrives)
	require.Regexp(t, `\ncleared,\w+:0,1,`, frozen)
}
